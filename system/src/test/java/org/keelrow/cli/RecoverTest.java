package org.keelrow.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.keelrow.cli.network.Background;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.NodeRecovery;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.client.Recovery;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.NodeData;

/** More is lost than a quorum can bear, so the node goes by its own disk or asks its operator. */
class RecoverTest extends OnOneNodeTestBase {
  @Override
  void beforeTheFirstStart() {
    Folders.copy(node().data(), folder.resolve("planned"));
  }

  @Test
  void allKeepersLoseTheirDisks() throws Exception {
    assertThat(keelrow("recover alice").done()).contains("current", "nothing to recover");

    aRunningNodeRefillsThem();
    aSlowCopyOfItsDiskDoesNotPassAsClosedInGoodOrder(true);
    aSlowCopyOfItsDiskDoesNotPassAsClosedInGoodOrder(false);
    beginsNoSecondLogOn(Files.createDirectory(folder.resolve("empty")));
  }

  @Test
  void thePlannedDataUnderAMountPointBeginsNoSecondLog() throws Exception {
    beginsNoSecondLogOn(folder.resolve("planned"));
  }

  @Test
  void aRecoveryThatMayLoseSavesRevokesEveryToken() throws Exception {
    String confirmed = save();
    keelrow("token create --role monitor --label scraper").done();
    assertThat(keelrow("token list").done()).contains("scraper");
    Home node = node();
    String operators = Files.readString(node.operatorTokenFile());
    takeAway(node);
    emptyTheKeepers();
    Files.delete(node.data().resolve("last-save"));
    bringBack(node);
    awaitStatus(4, "start_refused");

    keelrow("recover alice " + consent()).done();

    awaitWholeWith(confirmed);
    assertThat(node.operatorTokenFile()).content().isNotEqualTo(operators);
    await("the revocation", () -> !keelrow("token list").done().contains("scraper"));
  }

  @Test
  void twoKeepersAreGoneForGood() throws Exception {
    String confirmed = save();
    takeAway(keepers(0, 1));
    awaitStatus(4, "[keepers]");
    assertThat(keelrow("recover alice --show").done())
        .contains("absent", "Bring these keepers", "keeper use");

    addKeepers(4, 5);
    keelrow("keeper use alice --keepers " + cards(2, 3, 4, 5)).done();
    await(
        "the new keepers",
        () -> keelrow("recover alice --show").done().split(" blank ", -1).length == 3);
    recover();

    awaitWholeWith(confirmed);
    takeAway(keepers(2));
    assertThat(save()).isNotEqualTo(confirmed);
  }

  @Test
  void aYesIsOnNoDiskAndOnlyARunningNodeTakesOne() throws Exception {
    String confirmed = save();
    takeAway(node());
    emptyTheKeepers();
    var other = new ProcessConfig.OtherCopy(ports.next(), null);
    keelrow("down").done();
    bringBack(node());
    node().config().withStandby(other).write(node().configFile());
    assertThat(keelrow("recover alice").failed(1)).contains("only a running node");

    // As 0.9.0 left a yes.
    var data = new NodeData(node().data());
    LastSave closed = LastSave.decode(requireNonNull(data.lastSave()));
    data.replaceLastSave(LastSave.afterLoss(closed.log(), closed.position(), List.of()).encode());
    assertThat(keelrow("up").out()).contains("start_refused");
    assertThat(keelrow("recover alice --show").done())
        .contains(other.address() + ", may hold more");

    recover();
    assertThat(keelrow("policy --as alice").done()).isEqualTo(confirmed);
  }

  @Test
  void aYesEndsIfTheKeepersRestartBeforeTheNodeUsesIt() throws Exception {
    String confirmed = save();
    takeAway(node());
    emptyTheKeepers();
    Files.delete(node().data().resolve("last-save"));
    bringBack(node());
    awaitStatus(4, "[start_refused]");

    assertThatThrownBy(() -> accept(this::restartTheKeepers)).hasMessageContaining("have changed");

    awaitStatus(4, "[start_refused]");
    keelrow("recover alice " + consent()).done();
    awaitWholeWith(confirmed);
  }

  @Test
  void keepersThatWereDeclaredLostComeBackEmpty() throws Exception {
    String confirmed = save();
    Home[] all = keepers(0, 1, 2, 3);
    takeAway(node());
    takeAway(all);
    for (Home keeper : all) {
      Folders.delete(keeper.data());
    }
    bringBack(node());
    awaitStatus(4, "run keelrow recover");
    accept(() -> {});

    bringBack(all);

    // The node then goes by its own note that it had stopped in good order.
    awaitWholeWith(confirmed);
    assertThat(node().log())
        .content()
        .contains("recover no longer holds, as the keepers that it declared lost are back");
  }

  @Test
  void aWholeFolderFromBeforeTheFirstStartBeginsNoSecondLogAtABootOrAnUp() throws Exception {
    String confirmed = save();
    Home node = node();
    keelrow("down").done();
    Home[] all = keepers(0, 1, 2, 3);
    for (Home keeper : all) {
      Files.move(keeper.data(), keeper.folder().resolve("unmounted"));
    }
    var _ = goBackToThePlan(node);
    // As 0.9.0 planned it.
    var data = new NodeData(node.data());
    data.replaceLastSave(data.unbegunLog().orElseThrow().withPermissionToBegin().encode());

    var _ = Background.detach(folder.resolve("run.log"), "run", folder.toString());
    awaitStatus(4, "keelrow up --begin");
    keelrow("down").done();
    assertThat(keelrow("up").out()).contains("[not_begun]");

    keelrow("down").done();
    for (Home keeper : all) {
      Folders.delete(keeper.data());
      Files.move(keeper.folder().resolve("unmounted"), keeper.data());
    }
    keelrow("up --begin").done();
    awaitWholeWith(confirmed);
  }

