package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.BOND;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.TOTAL;
import static org.keelrow.protocol.ledger.Market.WINDOW;
import static org.keelrow.protocol.ledger.Market.lease;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.rules.Refusal;

/**
 * A log and an image that release 0.4.0 wrote, with the hashes of the blocks that it went on to
 * make. Never write that file again. Leases 0 to 5 are in their windows and 6 to 11 in the queue.
 * Lease {@code i} is handed off by the left party of hop {@code i % 3}, merged if {@code i} is even
 * and otherwise brief.
 */
class HandOffsInFlightTest {
  private static final int ANY = Integer.MAX_VALUE;
  private static final int LEASES = 12;

  private final Market m =
      new Market(Market.params(30, WINDOW, Params.AS_MANY_AS_FIT), Edition.FIRST, Bet.BOOK);
  private final List<Checked> inWindows;
  private final Hash firstBlock;
  private final List<Checked> queued;
  private final List<byte[]> image;
  private final List<Hash> laterBlocks;

  HandOffsInFlightTest() throws IOException {
    try (InputStream file =
        new GZIPInputStream(
            requireNonNull(getClass().getResourceAsStream("/hand-offs-0.4.0.gz")))) {
      In in = new In(file.readAllBytes());
      inWindows = in.list(ANY, Checked::read);
      firstBlock = Hash.read(in);
      queued = in.list(ANY, Checked::read);
      image = in.list(ANY, _ -> in.bytes(ANY));
      laterBlocks = in.list(ANY, Hash::read);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theyEndInTheSameBlocksAsInThatRelease(boolean fromTheImage) {
    Ledger ledger = open(fromTheImage);
    assertThat(laterBlocks)
        .hasSize(WINDOW + 1)
        .map(_ -> Hash.of(ledger.nextBlock().encode()))
        .containsExactlyElementsOf(laterBlocks);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterTheUpgradeTheyStandOrAreOverturnedAndNoFastOneDisplacesThem(boolean fromTheImage) {
    Ledger ledger = open(fromTheImage);
    ledger.adopt(Bet.BOOK.latest());
    ledger.nextBlock();
    ledger.nextBlock();
    List<Integer> stale = List.of(0, 3, 6, 9);
    for (int i = 0; i < LEASES; i++) {
      assertThat(ledger.submit(m.tx(B, 99, new Item.FastHandOff(lease(i), 2))))
          .isEqualTo(Refusal.ALREADY_DONE);
    }
    for (int i : stale) {
      assertThat(ledger.submit(m.answer(lease(i), m.closed(lease(i), 0), A))).isNull();
    }
    while (ledger.openWindows() > 0) {
      ledger.nextBlock();
    }
    for (int i = 0; i < LEASES; i++) {
      Status.Lease lease = requireNonNull(ledger.lease(lease(i).address()));
      assertThat(lease.verdict())
          .isInstanceOf(stale.contains(i) ? Verdict.Closed.class : Verdict.HandedOff.class);
    }
    assertThat(requireNonNull(ledger.balance(A)).bondsLost()).isEqualTo(stale.size() * BOND);
    assertThat(requireNonNull(ledger.balance(H1)).bondsLost()).isZero();
    assertThat(ledger.totals().bonded()).isZero();
    assertThat(ledger.totals().inPots()).isEqualTo((LEASES - stale.size()) * TOTAL);
  }

  private Ledger open(boolean fromTheImage) {
    if (fromTheImage) {
      return Ledger.read(m.genesis, m.scheme, Bet.BOOK, image.iterator());
    }
    inWindows.forEach(m.ledger::offer);
    assertThat(Hash.of(m.ledger.nextBlock().encode())).isEqualTo(firstBlock);
    queued.forEach(m.ledger::offer);
    return m.ledger;
  }
}
