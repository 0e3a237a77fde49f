package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.WINDOW;
import static org.keelrow.protocol.ledger.Market.chunks;
import static org.keelrow.protocol.ledger.Market.params;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.rules.Refused;

class ConservationTest {
  private static final List<Integer> EVERYONE = IntStream.range(0, 9).boxed().toList();

  /**
   * {@link Market#block} checks the sum, and that no amount is negative or out of range. A replica
   * that keeps restarting from its own image must make the same blocks, and a follower of those
   * blocks must see the same statuses as a snapshot.
   */
  @Property(tries = 150, seed = "1")
  void whateverIsSignedMoneyIsConservedAndReplicasAgree(@ForAll long seed) {
    Random random = new Random(seed);
    Market m = new Market(params(1 + random.nextInt(5), WINDOW, 1 + random.nextInt(3)));
    Colluders colluders = new Colluders(m, random);
    Ledger replica = new Ledger(m.genesis, m.scheme, Bet.BOOK);
    Set<Status> followed = new HashSet<>(m.ledger.snapshot(EVERYONE).statuses());
    Map<Hash, Verdict> verdicts = new HashMap<>();
    for (int height = 0; height < 50; height++) {
      for (Checked checked : check(m, colluders)) {
        assertThat(replica.offer(In.decode(checked.encode(), Checked::read)))
            .isEqualTo(m.ledger.offer(checked));
      }
      if (random.nextInt(5) == 0) {
        replica = Ledger.read(m.genesis, m.scheme, Bet.BOOK, chunks(replica.image()).iterator());
      }
      Block block = m.block();
      assertThat(replica.nextBlock()).isEqualTo(block);
      followed.addAll(block.statuses());
      assertThat(followed.containsAll(m.ledger.snapshot(EVERYONE).statuses())).isTrue();
      for (Status status : block.statuses()) {
        if (status instanceof Status.Lease lease) {
          assertThat(verdicts.computeIfAbsent(lease.address(), _ -> lease.verdict()))
              .as("a verdict is written once")
              .isEqualTo(lease.verdict());
        }
      }
    }
    assertThat(verdicts).isNotEmpty();
    assertThat(chunks(replica.image())).containsExactlyElementsOf(chunks(m.ledger.image()));
  }

  @Property(tries = 100, seed = "2")
  void aLedgerThatMovesFinishedRecordsOffTheHeapMakesTheSameBlocks(@ForAll long seed) {
    Random random = new Random(seed);
    Market m = new Market(params(1 + random.nextInt(5), WINDOW, 1 + random.nextInt(3)));
    Colluders colluders = new Colluders(m, random);
    var store = new HeapColdStore();
    Ledger replica = new Ledger(m.genesis, m.scheme, Bet.BOOK, store);
    for (int height = 0; height < 50; height++) {
      for (Checked checked : check(m, colluders)) {
        assertThat(replica.offer(checked)).isEqualTo(m.ledger.offer(checked));
      }
      StatusSnapshot earlier = replica.statusSnapshot(IntSet.of(height % 9));
      List<Status> expected = m.ledger.snapshot(List.of(height % 9)).statuses();
      assertThat(replica.nextBlock()).isEqualTo(m.block());
      replica.moveFinished(1 + random.nextInt(2));
      assertThat(earlier.toBlock().statuses()).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(replica.totals()).isEqualTo(m.ledger.totals());
      if (random.nextInt(5) == 0) {
        replica =
            Ledger.read(m.genesis, m.scheme, Bet.BOOK, store, chunks(replica.image()).iterator());
      }
    }
    assertThat(store.isEmpty()).isFalse();
  }

  /** All are checked before any is offered, as at several replicas at once. */
  private static List<Checked> check(Market m, Colluders colluders) {
    List<Checked> passed = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      try {
        passed.add(m.ledger.check(In.decode(colluders.next().encode(), Submission::read)));
      } catch (Refused refused) {
        assertThat(refused.detail()).isNotEmpty();
      }
    }
    return passed;
  }
}
