package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.cli.network.Background;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.net.Monitor;
import org.keelrow.net.PrivateFiles;
import org.keelrow.node.NodeData;

/** A copy that was replaced, or that could not work, leaves alone the one that does. */
class SecondCopyTest extends OnOneNodeTestBase {
  @TempDir Path spare;

  @AfterEach
  void stopTheOtherMachine() {
    var _ = there("down");
  }

  @Test
  void theReplacedCopyFollowsTheLogToOtherKeepersAndGivesUp() throws Exception {
    restore();
    takeAway(node());
    there("up").done();
    addKeepers(4, 5, 6);
    useKeepersThere();
    awaitTheMove();

    bringBack(node());

    await("a copy to stop", () -> wasFenced(node()) || wasFenced(restored()));
    assertTheRestoredCopyWorks();
  }

  @Test
  void aCopyThatARecoveryReplacedSignsNothingAtTheKeepersThatItGaveUp() throws Exception {
    restore();
    takeAway(node());
    takeAway(keepers(0, 1, 2));
    addKeepers(4, 5, 6);
    useKeepersThere();
    launchThere();
    await(
        "the new keepers",
        () -> there("recover alice --show").out().split(" blank ", -1).length == 4);
    var code = Pattern.compile("--lose-after=[\\w-]+").matcher(there("recover alice").failed(1));
    assertThat(code.find()).isTrue();
    there("recover alice " + code.group()).done();
    awaitTheMove();

    ProcessHandle shared = RunLock.process(new Site(folder), keepers(3)[0]).orElseThrow();
    signal("STOP", shared);
    try {
      bringBack(keepers(0, 1, 2));
      bringBack(node());
      await(
          "the replaced copy to ask the ledger",
          () ->
              Monitor.ask(node().config()).stream()
                  .flatMap(copy -> copy.problems().stream())
                  .anyMatch(problem -> problem.cause().equals("superseded")));
    } finally {
      signal("CONT", shared);
    }

    await("a copy to stop", () -> wasFenced(node()) || wasFenced(restored()));
    assertTheRestoredCopyWorks();
  }

  @Test
  void aRestoredCopyWithNoKeyWaitsOutTheOthersRestart() throws Exception {
    String policy = save();
    restore();
    Path keys = restored().config().nodeSettings().keys();

    Files.writeString(keys, Files.readString(keys).replaceAll("(?m)^[0-9a-f]{64}.*\\R", ""));
    launchThere();
    await("it to hold back", () -> there("status").out().contains("is the standby, and lacks"));

    takeAway(node());
    await("it to notice", () -> there("status").out().contains("Restart this one"));
    bringBack(node());

    await("a copy to stop", () -> wasFenced(node()) || wasFenced(restored()));
    assertThat(wasFenced(node())).isFalse();
    awaitWholeWith(policy);
  }

  private void restore() throws Exception {
    Path secret = spare.resolve("passphrase");
    PrivateFiles.write(secret, "a passphrase for this test");
    String files = "%s --passphrase-file %s".formatted(spare.resolve("backup"), secret);
    String config = Files.readString(node().configFile());
    // Both machines are one host here.
    String api = node().config().nodeSettings().api().toString();
    Files.writeString(node().configFile(), config.replace(api, ports.next().toString()));
    keelrow("backup " + files).done();
    Files.writeString(node().configFile(), config);
    there("restore %s --no-start --listen %s".formatted(files, ports.next())).done();
  }

  /** Unlike {@code up}, it does not wait for the node. */
  private void launchThere() throws Exception {
    var _ = Background.detach(spare.resolve("run.log"), "run", spare.resolve("machine").toString());
    await("the restored copy", () -> Monitor.ask(restored().config()).isPresent());
  }

  private void useKeepersThere() {
    String said = there("keeper use alice --keepers " + cards(3, 4, 5, 6)).done();
    var line = Pattern.compile("keelrow (keeper serve .*)").matcher(said);
    assertThat(line.find()).as(said).isTrue();
    keelrow(line.group(1)).done();
  }

  private void awaitTheMove() throws Exception {
    await(
        "the log to move",
        () -> {
          Outcome status = there("status");
          return status.exit() == 0 && !status.out().contains("[keeper_");
        });
  }

  private void assertTheRestoredCopyWorks() {
    assertThat(wasFenced(restored())).isFalse();
    there("policy --trust-limit 77 --as alice").done();
  }

  private static boolean wasFenced(Home copy) {
    return new NodeData(copy.data()).wasFenced();
  }

  private Home restored() {
    return new Site(spare.resolve("machine")).home("alice");
  }

  private Outcome there(String line) {
    return Outcome.of(line + " --dir " + spare.resolve("machine"));
  }
}
