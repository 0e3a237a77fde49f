package org.keelrow.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.cli.network.Background;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.net.Identity;
import org.keelrow.net.PrivateFiles;
import org.keelrow.node.NodeData;

/** An operator's procedures work at either copy of a node. */
class TwoCopiesTest extends OnOneNodeTestBase {
  private volatile boolean isOver;

  @Test
  void aTokenThatAStandbyMadeCountsOnlyUntilALaterReplacement() throws Exception {
    Home standby = addStandby();
    String earlier = restartWithANewToken(standby);
    Files.delete(node().operatorTokenFile());
    Path replaced = node().folder().resolve("operator.replaces");
    String before = Files.readString(standby.folder().resolve("operator.replaces"));
    await("the new token to be saved", () -> !Files.readString(replaced).equals(before));
    String later = node().operatorToken();

    switchTo(standby);
    assertThatThrownBy(() -> status(standby, earlier)).hasMessageContaining("UNAUTHENTICATED");
    assertThat(status(standby, later).getReady()).isTrue();

    String latest = restartWithANewToken(node());
    switchTo(node());
    assertThatThrownBy(() -> status(node(), later)).hasMessageContaining("UNAUTHENTICATED");
    assertThat(status(node(), latest).getReady()).isTrue();
  }

  @Test
  void aStandbyWithAReplacedIdentityNamesItToNoKeeper() throws Exception {
    Home standby = addStandby();
    String old = standby.endpoint().fingerprint().toString();
    keelrow("keys new-identity alice").done();
    addKeepers(4);

    assertThat(keelrow("keeper use alice-standby --keepers " + cards(1, 2, 3, 4)).failed(1))
        .contains("an identity that was replaced");
    takeAway(node());
    String elsewhere = Identity.generate().fingerprint() + "@" + ports.next();
    assertThat(keelrow("keeper replace %s %s".formatted(cards(0), elsewhere)).done())
        .doesNotContain("keeper serve " + old);
    keelrow("keeper replace %s %s".formatted(elsewhere, cards(4))).done();
    assertThat(keepers(4)[0].config().serves()).isEmpty();

    bringBack(node());
    keelrow("keeper use alice --keepers " + cards(1, 2, 3, 4)).done();
    assertThat(keepers(4)[0].config().serves()).hasSize(1);
  }

  @Test
  void norDoesAFolderThatWasRestoredFromAnOlderBackup(@TempDir Path spare) throws Exception {
    Path secret = spare.resolve("passphrase");
    PrivateFiles.write(secret, "a passphrase for this test");
    String files = "%s --passphrase-file %s".formatted(spare.resolve("backup"), secret);
    keelrow("backup --node alice " + files).done();
    keelrow("keys new-identity alice").done();
    addKeepers(4);
    String there = " --dir " + spare.resolve("machine");
    Outcome.of("restore %s --no-start --listen %s".formatted(files, ports.next()) + there).done();

    assertThat(Outcome.of("keeper use alice --keepers " + cards(1, 2, 3, 4) + there).failed(1))
        .contains("an identity that was replaced");
    assertThat(Outcome.of("keeper replace %s %s".formatted(cards(0), cards(4)) + there).done())
        .doesNotContain("keelrow keeper serve");

    keelrow("down").done();
    assertThat(Outcome.of("keeper use alice --keepers " + cards(1, 2, 3, 4) + there).done())
        .doesNotContain("keelrow keeper serve");
  }

  @Test
  void aStandbyIsRecoveredAfterAPowerCut() throws Exception {
    Home standby = addStandby();
    String confirmed = save();
    Home[] all =
        Stream.concat(Stream.of(standby, node()), Stream.of(keepers(0, 1, 2, 3)))
            .toArray(Home[]::new);
    for (Home home : all) {
      RunLock.process(new Site(folder), home).orElseThrow().destroyForcibly();
    }
    takeAway(all);
    bringBack(keepers(1, 2, 3));
    bringBack(standby);
    await(
        "three keepers",
        () -> keelrow("recover alice-standby --show").out().split("unknown", -1).length == 2);
    var code =
        Pattern.compile("--lose-after=[\\w-]+").matcher(keelrow("recover alice-standby").failed(1));
    assertThat(code.find()).isTrue();

    keelrow("recover alice-standby " + code.group()).done();

    awaitServing(standby);
    assertThat(keelrow("policy --as alice").done()).isEqualTo(confirmed);
  }

