package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;

/** A node that has lost its quorum still sends entries while its operator reads the survey. */
class RecoverRunningNodeTest extends OnOneNodeTestBase {
  @Test
  void thePrintedOptionWorksAfterTheLogHasGrown() throws Exception {
    save();
    ProcessHandle running = RunLock.process(new Site(folder), node()).orElseThrow();
    addKeepers(4, 5);
    takeAway(keepers(0, 1));
    String printed = askedOption();
    keelrow("policy --trust-limit 77 --as alice --wait 1s");
    await("a longer log", () -> !askedOption().equals(printed));
    keelrow("keeper use alice --keepers " + cards(2, 3, 4, 5)).done();
    await(
        "the new keepers",
        () -> keelrow("recover alice --show").done().split(" blank ", -1).length == 3);
    assertThat(running.isAlive()).as("the node, after the refusals").isTrue();

    keelrow("recover alice " + printed).done();

    assertThat(keelrow("policy --as alice").done()).contains("up to $77.00");
  }

  @Test
  void thePrintedOptionDoesNotGiveUpAKeeperThatWentLater() throws Exception {
    save();
    takeAway(keepers(0, 1));
    String printed = askedOption();
    takeAway(keepers(2));

    assertThat(keelrow("recover alice " + printed).failed(1)).contains("Nothing was changed");
  }

  @Test
  void itsStatusNamesTheWayOnWhenOneKeeperIsGoneAndTwoRestartTogether() throws Exception {
    String confirmed = save();
    takeAway(keepers(0, 1, 2));
    bringBack(keepers(1, 2));
    await(
        "both keepers",
        () -> keelrow("recover alice --show").done().split(" catching up ", -1).length == 3);
    awaitStatus(4, "run keelrow recover");

    keelrow("recover alice " + askedOption()).done();

    assertThat(keelrow("policy --as alice").done()).isEqualTo(confirmed);
    save();
  }

  private String askedOption() {
    var option =
        Pattern.compile("--lose-after=[\\w-]+").matcher(keelrow("recover alice").failed(1));
    assertThat(option.find()).isTrue();
    return option.group();
  }
}
