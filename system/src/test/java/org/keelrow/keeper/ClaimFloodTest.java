package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Full blocks of lease claims, each against five parties of one keeper, while their node writes as
 * fast as it can. {@code -Dkeeper.blocks=36} makes it the size of the largest hub's book.
 */
@Timeout(600)
class ClaimFloodTest implements KeeperLog.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ClaimFloodTest.class);
  private static final int BLOCKS = Integer.getInteger("keeper.blocks", 1);
  private static final int CLAIMS_A_BLOCK = 11_000;
  private static final int PATH = 5;
  private static final SignedLease HELD =
      new SignedLease(
          new LeaseVersion.Active(
              1, 0, 1000, Collections.nCopies(PATH - 2, new LeaseVersion.Loan(0, 0))),
          IntStream.range(0, PATH).mapToObj(ClaimFloodTest::signature).toList());

  @TempDir Path folder;
  private final Set<Hash> answered = ConcurrentHashMap.newKeySet();
  private volatile long savedTicket;
  private volatile boolean done;

  @Test
  void everyClaimIsAnsweredWhileTheKeeperIsFloodedWithWrites() throws Exception {
    Limits limits = new Limits(4 << 20, 16, BLOCKS == 1 ? 8 << 20 : Limits.DEFAULT.stageBytes());
    try (Keepers keepers = new Keepers(folder, limits);
        Transport transport = new Transport(keepers.node, null, 1);
        KeeperLog log =
            KeeperLog.open(
                transport,
                new LogKey(keepers.node),
                keepers.endpoints(),
                MapCache.ofNewLog(keepers.node, keepers.endpoints()),
                this);
        Watch watch =
            new Watch(
                keepers.get(0),
                Params.DEFAULT,
                answer ->
                    CompletableFuture.completedFuture(
                        answered.add(((Answer.OnLease) answer).lease())))) {
      keepers.awaitAllCurrent();
      keepers.stop(2);
      watch.start(_ -> {});
      long ticket = 0;
      for (int lease = 0; lease < BLOCKS * CLAIMS_A_BLOCK; lease++) {
        ticket = append(log, records(lease));
      }
      long last = ticket;
      Keepers.await("the leases are saved", () -> savedTicket >= last);

      CompletableFuture<Long> flood =
          CompletableFuture.supplyAsync(() -> flood(log), Thread.ofPlatform()::start);
      long began = System.nanoTime();
      List<Long> millis = claimAll(watch);
      done = true;
      LOG.info(
          "Blocks were answered in {} ms, beside {} writes a second",
          millis,
          flood.join() * 1_000_000_000 / (System.nanoTime() - began));

      assertThat(answered).hasSize(BLOCKS * CLAIMS_A_BLOCK);
    }
  }

  @Override
  public void onSaved(long ticket, byte[] watermark) {
    savedTicket = ticket;
  }

  @Override
  public void onFenced() {
    throw new AssertionError("no other copy runs");
  }

  /** Each block has new claims, and the answers to the last block's. */
  private List<Long> claimAll(Watch watch) throws InterruptedException {
    List<Long> millis = new ArrayList<>();
    for (int height = 0; height < BLOCKS; height++) {
      List<Status> statuses = new ArrayList<>();
      for (int i = 0; i < CLAIMS_A_BLOCK; i++) {
        statuses.add(claim(height * CLAIMS_A_BLOCK + i, height, null));
        if (height > 0) {
          statuses.add(claim((height - 1) * CLAIMS_A_BLOCK + i, height - 1, HELD.version()));
        }
      }
      long began = System.nanoTime();
      watch.onBlock(new Block(height, false, List.of(), statuses));
      int due = (height + 1) * CLAIMS_A_BLOCK;
      Keepers.await("a block is answered", () -> answered.size() >= due);
      millis.add((System.nanoTime() - began) / 1_000_000);
    }
    return millis;
  }

  /** Rewrites the records of leases, disputed or not, and returns how many it wrote. */
  private long flood(KeeperLog log) {
    long writes = 0;
    for (; !done; writes += PATH) {
      append(log, records(ThreadLocalRandom.current().nextInt(BLOCKS * CLAIMS_A_BLOCK)));
    }
    return writes;
  }

  private static long append(KeeperLog log, List<Write> batch) {
    while (log.isFull()) {
      LockSupport.parkNanos(1_000_000);
    }
    return log.append(batch);
  }

  private static List<Write> records(int lease) {
    byte[] value =
        Records.begin(new Answer.OnLease(address(lease), HELD, List.of()))
            .raw(new byte[110])
            .toBytes();
    return parties(lease).stream()
        .map(party -> new Write(Records.key(party, Records.Kind.LEASE, address(lease)), value))
        .toList();
  }

  private static Status claim(int lease, long height, @Nullable LeaseVersion shown) {
    Status.Window window = new Status.Window(0, height, height + Params.DEFAULT.window());
    return new Status.Lease(address(lease), parties(lease), shown, window, null, null, null, 0);
  }

  private static List<Integer> parties(int lease) {
    return List.of(
        200 + lease % 15_000, 1 + lease % 99, 0, 100 + lease % 97, 15_200 + lease % 14_999);
  }

  private static Hash address(int lease) {
    long mixed = lease * 0x9E3779B97F4A7C15L;
    return new Hash(mixed, mixed, mixed, mixed >> 32);
  }

  private static Signature signature(int signer) {
    byte[] bytes = new byte[64];
    new Random(signer).nextBytes(bytes);
    return new Signature(bytes);
  }
}