  @Test
  void aRestoredCopyTakesOverFromOneThatServes(@TempDir Path spare) throws Exception {
    addStandby();
    Path secret = spare.resolve("passphrase");
    PrivateFiles.write(secret, "a passphrase for this test");
    String files = "%s --passphrase-file %s".formatted(spare.resolve("backup"), secret);
    // Both machines are one host here.
    Files.writeString(
        node().configFile(),
        Files.readString(node().configFile())
            .replace(node().config().nodeSettings().api().toString(), ports.next().toString()));
    keelrow("backup --node alice " + files).done();
    Site machine = new Site(spare.resolve("machine"));

    try {
      Outcome.of("restore %s --listen %s --dir %s".formatted(files, ports.next(), machine.folder()))
          .done();

      Home restored = machine.home("alice");
      assertThat(status(restored, restored.operatorToken()).getEpoch()).isPositive();
      assertThatThrownBy(() -> status(restored, node().operatorToken()))
          .hasMessageContaining("UNAUTHENTICATED");
      await("the old copy to give way", () -> Condition.of(new Site(folder), node()).standsBy());
    } finally {
      Outcome.of("down --dir " + machine.folder()).done();
    }
  }

  @Test
  void aRestoredCopyThatCannotBindItsApiStopsNoOther(@TempDir Path spare) throws Exception {
    Path secret = spare.resolve("passphrase");
    PrivateFiles.write(secret, "a passphrase for this test");
    String files = "%s --passphrase-file %s".formatted(spare.resolve("backup"), secret);
    keelrow("backup " + files).done();
    Site machine = new Site(spare.resolve("machine"));
    String there = " --dir " + machine.folder();
    // Both machines are one host here, so the copy that works has that port.
    Outcome.of("restore %s --no-start --listen %s".formatted(files, ports.next()) + there).done();
    Path log = machine.home("alice").log();

    try {
      var _ = Background.detach(spare.resolve("run.log"), "run", machine.folder().toString());
      await(
          "two starts to fail",
          () -> Files.exists(log) && Files.readString(log).split("cannot listen", -1).length > 2);
    } finally {
      Outcome.of("down" + there).done();
    }

    assertThat(new NodeData(node().data()).wasFenced()).isFalse();
    save();
  }

  @Test
  void aCopyFromABackupOlderThanItsStandbyRefillsNoKeepersUnasked(@TempDir Path spare)
      throws Exception {
    Path secret = spare.resolve("passphrase");
    PrivateFiles.write(secret, "a passphrase for this test");
    String files = "%s --passphrase-file %s".formatted(spare.resolve("backup"), secret);
    keelrow("backup " + files).done();
    Home standby = addStandby();
    takeAway(standby);
    takeAway(node());
    Folders.delete(node().folder());
    keelrow("restore " + files).done();
    awaitStatus(0, "[standby_unnamed]");
    takeAway(node());
    bringBack(standby);
    awaitServing(standby);
    save();

    takeAway(standby);
    takeAway(keepers(0, 1, 2, 3));
    for (Home keeper : keepers(0, 1, 2, 3)) {
      Folders.delete(keeper.data());
    }
    bringBack(keepers(0, 1, 2, 3));
    bringBack(node());

    awaitStatus(4, "[start_refused]");
  }

  @Test
  void aNodeWhoseStandbyWasTakenOutOfItsConfigIsTheOnlyCopyAgain() throws Exception {
    takeAway(addStandby());
    awaitStatus(0, "its keepers do not hear");
    node().config().withStandby(null).write(node().configFile());

    await(
        "a stop in good order to be final",
        () -> {
          takeAway(node());
          byte[] note = requireNonNull(new NodeData(node().data()).lastSave());
          bringBack(node());
          awaitServing(node());
          return LastSave.decode(note).isFinal();
        });
    assertThat(keelrow("status").out()).doesNotContain("[standby_");
  }

