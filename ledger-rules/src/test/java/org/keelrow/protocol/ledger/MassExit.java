package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.DEPOSIT;
import static org.keelrow.protocol.ledger.Market.chunks;
import static org.keelrow.protocol.ledger.Market.funded;
import static org.keelrow.protocol.ledger.Market.params;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;

/**
 * A dead hub's neighbours hand off its leases, on a ledger with the default limits. Ids, stakes and
 * heights are as long as in a market of 200 hubs and 30,000 traders. Paths have 2 to 4 hubs.
 */
final class MassExit {
  static final int SENDERS = 200;

  private static final int DEAD = SENDERS;
  private static final int ACCOUNTS = 30_200;
  private static final long DEADLINE = 86_400;

  /** Channels from here on join a trader to the dead hub, and carry no lease. */
  static final int FIRST_SPARE = SENDERS;

  final Market m;
  private final boolean fast;

  MassExit(int itemsPerTx, boolean fast) {
    this.fast = fast;
    List<Genesis.Channel> channels = new ArrayList<>();
    IntStream.range(0, SENDERS).forEach(hub -> channels.add(funded(hub, DEAD, 1L << 42)));
    IntStream.range(0, 600).forEach(i -> channels.add(funded(DEAD + 1 + i, DEAD, DEPOSIT)));
    m = new Market(params(300, 30, itemsPerTx), Collections.nCopies(ACCOUNTS, 1L << 30), channels);
  }

  /** Prints the figures in docs/reference/ledger-rules.md. */
  public static void main(String[] args) {
    measure(400_000, true);
    measure(400_000, false);
  }

  private static void measure(int leases, boolean fast) {
    MassExit exit = new MassExit(Params.AS_MANY_AS_FIT, fast);
    long bytes = IntStream.range(0, 3000).mapToLong(i -> exit.handOff(i).encode().length).sum();
    long slowest = 0;
    Iterator<Tx> unsent = exit.transactions(0, leases).iterator();
    int taken = 0;
    while (taken < leases) {
      while (unsent.hasNext() && exit.m.ledger.waiting(Lane.HAND_OFFS) < 2000) {
        assertThat(exit.m.ledger.submit(unsent.next())).isNull();
      }
      long start = System.nanoTime();
      Block block = exit.m.ledger.nextBlock();
      slowest = Math.max(slowest, System.nanoTime() - start);
      taken += handedOff(block);
    }
    long start = System.nanoTime();
    Image image = exit.m.ledger.image();
    long copied = System.nanoTime() - start;
    System.out.printf(
        "%d bytes each, %d blocks, slowest %d ms; image copied in %d ms, %d MB%n",
        bytes / 3000,
        exit.m.ledger.height(),
        slowest / 1_000_000,
        copied / 1_000_000,
        chunks(image).stream().mapToLong(c -> c.length).sum() >> 20);
  }

  static int handedOff(Block block) {
    return (int)
        block.statuses().stream()
            .filter(
                s ->
                    s instanceof Status.Lease l
                        && l.pot() != null
                        && l.pot().height() == block.height())
            .count();
  }

  static LeaseTerms terms(int lease) {
    int hub = lease % SENDERS;
    List<Integer> parties = new ArrayList<>(List.of(1000 + lease % 14_000, hub, DEAD));
    List<Integer> channels = new ArrayList<>(List.of(20_000 + lease % 9000, hub));
    for (int more = 1; more <= lease % 3; more++) {
      parties.add((hub + more) % SENDERS);
      channels.add(1000 + more);
    }
    parties.add(16_000 + lease % 14_000);
    channels.add(30_000 + lease % 9000);
    return new LeaseTerms(
        new Hash(lease, 0, 0, 0), parties, channels, new Amounts(3_000_000, 3_000_000), 0, 1);
  }

  SignedLease version(LeaseTerms terms) {
    LeaseVersion.Loan loan = new LeaseVersion.Loan(1_000_000_000, 80_000);
    return m.signed(
        terms, new LeaseVersion.Active(2, 1, DEADLINE, Collections.nCopies(terms.hubs(), loan)));
  }

  /** Queues the hand-offs of a range of leases. */
  void handOff(int from, int upTo) {
    transactions(from, upTo).forEach(tx -> assertThat(m.ledger.submit(tx)).isNull());
  }

  private List<Tx> transactions(int from, int upTo) {
    List<Tx> all = new ArrayList<>();
    for (int hub = 0; hub < SENDERS; hub++) {
      List<Item> items = new ArrayList<>();
      for (int i = from + Math.floorMod(hub - from, SENDERS); i < upTo; i += SENDERS) {
        items.add(handOff(i));
      }
      all.addAll(Tx.pack(m.ledger.network(), hub, m.key(hub), DEADLINE, items));
    }
    return all;
  }

  private Item handOff(int lease) {
    LeaseTerms terms = terms(lease);
    return fast ? new Item.FastHandOff(terms, 1) : new Item.HandOff(terms, 1, version(terms), null);
  }
}
