package org.keelrow.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.protocol.chain.Item;

/** A ledger goes on from an old disk, which lacks a transfer that a follower has seen. */
@Execution(CONCURRENT)
@Timeout(180)
class LostBlocksTest {
  @TempDir Path folder;

  private static final class Remembering extends Recorder {
    volatile @Nullable Bookmark bookmark;

    @Override
    public @Nullable Bookmark earlierBookmark() {
      return bookmark;
    }

    @Override
    public void onBookmark(Bookmark next) {
      bookmark = next;
    }

    boolean isDenied() {
      return requireNonNull(bookmark).denied();
    }
  }

  @Test
  void itIsNotFollowedEvenOnceItIsHigherAndTheRightDiskIsFollowedAgain() throws Exception {
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(100, 60))) {
      Remembering running = followerOfATransferAfterTheBackup(net);
      var restarted = new Remembering();
      restarted.bookmark = running.bookmark;
      Disks.copy(net.data(0), folder.resolve("right"));
      Disks.rollBack(net.data(0));

      long wentBack = ViewClock.now();
      try (var _ = new LedgerServer(net.config(0))) {
        Await.until("the running follower notices", running::isDenied);
        long seen = running.height();
        Await.until("the ledger is higher", () -> net.client.height().get() > seen + 10);
        net.client.followAll(restarted);
        Await.until("the restarted follower notices", restarted::isDenied);

        assertThat(running.height()).isEqualTo(seen);
        assertThat(running.claims).noneMatch(claim -> claim.asOfNanos() - wentBack > 0);
        assertThat(restarted.seen).isEmpty();
        assertThat(restarted.claims).isEmpty();
      }

      Disks.wipe(net.data(0));
      Disks.copy(folder.resolve("right"), net.data(0));
      try (var _ = new LedgerServer(net.config(0))) {
        running.awaitCurrent();
        restarted.awaitCurrent();
        assertThat(running.isDenied() || restarted.isDenied()).isFalse();
      }
    }
  }

  @Test
  void aBookmarkIsCheckedHoweverManySnapshotsHaveBeenTakenSince() throws Exception {
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(100, 60))) {
      Bookmark seen = requireNonNull(followerOfATransferAfterTheBackup(net).bookmark);
      assertThat(isDeniedLongAfter(net, seen)).as("by the right disk").isFalse();
      Disks.rollBack(net.data(0));
      assertThat(isDeniedLongAfter(net, seen)).as("by the old disk").isTrue();
    }
  }

  /** The replica starts from a snapshot that is later than the bookmark. */
  private static boolean isDeniedLongAfter(TestNetwork net, Bookmark seen) throws Exception {
    try (var _ = new LedgerServer(net.config(0), 5)) {
      Await.until("a later snapshot", () -> snapshotEntry(net) > seen.entry() + 10);
    }
    var away = new Remembering();
    away.bookmark = seen;
    try (var _ = new LedgerServer(net.config(0));
        var _ = net.client.followAll(away)) {
      Await.until("it decides", () -> !away.claims.isEmpty() || away.isDenied());
      return away.claims.isEmpty();
    }
  }

  private static long snapshotEntry(TestNetwork net) throws IOException {
    return Disks.files(net.data(0), "snapshot\\.[0-9_]+").stream()
        .mapToLong(file -> Long.parseLong(file.toString().replaceAll(".*_", "")))
        .max()
        .orElse(0);
  }

  private static Remembering followerOfATransferAfterTheBackup(TestNetwork net) throws Exception {
    try (var _ = new LedgerServer(net.config(0))) {
      net.settle();
    }
    Disks.backUp(net.data(0));
    var running = new Remembering();
    try (var _ = new LedgerServer(net.config(0))) {
      net.client.followAll(running);
      net.client.submit(net.tx(0, new Item.Transfer(0, 1, 10))).get();
      Await.until(
          "the transfer", () -> TestNetwork.balance(net.client, 1).free() > TestNetwork.BALANCE);
      running.awaitCurrent();
    }
    return running;
  }
}