  @Test
  void aTokenThatIsDeletedBeforeARestoredPairsFirstStartIsRevoked(@TempDir Path spare)
      throws Exception {
    Path secret = spare.resolve("passphrase");
    PrivateFiles.write(secret, "a passphrase for this test");
    String files = "%s --passphrase-file %s".formatted(spare.resolve("backup"), secret);
    takeAway(addStandby());
    keelrow("backup --node alice " + files).done();
    String leaked = node().operatorToken();
    takeAway(node());
    Folders.delete(node().folder());
    Site machine = new Site(spare.resolve("machine"));
    Outcome.of("restore %s --no-start --dir %s".formatted(files, machine.folder())).done();
    Home restored = machine.home("alice");

    Files.delete(restored.operatorTokenFile());
    Files.move(restored.folder(), node().folder());

    awaitServing(node());
    assertThatThrownBy(() -> status(node(), leaked)).hasMessageContaining("UNAUTHENTICATED");
  }

  @Test
  void aSwitchoverWaitsForAStandbyThatHasStalled() throws Exception {
    Home standby = addStandby();
    ProcessHandle process = RunLock.process(new Site(folder), standby).orElseThrow();
    CompletableFuture<Outcome> asked;
    signal("STOP", process);
    try {
      await(
          "its node to miss it",
          () -> status(node(), node().operatorToken()).toString().contains("do not hear"));
      asked = CompletableFuture.supplyAsync(() -> keelrow("switchover --as alice"));
      Thread.sleep(500);
    } finally {
      signal("CONT", process);
    }
    asked.join().done();
    awaitServing(standby);
  }

  /** The property {@code switchovers} makes it longer. */
  @Test
  void switchoversUnderLoadLeaveNoEndedTurnOnTheHeap() throws Exception {
    List<Home> copies = List.of(addStandby(), node());
    ProcessHandle first = RunLock.process(new Site(folder), node()).orElseThrow();
    Thread reader =
        Thread.startVirtualThread(
            () -> {
              while (!isOver) {
                var _ = keelrow("money --as alice");
              }
            });
    try {
      for (int turn = 0; turn < Integer.getInteger("switchovers", 6); turn++) {
        switchTo(copies.get(turn % 2));
        save();
        awaitStandby(copies.get(1 - turn % 2));
      }
    } finally {
      isOver = true;
      reader.join();
    }

    assertThat(first.isAlive()).isTrue();
    await("all nodes but one to be freed", () -> nodesOnTheHeapOf(first) == 1);
  }

  private static int nodesOnTheHeapOf(ProcessHandle process) throws IOException {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    var histogram =
        new ProcessBuilder(jcmd.toString(), Long.toString(process.pid()), "GC.class_histogram");
    try (var lines = histogram.start().inputReader()) {
      var row =
          Pattern.compile("(\\d+) +\\d+ +org.keelrow.node.Node\\s")
              .matcher(lines.readAllAsString());
      return row.find() ? Integer.parseInt(row.group(1)) : 0;
    }
  }

  /**
   * As release 0.9.0 left a standby whose file was deleted. This one writes none until it serves.
   */
  private String restartWithANewToken(Home standby) throws Exception {
    takeAway(standby);
    PrivateFiles.write(standby.operatorTokenFile(), UUID.randomUUID() + "\n");
    bringBack(standby);
    awaitStandby(standby);
    return standby.operatorToken();
  }

  private Home addStandby() throws Exception {
    keelrow("standby alice --listen %s --api %s".formatted(ports.next(), ports.next())).done();
    Home standby = new Site(folder).home("alice-standby");
    awaitStandby(standby);
    return standby;
  }

  private void switchTo(Home standby) throws Exception {
    keelrow("switchover alice").done();
    awaitServing(standby);
  }

  private void awaitServing(Home copy) throws Exception {
    await(
        copy.name() + " to serve",
        () -> {
          Condition now = Condition.of(new Site(folder), copy);
          return now.isReady() && !now.standsBy();
        });
  }

  private void awaitStandby(Home copy) throws Exception {
    await(copy.name() + " to stand by", () -> Condition.of(new Site(folder), copy).standsBy());
    await("its node to know", () -> !keelrow("status").out().contains("[standby_away]"));
  }

  private static NodeStatus status(Home copy, String token) {
    return new KeelrowClient(copy.api().uri(), token)
        .calls()
        .getNode(NodeQuery.getDefaultInstance());
  }
}
