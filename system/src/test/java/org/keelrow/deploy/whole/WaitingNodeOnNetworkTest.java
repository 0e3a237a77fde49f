package org.keelrow.deploy.whole;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.FAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.NEAR_HUB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.NodeRecovery;
import org.keelrow.ledger.client.Follower;
import org.keelrow.net.Monitor;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;
import org.keelrow.node.Node;
import org.keelrow.node.PartyKeys;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

@Timeout(240)
@Execution(CONCURRENT)
class WaitingNodeOnNetworkTest {
  @Test
  void aNodeThatWaitsForItsKeepersAnswersAStaleClaimFromItsDisk(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      ContractView paid = aliceHasPaidBob(network);
      network.stop("alice");
      network.stop("bob");
      network.stopKeepers();

      try (Node bob = new Node(network.home("bob").config())) {
        Thread start = Thread.ofPlatform().start(new FutureTask<>(() -> started(bob)));
        try {
          aliceClaimsNothingUntilItIsAnswered(network, paid);
          assertThat(bob.health().state()).isEqualTo(Host.State.RESTORING);
        } finally {
          start.interrupt();
          start.join();
        }
      }
    }
  }

  @Test
  void aNodeThatGotAStandbyWhileItWasDownRefillsNoKeepersUnasked(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      network.stop("alice");
      network.stop("bob");
      network.stopKeepers();
      for (int keeper = 0; keeper < 4; keeper++) {
        Folders.delete(network.home("keeper-" + keeper).data());
      }
      network.startKeepers();
      var other = new ProcessConfig.OtherCopy(network.home("alice").config().listen(), null);
      network.home("bob").config().withStandby(other).write(network.home("bob").configFile());

      whileBobIsRefused(
          network,
          (_, _) ->
              assertThat(new NodeRecovery(network.home("bob"), List.of()).survey().isNeeded())
                  .isTrue());
    }
  }

  @Test
  void aNodeThatRefusesToStartAnswersAStaleClaimAndServesOnceTheCauseIsGone(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      ContractView paid = aliceHasPaidBob(network);
      bobLosesHisLastSave(network);

      whileBobIsRefused(
          network,
          (bob, start) -> {
            aliceClaimsNothingUntilItIsAnswered(network, paid);
            assertThat(bob.health().state()).isEqualTo(Host.State.RESTORING);

            var recovery = new NodeRecovery(network.home("bob"), List.of());
            try (var _ =
                Monitor.start(bob.config(), bob.problems(), _ -> {}, bob.permissions()::hear)) {
              recovery.accept(recovery.survey(), () -> {});
            }
            start.get();
            assertThat(bob.problems().now()).noneMatch(p -> p.cause().equals("start_refused"));
          });
    }
  }

  @Test
  void aNodeThatRefusesToStartDoesNotGoOnInDataThatWasMovedAway(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      aliceHasPaidBob(network);
      bobLosesHisLastSave(network);
      Path data = network.home("bob").data();

      whileBobIsRefused(
          network,
          (_, start) -> {
            Path moved = Files.move(data, folder.resolve("moved"));
            Files.createDirectories(data.resolve("records"));
            assertThatThrownBy(start::get).hasMessageContaining("has been replaced");
            assertThat(moved.resolve("last-save")).exists();
          });
    }
  }

  @Test
  void aNodeThatRefusesToStartLeavesAloneABackupThatIsRestoredIntoItsFolder(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      aliceHasPaidBob(network);
      Path lastSave = bobLosesHisLastSave(network);
      Path records = lastSave.resolveSibling("records");
      Path backup = lastSave.resolveSibling("lost");

      whileBobIsRefused(
          network,
          (_, start) -> {
            restore(backup, records);
            Files.delete(lastSave);
            assertThatThrownBy(start::get).hasMessageContaining("has been replaced");
          });
      assertSameFiles(records, backup);
    }
  }

  @Test
  void aCopyThatStallsIsWaitedFor(@TempDir Path folder) throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      Path lastSave = bobLosesHisLastSave(network);
      Path records = lastSave.resolveSibling("records");
      Path backup = lastSave.resolveSibling("lost");
      List<String> tables = Stream.of(namesIn(backup)).filter(n -> n.endsWith(".sst")).toList();

      whileBobIsRefused(
          network,
          (bob, start) -> {
            restore(backup, records);
            for (String table : tables) {
              Files.delete(records.resolve(table));
            }
            await(
                "the wait",
                () -> start.isDone() || bob.problems().whyNotReady().contains("part of a copy"));
            assertThat(start).isNotDone();
            for (String table : tables) {
              Files.copy(backup.resolve(table), records.resolve(table));
            }
            assertThatThrownBy(start::get).hasMessageContaining("has been replaced");
          });

      assertSameFiles(records, backup);
    }
  }

  @Test
  void aNodeThatWaitsForItsKeepersEndsWhenABackupIsRestoredIntoItsFolder(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      network.stop("bob");
      network.stopKeepers();
      Path records = network.home("bob").data().resolve("records");
      Path backup = Files.move(records, folder.resolve("backup"));

      try (Node bob = new Node(network.home("bob").config())) {
        FutureTask<Node> start = new FutureTask<>(() -> started(bob));
        Thread thread = Thread.ofPlatform().start(start);
        try {
          assertThatThrownBy(() -> start.get(1, TimeUnit.SECONDS))
              .isInstanceOf(TimeoutException.class);
          restore(backup, records);
          assertThatThrownBy(() -> start.get(60, TimeUnit.SECONDS))
              .hasMessageContaining("has been replaced");
        } finally {
          thread.interrupt();
          thread.join();
        }
      }
      assertSameFiles(records, backup);
    }
  }

  /** Such a copy knows the start's epoch, and may still say that it was closed in good order. */
  @Test
  void aDiskThatIsCopiedDuringAStartDoesNotPassAsTheLatest(@TempDir Path folder) throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      network.stop("bob");
      network.stopKeepers();
      Path data = network.home("bob").data();
      Path copy = folder.resolve("copy");
      try (Node bob = new Node(network.home("bob").config())) {
        FutureTask<Node> start = new FutureTask<>(() -> started(bob));
        Thread thread = Thread.ofPlatform().start(start);
        try {
          assertThatThrownBy(() -> start.get(1, TimeUnit.SECONDS))
              .isInstanceOf(TimeoutException.class);
          Folders.copy(data, copy);
        } finally {
          thread.interrupt();
          thread.join();
        }
      }
      network.startKeepers();
      network.start("bob");
      Blob note = new Blob(new byte[] {1});
      network.run("bob", BOB, "note", new Command.PutNotes(Map.of(note, note)));
      network.stop("bob");

      Folders.delete(data);
      Files.move(copy, data);
      network.start("bob");

      assertThat(network.node("bob").store().get(Records.key(BOB, Records.Kind.NOTE, note.bytes())))
          .isNotNull();
    }
  }

  /** A newer copy of the node may have that contract, and may have made that payment. */
  @Test
  void aNodeThatIsCutOffFromItsKeepersRefusesNoCommandForGood(@TempDir Path folder)
      throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.start();
      var pay = new Command.Update(Hash.ZERO, new BalancePayment(9).toBlob());
      assertThat(network.submit("alice", ALICE, "first", pay).get())
          .isInstanceOfSatisfying(
              Reply.Failed.class, failed -> assertThat(failed.code().isTransient()).isFalse());

      network.stopKeepers();
      var reply = network.submit("alice", ALICE, "second", pay);
      assertThatThrownBy(() -> reply.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }
  }

  /** The folder stays, and its files are exchanged. */
  private static void restore(Path backup, Path records) throws Exception {
    for (String name : namesIn(records)) {
      Files.delete(records.resolve(name));
    }
    for (String name : namesIn(backup)) {
      Files.copy(backup.resolve(name), records.resolve(name));
    }
  }

  private static void assertSameFiles(Path records, Path backup) {
    assertThat(namesIn(records)).containsExactlyInAnyOrder(namesIn(backup));
    for (String name : namesIn(backup)) {
      assertThat(records.resolve(name)).hasSameBinaryContentAs(backup.resolve(name));
    }
  }

  private static String[] namesIn(Path folder) {
    return requireNonNull(folder.toFile().list());
  }

  private interface Scene {
    void play(Node bob, FutureTask<Node> start) throws Exception;
  }

  private static void whileBobIsRefused(OneJvmNetwork network, Scene scene) throws Exception {
    try (Node bob = new Node(network.home("bob").config())) {
      FutureTask<Node> start = new FutureTask<>(() -> started(bob));
      Thread thread = Thread.ofPlatform().start(start);
      try {
        await(
            "the refusal",
            () -> start.isDone() || bob.problems().whyNotReady().contains("keelrow recover"));
        assertThat(start).isNotDone();
        assertThat(bob.problems().now())
            .filteredOn(Problem::preventsReadiness)
            .extracting(Problem::kind, Problem::cause)
            .containsExactly(tuple(Problem.Kind.FAULT, "start_refused"));
        scene.play(bob, start);
      } finally {
        thread.interrupt();
        thread.join();
      }
    }
  }

  /** Returns the file that remembers it. */
  private static Path bobLosesHisLastSave(OneJvmNetwork network) throws Exception {
    network.stop("alice");
    network.stop("bob");
    Path records = network.home("bob").data().resolve("records");
    Path earlier = Files.move(records, records.resolveSibling("earlier"));
    network.stopAKeeper();
    network.start("bob");
    network.run("bob", BOB, "last", new Command.SetPolicy(Policy.DEFAULT));
    network.stop("bob");
    Files.move(records, records.resolveSibling("lost"));
    Files.move(earlier, records);
    network.emptyKeepers();
    return records.resolveSibling("last-save");
  }

  private static ContractView aliceHasPaidBob(OneJvmNetwork network) throws Exception {
    var terms = new BalanceTerms(new Amounts(50_000, 70_000), 1_000_000);
    Route route = Route.via(List.of(NEAR_HUB, FAR_HUB));
    var open = new Command.Open(BOB, BalanceRules.NAME, terms.toBlob(), "open", route);
    Hash contract = network.run("alice", ALICE, "open", open).subject();
    network.run(
        "alice", ALICE, "pay", new Command.Update(contract, new BalancePayment(9).toBlob()));
    return requireNonNull(network.node("bob").views(BOB).contract(contract));
  }

  private static void aliceClaimsNothingUntilItIsAnswered(OneJvmNetwork network, ContractView paid)
      throws Exception {
    Node hubs = network.node("hubs");
    AtomicLong shown = new AtomicLong();
    Follower follower =
        block -> {
          for (Status status : block.statuses()) {
            if (status instanceof Status.Contract contract) {
              shown.set(contract.shown().number());
            }
          }
        };
    Path keys = network.home("alice").config().nodeSettings().keys();
    Signer alice = PartyKeys.read(keys).signers().values().iterator().next();
    List<Item> claim = List.of(new Item.ClaimContract(paid.terms(), null));
    try (var _ = hubs.ledger().follow(List.of(BOB), follower)) {
      long expiry = hubs.health().height() + 200;
      var _ = hubs.ledger().submit(Tx.sign(hubs.network().id(), ALICE, alice, expiry, claim));
      await("the answer", () -> shown.get() == paid.version().number());
    }
  }

  private static Node started(Node node) throws Exception {
    node.start();
    return node;
  }
}
