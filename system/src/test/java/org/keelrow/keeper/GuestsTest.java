package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Identity;
import org.keelrow.net.Problem;
import org.keelrow.net.Transport;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * What a member that keeper 0 has admitted can do to it, also through the keepers that it names.
 */
@Timeout(240)
@Execution(CONCURRENT)
class GuestsTest {
  @TempDir Path folder;
  private final MapCache disk = new MapCache();
  private Keepers keepers;
  private Fingerprint log;

  @BeforeEach
  void start() throws IOException {
    keepers = new Keepers(folder);
    log = keepers.node.fingerprint();
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void aCopyFromAPeerMustFitTheQuota() throws Exception {
    StateDigest state = new StateDigest();
    state.add(new Write(Records.key(1, Records.Kind.NOTE, 1), new byte[3_000_000]));
    LogKey key = new LogKey(keepers.node);
    Position at = new Position(Position.FIRST_SEALED_EPOCH, 1);
    byte[] seal = Writes.encode(List.of(key.notary().copy(at, Membership.NONE, at.epoch(), state)));
    byte[] offer = new Packet(log, new Message.Copy(at, 0, false, seal)).encode();
    keepers.setQuotaMb(1);
    keepers.at(
        0,
        replica -> {
          replica.promise(key.notary().promise(at.epoch()));
          return true;
        });
    keepers.stop(1);
    try (Transport peer = new Transport(keepers.identity(1), null, 1)) {
      peer.listen(keepers.endpoints().get(1).address(), _ -> true, (from, _) -> from.send(offer));
      assertThatThrownBy(() -> keepers.catchUp(0, 1)).hasMessageContaining("do not fit");
    }
  }

  @Test
  void copiesOnTheirWayShareTheFreeSpace() {
    keepers.serve(keepers.served().stream().map(node -> node.withQuota(null)).toList());
    keepers.head(0); // It now has the new list.

    Quotas quotas = keepers.get(0).quotas();
    long most = quotas.freeBytes() / 3 * 2;

    assertThat(quotas.reserve(log, most)).isTrue();
    assertThat(quotas.reserve(keepers.otherNode.fingerprint(), most)).isFalse();
    quotas.release(log, most);
    assertThat(quotas.reserve(keepers.otherNode.fingerprint(), most)).isTrue();
  }

  @Test
  void aPeerIsHeardOnlyAsOftenAsItIsAskedAndIsCutOffForALongFrame() throws Exception {
    byte[] summary =
        new Packet(
                log,
                new Message.Summary(
                    0, Status.CURRENT, Promise.NONE, Position.START, Membership.NONE, false))
            .encode();
    Write large =
        new Write(Records.key(1, Records.Kind.NOTE, 1), new byte[Packet.MAX_SUMMARY_BYTES]);
    byte[] tooLong =
        new Packet(log, new Message.Copy(Position.START, 0, true, Writes.encode(List.of(large))))
            .encode();
    CountDownLatch closed = new CountDownLatch(1);
    AtomicInteger heard = new AtomicInteger();
    FrameHandler wordy =
        new FrameHandler() {
          @Override
          public void onFrame(Connection from, byte[] probe) {
            for (int i = 0; i < 100; i++) {
              from.send(summary);
            }
            from.send(tooLong);
          }

          @Override
          public void onClose(Connection connection) {
            closed.countDown();
          }
        };
    try (Transport transport = new Transport(Identity.generate(), null, 1)) {
      Endpoint peer = transport.listen(Address.loopback(0), _ -> true, wordy).endpoint();
      try (PeerLink link =
          new PeerLink(
              handler -> transport.connectToListed(peer, handler),
              (_, _) -> heard.incrementAndGet())) {
        Keepers.await("it is connected", link::isConnected);
        link.send(log, new Message.Probe(0));
        Keepers.await("it is cut off", () -> closed.getCount() == 0);
      }
    }
    assertThat(heard).hasValue(1);
  }

  @Test
  void aKeeperThatAGuestsKeepersNoLongerAnswerWaitsAWhileAndThenOnlyWarns() throws Exception {
    keepers.run(disk, 1);
    keepers.stop(0);
    keepers.serve(List.of());
    keepers.start(0);
    keepers.get(0).serve(List.of(), keepers.served());
    assertThat(kindOf(LogProblems::holdups)).isEqualTo(Problem.Kind.WAITING);

    Keepers.await(
        "it has checked its records",
        () -> keepers.at(0, Replica::condition) == Replica.Condition.SOUND);
    KeeperServer keeper = keepers.get(0);
    for (int tick = 0; tick < 300; tick++) {
      keeper.loop().execute(() -> keeper.peers().tick(_ -> true));
    }
    assertThat(kindOf(LogProblems::holdups)).isEqualTo(Problem.Kind.WARNING);
    assertThat(keeper.problems().holdups()).asString().contains(log.brief());

    keeper.serve(keepers.served());
    assertThat(kindOf(LogProblems::holdups))
        .as("for a node of its config")
        .isEqualTo(Problem.Kind.WAITING);
  }

  @Test
  void aGuestOverItsQuotaLeavesItsKeeperReady() throws Exception {
    save(new Write(Records.key(1, Records.Kind.NOTE, 1), new byte[3_000_000]));
    keepers.get(0).serve(List.of(), List.of(keepers.served().getFirst().withQuota(1)));
    Keepers.await("it warns", () -> kindOf(LogProblems::quota) == Problem.Kind.WARNING);
  }

  /** A file with such a number would never be counted or deleted. */
  @Test
  void aSegmentThatIsListedUnderAnotherNumberIsNotWanted() throws Exception {
    var name = SegmentName.of(1L << 62, new byte[10]);
    save(new Write(Segment.key(1), new Segment(name, 1, Segment.Kind.EVENTS, 0).write().value()));
    Keepers.await(
        "it is stored", () -> keepers.get(0).vault().committedValue(log, Segment.key(1)) != null);
    assertThat(keepers.get(0).histories().isWhole(log)).isTrue();
  }

  private void save(Write write) throws InterruptedException {
    try (TestNode node = keepers.startNode(disk)) {
      node.append(List.of(write));
      node.awaitSaved();
      keepers.awaitCommitted(disk.end());
      keepers.awaitAllCurrent();
    }
  }

  private Problem.@Nullable Kind kindOf(Function<LogProblems, @Nullable Problem> check) {
    return check.apply(keepers.get(0).problems()) instanceof Problem found ? found.kind() : null;
  }
}