  @Test
  void norDoesOneThatWasJustPlannedAndHasSentATransaction() throws Exception {
    keelrow("hub offer --rate 8% --as alice").done();
    String confirmed = save();
    Home node = node();
    takeAway(node);
    emptyTheKeepers();
    Path disk = goBackToThePlan(node);
    bringBack(node);
    awaitStatus(4, "[not_begun]");
    keelrow("up --begin");
    awaitStatus(4, "[start_refused]");

    takeAway(node);
    Folders.delete(node.data());
    Files.move(disk, node.data());
    bringBack(node);
    awaitWholeWith(confirmed);
  }

  @Test
  void norDoesOneThatWasJustPlanned() throws Exception {
    String confirmed = save();
    Home node = node();
    takeAway(node);
    emptyTheKeepers();
    Path disk = goBackToThePlan(node);
    bringBack(node);
    awaitStatus(4, "[not_begun]");

    takeAway(node);
    Folders.delete(node.data());
    Files.move(disk, node.data());
    bringBack(node);
    awaitWholeWith(confirmed);
  }

  /** Returns where its data now is. */
  private Path goBackToThePlan(Home node) throws IOException {
    Path disk = Files.move(node.data(), folder.resolve("unmounted"));
    Files.move(folder.resolve("planned"), node.data());
    try (var marks = Files.newDirectoryStream(node.folder(), "begun-*")) {
      for (Path mark : marks) {
        Files.delete(mark);
      }
    }
    return disk;
  }

  private String consent() {
    return codeIn(keelrow("recover alice"));
  }

  private static String codeIn(Outcome refusal) {
    var code = Pattern.compile("--lose-after=[\\w-]+").matcher(refusal.failed(1));
    assertThat(code.find()).isTrue();
    return code.group();
  }

  private void aRunningNodeRefillsThem() throws Exception {
    String confirmed = save();

    emptyTheKeepers();

    awaitWholeWith(confirmed);
  }

  /** The note is copied before the run that the records are from, or after its stop. */
  private void aSlowCopyOfItsDiskDoesNotPassAsClosedInGoodOrder(boolean noteFirst)
      throws Exception {
    Path earlier = copyOfTheDisk();
    String copied = save();
    Path copy = copyOfTheDisk();
    save();
    takeAway(node());
    Files.copy(
        (noteFirst ? earlier : node().data()).resolve("last-save"),
        copy.resolve("last-save"),
        REPLACE_EXISTING);
    Folders.delete(node().data());
    Files.move(copy, node().data());

    emptyTheKeepers();
    bringBack(node());

    awaitStatus(4, "[start_refused]");
    recover();
    awaitWholeWith(copied);
  }

  private void beginsNoSecondLogOn(Path mountPoint) throws Exception {
    String confirmed = save();
    takeAway(node());
    Path disk = Files.move(node().data(), folder.resolve("unmounted"));
    Files.move(mountPoint, node().data());
    emptyTheKeepers();
    bringBack(node());
    awaitStatus(4, "[start_refused]");
    assertThat(keelrow("up --begin").out()).contains("[start_refused]");

    takeAway(node());
    Folders.delete(node().data());
    Files.move(disk, node().data());
    bringBack(node());

    awaitWholeWith(confirmed);
  }

  /** It must first refuse to give anything up unasked, and a consent to something else. */
  private void recover() throws IOException {
    Path note = node().data().resolve("last-save");
    byte[] before = Files.readAllBytes(note);
    Outcome shown = keelrow("recover alice");
    keelrow("recover alice " + codeIn(shown) + "9").failed(1);
    assertThat(note).hasBinaryContent(before);

    keelrow("recover alice " + codeIn(shown)).done();
  }

  private Path copyOfTheDisk() throws Exception {
    Path copy = Files.createTempDirectory(folder, "disk").resolve("data");
    takeAway(node());
    Folders.copy(node().data(), copy);
    bringBack(node());
    awaitStatus(0, "ready");
    return copy;
  }

  /** As the command does, but with no wait for the node to serve. */
  private void accept(Runnable meanwhile) {
    var recovery = new NodeRecovery(node(), List.of());
    Recovery shown = recovery.survey();
    ProcessHandle waiting = RunLock.process(new Site(folder), node()).orElseThrow();
    waiting.destroy();
    waiting.onExit().join();
    recovery.accept(shown, meanwhile);
  }

  private void restartTheKeepers() {
    for (Home keeper : keepers(0, 1, 2, 3)) {
      RunLock.process(new Site(folder), keeper).orElseThrow().destroyForcibly();
    }
  }

  private void emptyTheKeepers() throws IOException {
    Home[] all = keepers(0, 1, 2, 3);
    takeAway(all);
    for (Home keeper : all) {
      Folders.delete(keeper.data());
    }
    bringBack(all);
  }
}
