package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

@Timeout(120)
@Execution(CONCURRENT)
class WatchTest {
  private static final int ACCOUNT = 42;
  private static final int CHANNEL = 7;
  private static final Amounts NONE = Amounts.NONE;
  private static final Block BLOCK = new Block(5, true, List.of(), List.of(claimOn(CHANNEL)));

  @TempDir Path folder;
  private final Set<Long> shown = ConcurrentHashMap.newKeySet();
  private final Set<Integer> followed = ConcurrentHashMap.newKeySet();
  private volatile CompletableFuture<?> receipt = CompletableFuture.completedFuture(null);

  @Test
  void aKeeperShowsItsLatestSaveAndThenEachNewOne() throws Exception {
    try (Keepers keepers = new Keepers(folder);
        Watch watch = watch(keepers.get(0));
        TestNode node = keepers.startNode(new MapCache())) {
      keepers.awaitAllCurrent();
      keepers.stop(2); // So that keeper 0 has all that is saved.
      save(node, 3);
      Keepers.await("the account is followed", () -> followed.contains(ACCOUNT));
      save(node, 4);
      watch.onBlock(BLOCK);
      Keepers.await("the latest save is shown", () -> shown.contains(4L));
      save(node, 5);
      Keepers.await("the new save is shown", () -> shown.contains(5L));
    }
  }

  @Test
  void whileTheLedgerIsSlowFurtherAnswersWaitAndFirstOnesDoNot() throws Exception {
    receipt = new CompletableFuture<>();
    try (Keepers keepers = new Keepers(folder);
        Watch watch = watch(keepers.get(0));
        TestNode node = keepers.startNode(new MapCache())) {
      keepers.awaitAllCurrent();
      keepers.stop(2);
      watch.onBlock(BLOCK);
      save(node, 3);
      Keepers.await("the first answer is sent", () -> shown.contains(3L));
      save(node, 4);
      Keepers.await("a further answer is sent", () -> shown.contains(4L));
      for (int number = 5; number <= 20; number++) {
        save(node, number);
      }
      append(node, CHANNEL + 1, 99);
      node.awaitSaved();
      watch.onBlock(new Block(6, false, List.of(), List.of(claimOn(CHANNEL + 1))));
      Keepers.await("another window's first answer is sent", () -> shown.contains(99L));
      assertThat(shown).containsExactlyInAnyOrder(3L, 4L, 99L);

      receipt.complete(null);
      Keepers.await("the best version is sent", () -> shown.contains(20L));
      assertThat(shown).containsExactlyInAnyOrder(3L, 4L, 99L, 20L);
    }
  }

  @Test
  void aKeeperThatLostItsDiskDefendsAPartyThatIsDown() throws Exception {
    try (Keepers keepers = new Keepers(folder)) {
      try (TestNode node = keepers.startNode(new MapCache())) {
        save(node, 3);
        keepers.awaitAllCurrent();
      }
      keepers.stopAll();
      keepers.wipe(0);
      keepers.start(0);
      try (Watch watch = watch(keepers.get(0))) {
        watch.onBlock(BLOCK);
        assertThat(shown).isEmpty();
        keepers.start(1, 2);
        Keepers.await("the save is shown", () -> shown.contains(3L) && followed.contains(ACCOUNT));
      }
    }
  }

  @Test
  void aKeeperShowsAVersionThatItAloneHolds() throws Exception {
    try (Keepers keepers = new Keepers(folder);
        Watch watch = watch(keepers.get(0));
        TestNode node = keepers.startNode(new MapCache())) {
      save(node, 3);
      keepers.awaitCommitted(node.cache.end());
      keepers.stop(1, 2, 3);
      watch.onBlock(BLOCK);
      append(node, 4);
      Keepers.await("the version is shown", () -> shown.contains(4L));
      assertThat(node.unsaved()).isOne();
    }
  }

  /** The keeper is not current, and may not even know that the answer was saved. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unsavedWritesHideNoEarlierAnswer(boolean knownToBeSaved) throws Exception {
    try (Keepers keepers = new Keepers(folder)) {
      try (TestNode node = keepers.startNode(new MapCache())) {
        save(node, knownToBeSaved ? 3 : 2);
        keepers.awaitCommitted(node.cache.end());
        keepers.stop(1, 2, 3);
        byte[] key = Records.key(ACCOUNT, Records.Kind.CHANNEL, CHANNEL);
        for (Runnable write :
            List.<Runnable>of(
                () -> append(node, knownToBeSaved ? 2 : 3),
                () -> node.append(List.of(new Write(key, Records.begin(null).toBytes()))),
                () -> node.append(List.of(new Write(key, null))))) {
          Position before = keepers.head(0);
          write.run();
          Keepers.await("it has the entry", () -> keepers.head(0).isAfter(before));
        }
      }
      keepers.stop(0);
      keepers.start(0);
      try (Watch watch = watch(keepers.get(0))) {
        watch.onBlock(BLOCK);
        Keepers.await("the answer is shown", () -> shown.contains(3L));
        assertThat(keepers.isCurrent(0)).isFalse();
      }
    }
  }

  @Test
  void theLastSaveIsShownAfterARestartThoughItsOtherHoldersStayDead() throws Exception {
    try (Keepers keepers = new Keepers(folder)) {
      try (TestNode node = keepers.startNode(new MapCache())) {
        keepers.awaitAllCurrent();
        save(node, 3);
        keepers.stop(1);
        save(node, 4);
      }
      keepers.stop(0, 2, 3);
      keepers.start(0, 1);
      try (Watch watch = watch(keepers.get(0))) {
        watch.onBlock(BLOCK);
        Keepers.await("the last save is shown", () -> shown.contains(4L));
      }
    }
  }

  private Watch watch(KeeperServer server) {
    Watch watch =
        new Watch(
            server,
            Params.DEFAULT,
            answer -> {
              CompletableFuture<?> reply = receipt;
              shown.add(((Answer.OnChannel) answer).version().body().number());
              return reply;
            });
    watch.start(followed::addAll);
    return watch;
  }

  private static void save(TestNode node, long number) throws InterruptedException {
    append(node, number);
    node.awaitSaved();
  }

  private static Status claimOn(int channel) {
    return new Status.Channel(
        channel, 1, ACCOUNT, 0, NONE, NONE, 0, 0, new Status.Window(1, 5, 35), false, 2, NONE);
  }

  private static void append(TestNode node, long number) {
    append(node, CHANNEL, number);
  }

  private static void append(TestNode node, int channel, long number) {
    Signature any = new Signature(new byte[64]);
    ChannelVersion version = new ChannelVersion(channel, number, 0, 0, NONE, Hash.ZERO);
    byte[] value = Records.begin(new Answer.OnChannel(new Cosigned<>(version, any, any))).toBytes();
    node.append(List.of(new Write(Records.key(ACCOUNT, Records.Kind.CHANNEL, channel), value)));
  }
}
