package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.disk.Backlog;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentCall;
import org.keelrow.keeper.history.SegmentFiles;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Problem;
import org.keelrow.net.Transport;

@Timeout(180)
class KeeperHistoryTest {
  private static final byte[] BYTES = {1, 2, 3};

  @TempDir Path folder;

  @Test
  void aKeeperOnANewDiskVotesButIsNotReadyUntilItHasTheHistory() throws Exception {
    try (var keepers = new Keepers(folder)) {
      listASegmentThatNobodyHas(keepers);
      assertProblem(keepers, Problem.Kind.WAITING);
      keepers.stop(0);
      keepers.wipe(0);
      keepers.start(0);
      keepers.awaitCurrent(0);
      assertProblem(keepers, Problem.Kind.WAITING);
      assertThat(hasCaughtUp(keepers)).isFalse();

      new SegmentFiles(keepers.data(1).resolve("history/" + keepers.node.fingerprint()))
          .put(1, BYTES);
      Keepers.await("it has caught up", () -> hasCaughtUp(keepers));
      Keepers.await("it is ready", () -> keepers.get(0).histories().problem() == null);
    }
  }

  @Test
  void aKeeperHasNotCaughtUpWhileItsRecordsLagItsLog() throws Exception {
    try (var keepers = new Keepers(folder)) {
      KeeperServer slow = keepers.get(0);
      try (var _ = slow.loop().call(() -> new Backlog(slow.vault()))) {
        listASegmentThatNobodyHas(keepers);

        assertThat(hasCaughtUp(keepers)).isFalse();
      }
      Keepers.await("it misses the segment", () -> keepers.get(0).histories().problem() != null);
    }
  }

  @Test
  void aSegmentThatALostNodesLastEntryListsIsCopiedToo() throws Exception {
    try (var keepers = new Keepers(folder)) {
      keepers.begin(new MapCache());
      keepers.awaitAllCurrent();
      var segment = new Segment(SegmentName.of(1, BYTES), 1, Segment.Kind.EVENTS, 0);
      String history = "history/" + keepers.node.fingerprint();
      new SegmentFiles(keepers.data(1).resolve(history)).put(1, BYTES);
      KeeperServer server = keepers.get(0);
      server
          .loop()
          .runAndSync(
              () -> {
                Replica replica = server.vault().replica(keepers.node.fingerprint());
                Position head = replica.head();
                replica.replay(
                    new Entry(head, head.epoch(), Writes.encode(List.of(segment.write()))),
                    replica.committed().seq());
              });

      var own = new SegmentFiles(keepers.data(0).resolve(history));
      Keepers.await("it has the segment", () -> own.holds(segment.name()));
    }
  }

  @Test
  void aGuestCannotMakeAReadyKeeperWaitByListingWhatNobodyHas() throws Exception {
    try (var keepers = new Keepers(folder)) {
      keepers.get(0).serve(List.of(), keepers.served());
      keepers.begin(new MapCache());
      Keepers.await("it has caught up", () -> hasCaughtUp(keepers));
      listASegmentThatNobodyHas(keepers);
      assertProblem(keepers, Problem.Kind.WARNING);
    }
  }

  @Test
  void aGuestWhoseKeeperIsSlowOnPurposeHoldsUpNoOtherGuestsHistory() throws Exception {
    byte[] large = new byte[SegmentName.MAX_BYTES];
    var theirs = new SegmentFiles(folder.resolve("slow"));
    theirs.put(1, large);
    var asked = new CountDownLatch(1);
    try (var keepers = new Keepers(folder);
        var slow = new Transport(keepers.identity(3), null, 1)) {
      keepers.get(0).serve(List.of(), keepers.served());
      try (TestNode first = keepers.startNode(keepers.otherNode, new MapCache());
          TestNode second = keepers.startNode(new MapCache())) {
        keepers.awaitAllCurrent();
        keepers.awaitAllCurrent(keepers.otherNode);
        keepers.stop(3);
        var _ =
            slow.listen(
                keepers.endpoints().get(3).address(),
                keepers.identity(0).fingerprint()::equals,
                (from, frame) -> {
                  if (SegmentCall.isOne(frame)) {
                    asked.countDown();
                    var _ =
                        slow.scheduler()
                            .schedule(
                                () -> from.send(SegmentCall.decode(frame).answer(theirs)),
                                1,
                                TimeUnit.SECONDS);
                  }
                });
        list(first, large);
        asked.await();

        filesAt(keepers, 1).put(1, BYTES);
        list(second, BYTES);
        Keepers.await("it has come", () -> filesAt(keepers, 0).holds(SegmentName.of(1, BYTES)));
      }
    }
  }

  @Test
  void aSegmentWhoseNumberIsUsedAgainStaysAsLongAsTheRecordsThatWereSetAside() throws Exception {
    byte[] lost = {9};
    SegmentName name = SegmentName.of(1, lost);
    try (var keepers = new Keepers(folder)) {
      filesAt(keepers, 0).put(1, lost);
      var _ = keepers.get(0).vault().keepRecordsAside(keepers.node.fingerprint());
      listASegmentThatNobodyHas(keepers);
      keepers.stop(0);
      filesAt(keepers, 1).put(1, BYTES);
      keepers.start(0);
      Keepers.await("it has looked", () -> filesAt(keepers, 0).holds(SegmentName.of(1, BYTES)));
      assertThat(filesAt(keepers, 0).holds(name)).isTrue();

      keepers.stop(0);
      PlainFiles.deleteTree(keepers.data(0).resolve("replaced"));
      keepers.start(0);
      Keepers.await("it is deleted", () -> !filesAt(keepers, 0).holds(name));
    }
  }

  private static SegmentFiles filesAt(Keepers keepers, int keeper) {
    return new SegmentFiles(keepers.data(keeper).resolve("history/" + keepers.node.fingerprint()));
  }

  private static void list(TestNode node, byte[] bytes) throws InterruptedException {
    node.append(List.of(new Segment(SegmentName.of(1, bytes), 1, Segment.Kind.EVENTS, 0).write()));
    node.awaitSaved();
    node.save(1);
  }

  private static void listASegmentThatNobodyHas(Keepers keepers) throws InterruptedException {
    var disk = new MapCache();
    try (TestNode node = keepers.startNode(disk)) {
      list(node, BYTES);
      keepers.awaitCommitted(disk.end());
      keepers.awaitAllCurrent();
    }
  }

  private static void assertProblem(Keepers keepers, Problem.Kind kind) {
    assertThat(keepers.get(0).histories().problem())
        .isNotNull()
        .extracting("kind", "cause")
        .containsExactly(kind, "history_missing");
  }

  private static boolean hasCaughtUp(Keepers keepers) {
    KeeperServer server = keepers.get(0);
    return server
        .loop()
        .call(
            () ->
                server.peers().log(keepers.node.fingerprint()) instanceof Peers.ServedLog log
                    && log.hasCaughtUp());
  }
}
