package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static org.keelrow.cli.OnAMachineTestBase.await;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.deploy.Home;
import org.keelrow.keeper.admission.Guest;

/** Keepers change and move after a member has joined, and after backups were made. */
@Execution(CONCURRENT)
class OldListsTest {
  private Operators network;
  private Operators.Member acme;

  @BeforeEach
  void join(@TempDir Path folder) throws Exception {
    network = new Operators(folder);
    network.start();
    acme = network.join("acme", network.keepers);
    network.checkThatAllPay();
  }

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void keepersFindOneThatMovedWhileTheirMemberWasOff() throws Exception {
    network.switchOff(acme);
    network.move(network.keepers.getLast());

    network.stopKeepers();
    network.startKeepers();

    network.awaitRest();
    bringBackAndPay();
  }

  @Test
  void aKeeperWhoseBackupLacksAMemberGetsItBackWhileItIsOff() throws Exception {
    network.switchOff(acme);

    for (Home keeper : network.keepers.subList(0, 2)) {
      network.restore(keeper);
      network.awaitRest();
    }

    bringBackAndPay();
  }

  @Test
  void aKeeperOnAnEmptyDiskAsksTheKeepersThatItsMemberHasNow() throws Exception {
    Home stays = network.keepers.getFirst();
    List<Home> next = new ArrayList<>(network.addKeepers(3));
    next.addFirst(stays);
    network.changeKeepers(acme, next, () -> {});
    network.switchOff(acme);
    await(
        "the keeper's note",
        () ->
            Guest.allIn(stays.folder())
                .getFirst()
                .node()
                .keepers()
                .contains(next.getLast().endpoint()));

    network.loseDisk(stays);

    network.awaitRest();
    bringBackAndPay();
  }

  @Test
  void aRestoredNodeFindsKeepersThatHaveMoved() throws Exception {
    network.backUp(acme);
    for (Home keeper : network.keepers.subList(2, 4)) {
      network.move(keeper);
      network.awaitRest();
    }
    network.checkThatAllPay();

    network.restore(acme);

    bringBackAndPay();
  }

  @Test
  void aRestoredNodeWaitsUntilKeepersThatItHasLeftSayWhereItWent() throws Exception {
    network.backUp(acme);
    network.changeKeepers(acme, network.addKeepers(4), () -> {});
    network.checkThatAllPay();
    network.stopKeepers();

    network.restore(acme);
    var start =
        CompletableFuture.runAsync(() -> network.switchOn(acme), Thread::startVirtualThread);
    await("its reason", () -> network.status(acme).contains("[keeper_list]"));
    network.startKeepers();
    start.join();

    bringBackAndPay();
    assertThat(network.status(acme)).doesNotContain("[keeper_list]");
  }

  private void bringBackAndPay() throws Exception {
    network.switchOn(acme);
    network.awaitRest();
    network.checkThatAllPay();
  }
}
