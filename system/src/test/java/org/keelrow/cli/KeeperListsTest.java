package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Folders;

class KeeperListsTest extends OnOneNodeTestBase {
  @Test
  void aNodeGoesToSixKeepersOutlivesTwoOfThemAndGoesBackToFour() throws Exception {
    addKeepers(4, 5);
    assertThat(keelrow("keeper use alice --keepers " + cards(0, 1, 2, 3, 4)).failed(1))
        .contains("four or six");
    keelrow("keeper use alice --keepers " + cards(0, 1, 2, 3, 4, 5)).done();
    awaitStatus(0, "keeper-5");
    awaitWholeWith(save());

    String confirmed = save();
    takeAway(keepers(0, 1));
    loseTheNodesDisk();
    awaitStatus(0, "[keeper_away]");
    assertThat(keelrow("policy --as alice").done()).isEqualTo(confirmed);

    keelrow("keeper use alice --keepers " + cards(2, 3, 4, 5)).done();
    awaitWholeWith(confirmed);
    takeAway(keepers(2));
    confirmed = save();
    loseTheNodesDisk();
    awaitStatus(0, "[keeper_away]");
    assertThat(keelrow("policy --as alice").done()).isEqualTo(confirmed);
  }

  private void loseTheNodesDisk() throws Exception {
    takeAway(node());
    Folders.delete(node().data());
    bringBack(node());
  }
}
