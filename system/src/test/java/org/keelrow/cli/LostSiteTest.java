package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.keelrow.cli.network.Background;
import org.keelrow.deploy.Folders;

class LostSiteTest extends OnOneNodeTestBase {
  @Test
  void anEmptyNodeThatIsGivenAllNewKeepersGoesOnFromTheOldOnesThatAreLeft() throws Exception {
    String confirmed = save();
    takeAway(node());
    takeAway(keepers(0, 1));
    Folders.delete(node().data());
    addKeepers(4, 5, 6, 7);
    keelrow("down").done();
    bringBack(node());

    keelrow("keeper use alice --keepers " + cards(4, 5, 6, 7)).done();
    var _ = Background.detach(folder.resolve("run.log"), "run", folder.toString());
    await(
        "the keepers",
        () ->
            keelrow("recover alice --show").out().matches("(?s)(.*? blank ){4}.*loses no save.*"));
    var consent =
        Pattern.compile("--lose-after=[\\w-]+").matcher(keelrow("recover alice").failed(1));
    assertThat(consent.find()).isTrue();
    keelrow("recover alice " + consent.group()).done();

    awaitWholeWith(confirmed);
  }
}
