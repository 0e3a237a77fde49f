package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.net.Monitor;
import org.keelrow.net.PrivateFiles;
import org.keelrow.node.NodeData;

/** What a recovery has given up comes back, and vouches for the records from before it. */
class LeftBehindTest extends OnOneNodeTestBase {
  @TempDir Path spare;

  @Test
  void theReplacedCopyStopsAndGoesOnOnlyIfItsOperatorGivesUpTheOther() throws Exception {
    String old = save();
    Site machine = new Site(spare.resolve("machine"));
    String there = " --dir " + machine.folder();
    String backup = backUpForAnotherMachine();
    ProcessHandle replaced = RunLock.process(new Site(folder), node()).orElseThrow();
    signal("STOP", replaced);
    try {
      swapTheKeepersDisks();
      Outcome.of("restore %s --no-start --listen %s".formatted(backup, ports.next()) + there)
          .done();
      assertThat(Outcome.of("up" + there).out()).contains("[start_refused]");
      recover(there);
      Outcome.of("down" + there).done();
      swapTheKeepersDisks();
    } finally {
      signal("CONT", replaced);
      Outcome.of("down" + there);
    }

    await("the replaced copy to stop", new NodeData(node().data())::wasFenced);
    keelrow("down").done();
    assertThat(keelrow("up").out()).contains("[superseded]");

    assertThat(keelrow("recover alice --show").done())
        .contains("it was recovered or restored after that");
    recover(" --dir " + folder);
    awaitWholeWith(old);
  }

  @Test
  void aYesThatWasNotShownTheLaterRecoveryDoesNotUndoIt() throws Exception {
    save();
    String there = " --dir " + spare.resolve("machine");
    String backup = backUpForAnotherMachine();
    ProcessHandle replaced = RunLock.process(new Site(folder), node()).orElseThrow();
    signal("STOP", replaced);
    try {
      swapTheKeepersDisks();
      Outcome.of("restore %s --no-start --listen %s".formatted(backup, ports.next()) + there)
          .done();
      assertThat(Outcome.of("up" + there).out()).contains("[start_refused]");
      recover(there);
      Outcome.of("down" + there).done();
      for (Home keeper : keepers(0, 1, 2, 3)) {
        Folders.delete(keeper.folder().resolve("unmounted"));
      }
      swapTheKeepersDisks();
    } finally {
      signal("KILL", replaced);
      Outcome.of("down" + there);
    }
    awaitStatus(4, "[start_refused]");

    assertThat(sayYes(" --dir " + folder).failed(3))
        .contains("a later recovery or restore left behind");

    assertThat(keelrow("recover alice --show").done())
        .contains("it was recovered or restored after that");
  }

  @Test
  void aCopyThatARestoreReplacedRefillsNoBlankKeepers() throws Exception {
    String old = save();
    String there = " --dir " + spare.resolve("machine");
    String backup = backUpForAnotherMachine();
    ProcessHandle replaced = RunLock.process(new Site(folder), node()).orElseThrow();
    signal("STOP", replaced);
    try {
      Outcome.of("restore %s --no-start --listen %s".formatted(backup, ports.next()) + there)
          .done();
      Outcome.of("up" + there).done();
      Outcome.of("policy --trust-limit 77 --as alice" + there).done();
      Outcome.of("down" + there).done();
      swapTheKeepersDisks();
    } finally {
      signal("CONT", replaced);
      Outcome.of("down" + there);
    }

    await(
        "the replaced copy to go on, or to refuse",
        () -> {
          assertThat(keelrow("policy --as alice").out()).isNotEqualTo(old);
          return new NodeData(node().data()).wasFenced()
              || keelrow("status").out().contains("[superseded]");
        });

    // Which of the two depends on whether it saw the mark before it saw its keepers.
    keelrow("down").done();
    assertThat(keelrow("up").out()).containsAnyOf("[start_refused]", "[superseded]");
    assertThat(keelrow("policy --as alice").out()).isNotEqualTo(old);
  }

  @Test
  void anOldBackupWaitsForTodaysKeepers() throws Exception {
    String backup = backUp();
    addKeepers(4, 5, 6, 7);
    awaitKeepers(keepers(4, 5, 6, 7));
    signalKeepers("STOP");
    try {
      keelrow("keeper use alice --keepers " + cards(4, 5, 6, 7)).done();
      await(
          "the new keepers",
          () -> keelrow("recover alice --show").done().split(" blank ", -1).length == 5);
      recover(" --dir " + folder);
      await("the change to end", () -> !keelrow("status").out().contains("[keeper_"));
    } finally {
      signalKeepers("CONT");
    }
    String confirmed = save();
    takeAway(keepers(3));
    takeAway(node());
    Folders.delete(node().folder());

    assertThat(keelrow("restore " + backup).failed(5)).contains("a later recovery");

    keelrow("keeper use alice --keepers " + cards(4, 5, 6, 7)).done();
    await("the node", () -> keelrow("policy --as alice").out().equals(confirmed));
  }

  private void signalKeepers(String name) throws Exception {
    for (Home keeper : keepers(0, 1, 2)) {
      signal(name, RunLock.process(new Site(folder), keeper).orElseThrow());
    }
  }

  private String backUpForAnotherMachine() throws Exception {
    String config = Files.readString(node().configFile());
    // Both machines are one host here.
    String api = node().config().nodeSettings().api().toString();
    Files.writeString(node().configFile(), config.replace(api, ports.next().toString()));
    String backup = backUp();
    Files.writeString(node().configFile(), config);
    return backup;
  }

  private String backUp() {
    Path secret = spare.resolve("passphrase");
    PrivateFiles.write(secret, "a passphrase for this test");
    String files = "%s --passphrase-file %s".formatted(spare.resolve("backup"), secret);
    keelrow("backup " + files).done();
    return files;
  }

  /** The first time, for empty ones. */
  private void swapTheKeepersDisks() throws Exception {
    Home[] all = keepers(0, 1, 2, 3);
    takeAway(all);
    for (Home keeper : all) {
      Path other = keeper.folder().resolve("unmounted");
      if (Files.exists(other)) {
        Folders.delete(keeper.data());
        Files.move(other, keeper.data());
      } else {
        Files.move(keeper.data(), other);
      }
    }
    bringBack(all);
    awaitKeepers(all);
  }

  private void awaitKeepers(Home... keepers) throws Exception {
    for (Home keeper : keepers) {
      await(keeper.name(), () -> Monitor.ask(keeper.config()).isPresent());
    }
  }

  private static void recover(String where) {
    sayYes(where).done();
  }

  private static Outcome sayYes(String where) {
    var code =
        Pattern.compile("--lose-after=[\\w-]+")
            .matcher(Outcome.of("recover alice" + where).failed(1));
    assertThat(code.find()).isTrue();
    return Outcome.of("recover alice " + code.group() + where);
  }
}
