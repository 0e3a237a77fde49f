package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.BOND;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.H2;
import static org.keelrow.protocol.ledger.Market.WINDOW;
import static org.keelrow.protocol.ledger.Market.brief;
import static org.keelrow.protocol.ledger.Market.chunks;
import static org.keelrow.protocol.ledger.Market.lease;
import static org.keelrow.protocol.ledger.Market.params;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.rules.Refusal;

/** The brief and merged hand-offs that 0.4.0 sends, and that its logs and images hold. */
class OldHandOffsTest {
  private final Market m =
      new Market(params(30, WINDOW, Params.AS_MANY_AS_FIT), Edition.FIRST, Bet.BOOK);
  private final LeaseTerms lease = lease(0);
  private final SignedLease first = m.active(lease, 1, 20);

  @Test
  void aBriefHandOffNeedsEverySignatureButItsSenders() {
    for (int omitted : List.of(H1, H2, B)) {
      assertThat(m.send(A, brief(lease, 0, first, omitted))).isEqualTo(Refusal.BAD_SIGNATURE);
    }
    m.queue(A, brief(lease, 0, first, A));
    assertThat(m.send(H1, brief(lease, 0, first, A)))
        .as("a copy of another's")
        .isEqualTo(Refusal.BAD_SIGNATURE);
    long checks = m.scheme.checks;
    m.queue(H2, brief(lease, 2, first, H2));
    assertThat(m.scheme.checks - checks).as("the transaction's, and A's").isEqualTo(2);
    m.block();
    m.endWindows();
    assertThat(m.status(lease).verdict()).isInstanceOf(Verdict.HandedOff.class);
  }

  @Test
  void aClosedChannelTakesABriefHandOffUntilItsDeadline() {
    m.run(A, m.claimWithProxy(lease, 0));
    m.endWindows();
    LeaseTerms stale = lease(1);
    m.run(A, brief(stale, 0, m.active(stale, 1, 20), A));
    m.run(m.answer(stale, m.closed(stale, 0), A));
    assertThat(m.balance(A).bondsLost()).isEqualTo(BOND);
    m.until(20);
    assertThat(m.send(A, brief(lease, 0, first, A))).isEqualTo(Refusal.EXPIRED);
    m.run(A, brief(lease, 0, m.active(lease, 2, 99), A));
    m.endWindows();
    assertThat(m.status(lease).verdict()).isInstanceOf(Verdict.HandedOff.class);
  }

  @Test
  void noNewMergedOneIsTakenNorABriefOneAfterTheUpgrade() {
    assertThat(m.send(A, merged(lease))).isEqualTo(Refusal.INVALID);
    m.ledger.adopt(Bet.BOOK.latest());
    assertThat(m.send(A, merged(lease))).isEqualTo(Refusal.INVALID);
    assertThat(m.send(A, brief(lease, 0, first, A))).isEqualTo(Refusal.INVALID);
  }

  @Test
  void thoseInTheQueueOrInTheirWindowsOutlastTheUpgradeAndAnImage() {
    m.replay(A, merged(lease(0)), briefly(lease(1)), merged(lease(2)));
    m.block();
    m.replay(A, merged(lease(3)), briefly(lease(4)));
    m.ledger.adopt(Bet.BOOK.latest());
    Ledger restored =
        Ledger.read(m.genesis, m.scheme, Bet.BOOK, chunks(m.ledger.image()).iterator());
    var answer = m.answer(lease(2), m.closed(lease(2), 0), A);
    assertThat(m.submit(answer)).isNull();
    assertThat(restored.submit(answer)).isNull();
    for (int i = 0; i <= WINDOW; i++) {
      assertThat(restored.nextBlock()).isEqualTo(m.block());
    }
    assertThat(List.of(0, 1, 3, 4))
        .allMatch(i -> m.status(lease(i)).verdict() instanceof Verdict.HandedOff);
    assertThat(m.status(lease(2)).verdict()).isInstanceOf(Verdict.Closed.class);
    assertThat(m.balance(A).bondsLost()).isEqualTo(BOND);
  }

  private Item briefly(LeaseTerms terms) {
    return brief(terms, 0, m.active(terms, 1, 20), A);
  }

  private Item merged(LeaseTerms terms) {
    SignedLease unsigned = new SignedLease(m.active(terms, 1, 20).version(), List.of());
    return new Item.HandOff(
        terms, 0, unsigned, null, new Blob(new byte[32 * terms.parties().size()]));
  }
}
