package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.ledger.WaitingRoom.Job;
import org.keelrow.ledger.share.Client;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;

@Timeout(30)
class WaitingRoomTest {
  private static final Client HONEST = new Client("a", 0);
  private static final CompletableFuture<Void> SYNCED = CompletableFuture.completedFuture(null);

  /** For 100 of the jobs below. */
  private final WaitingRoom room = new WaitingRoom(100 * 1000, () -> 1 << 20);

  @Test
  void aHostThatFloodsOverManyConnectionsIsRefusedAndTheOtherIsNot() throws Exception {
    List<Job> shed = new ArrayList<>();
    for (int connection = 0; connection < 50; connection++) {
      shed.addAll(add(new Client("b", connection), jobs(Traffic.LEASE_ANSWERS, 10, SYNCED)));
    }
    List<Job> honest = jobs(Traffic.LEASE_ANSWERS, 40, SYNCED);
    shed.addAll(add(HONEST, honest));
    assertThat(shed).hasSize(440).doesNotContainAnyElementsOf(honest);
    assertThat(take(80)).containsSubsequence(honest);
  }

  @Test
  void connectionsOfOneHostShareAlike() throws Exception {
    add(new Client("a", 1), jobs(Traffic.TRANSACTIONS, 500, SYNCED));
    List<Job> honest = jobs(Traffic.TRANSACTIONS, 5, SYNCED);
    assertThat(add(HONEST, honest)).hasSize(5).doesNotContainAnyElementsOf(honest);
    assertThat(take(10)).containsSubsequence(honest);
  }

  @Test
  void answersGoFirstAndCannotStarveTransactions() throws Exception {
    add(HONEST, jobs(Traffic.TRANSACTIONS, 100, SYNCED));
    take(20);
    add(HONEST, jobs(Traffic.LEASE_ANSWERS, 100, SYNCED));
    assertThat(take(90)).filteredOn(job -> job.traffic() == Traffic.TRANSACTIONS).hasSize(10);
  }

  @Test
  void aJobThatWaitsForItsSyncHoldsUpNoOtherClient() throws Exception {
    var sync = new CompletableFuture<Void>();
    List<Job> early = jobs(Traffic.OTHER_ANSWERS, 1, sync);
    List<Job> later = jobs(Traffic.OTHER_ANSWERS, 1, SYNCED);
    add(new Client("b", 0), early);
    add(HONEST, later);
    assertThat(take(1)).isEqualTo(later);
    sync.complete(null);
    assertThat(take(1)).isEqualTo(early);
  }

  private List<Job> add(Client client, List<Job> jobs) {
    return room.add(client, jobs.getFirst().traffic(), jobs);
  }

  private List<Job> take(int count) throws InterruptedException {
    List<Job> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(room.take());
      room.finished(taken.getLast());
    }
    return taken;
  }

  /** Each counts as 1,000 bytes. */
  private static List<Job> jobs(Traffic traffic, int count, CompletableFuture<Void> synced) {
    return Stream.generate(
            () ->
                new Job(
                    traffic, new Blob(new byte[872]), Hash.ZERO, synced, new CompletableFuture<>()))
        .limit(count)
        .toList();
  }
}
