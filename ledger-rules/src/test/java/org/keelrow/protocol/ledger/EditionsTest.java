package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.STAKES;
import static org.keelrow.protocol.ledger.Market.chunks;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.BlockTimes;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.RuleBook;

class EditionsTest {
  private static final Params PARAMS = Market.params(30, Market.WINDOW, Params.AS_MANY_AS_FIT);
  private static final RuleBook NEWER = new RuleBook(List.of(new Bet()), List.of(new Bet("new")));
  private static final long NOON = 1_800_000_000_000L;

  private final Market m = new Market(PARAMS, Edition.FIRST, NEWER);

  @Test
  void aNewerProgramPaysWhatTheOlderOneDidUntilTheLedgerIsUpgraded() {
    assertThat(collect(new Market(PARAMS, Edition.FIRST, Bet.BOOK), 1)).isEqualTo(STAKES);
    assertThat(collect(m, 1)).isEqualTo(STAKES);
    assertThat(m.ledger.adopt(NEWER.latest())).isTrue();
    assertThat(collect(m, 2)).isEqualTo(STAKES.plus(new Amounts(300, -300)));
  }

  @Test
  void anUpgradeIsAnnouncedInTheNextBlockEvenAfterARestart() {
    m.until(3);
    m.ledger.adopt(NEWER.latest());
    Ledger restarted = reopened(NEWER);
    Block block = m.block();
    assertThat(block.statuses()).containsExactly(new Status.Rules(NEWER.latest(), 4));
    assertThat(restarted.nextBlock()).isEqualTo(block);
    assertThat(m.block().statuses()).isEmpty();
    m.directory.apply(m.ledger.snapshot(List.of()));
    assertThat(m.directory.edition()).isEqualTo(NEWER.latest());
  }

  @Test
  void aUnitOrAHolidayWaitsForTheUpgradeAndThenOutranksEverySpelling() {
    Item value = new Item.PostFixing("C7", 7, 2, 10, "day", false);
    Item holiday = new Item.PostFixing("c 7", 7, 2, 0, "", true);
    assertThat(m.send(B, value)).isEqualTo(Refusal.INVALID);
    assertThat(m.send(B, holiday)).isEqualTo(Refusal.INVALID);
    m.ledger.adopt(NEWER.latest());
    assertThat(m.run(B, value).statuses())
        .contains(new Status.Fixing(B, "C7", 7, 2, 10, m.ledger.height(), "day", false));
    assertThat(m.send(B, holiday)).isEqualTo(Refusal.ALREADY_DONE);
  }

  @Test
  void anUpgradeNeverTakesAnythingAway() {
    m.ledger.adopt(NEWER.latest());
    for (Edition other : List.of(Edition.FIRST, Bet.BOOK.latest(), NEWER.latest())) {
      assertThat(m.ledger.adopt(other)).isFalse();
    }
    assertThat(m.ledger.rules().edition()).isEqualTo(NEWER.latest());
  }

  @Test
  void aProgramThatLacksTheRulesInForceStops() {
    Ledger older = reopened(Bet.BOOK);
    m.ledger.adopt(NEWER.latest());
    for (Runnable going :
        List.<Runnable>of(
            () -> older.adopt(NEWER.latest()),
            () -> older.adopt(new Edition(Edition.LATEST + 1, List.of())),
            () -> reopened(Bet.BOOK),
            () -> new Ledger(m.genesis.under(NEWER.latest()), m.scheme, Bet.BOOK))) {
      assertThatThrownBy(going::run).isInstanceOf(UnsupportedEdition.class);
    }
  }

  @Test
  void aGenesisKeepsItsEditionAndItsId() {
    assertThat(m.genesis.encode()[0]).isEqualTo((byte) 1);
    for (Genesis genesis : List.of(m.genesis, m.genesis.under(NEWER.latest()))) {
      assertThat(In.decode(genesis.encode(), Genesis::read)).isEqualTo(genesis);
    }
  }

  @Test
  void aBlocksTimeNeverChangesWhateverTheClockDoesLater() {
    assertThat(at(NOON - 2000)).as("0.4.0 could not read a time").isEmpty();
    m.ledger.adopt(NEWER.latest());
    at(NOON);
    assertThat(at(NOON + 2300)).as("on the beat").isEmpty();
    assertThat(at(NOON + 52_000)).containsExactly(new Status.Time(4, NOON + 52_000));
    at(NOON + 54_000);
    at(NOON + 999_000_000);
    at(NOON + 58_000);

    m.directory.apply(reopened(NEWER).snapshot(List.of()));
    BlockTimes times = m.directory.times();
    assertThat(List.of(1, 2, 3, 4, 5, 6, 7, 8))
        .map(height -> times.of(height, 2000).orElseThrow() - NOON)
        .containsExactly(-2000L, 0L, 2000L, 52_000L, 54_000L, 999_000_000L, 58_000L, 60_000L);
    assertThat(List.of(-2000, 1, 30_000, 53_000, 59_000))
        .map(ms -> times.heightAt(NOON + ms, 2000).orElseThrow())
        .containsExactly(1L, 3L, 4L, 5L, 8L);
  }

  private List<Status> at(long epochMs) {
    return m.ledger.nextBlock(epochMs, 1, true).statuses();
  }

  private Ledger reopened(RuleBook rules) {
    return Ledger.read(m.genesis, m.scheme, rules, chunks(m.ledger.image()).iterator());
  }

  /** Settles alone a mature contract of the new kind, which has gained 300. */
  private static Amounts collect(Market m, long nonce) {
    ContractTerms terms = new ContractTerms(A, B, "new", Bet.number(0), new Hash(0, 0, 0, nonce));
    LeaseTerms lease = Market.lease(terms.address(), STAKES, 0);
    var version =
        new ContractVersion(terms.address(), 1, 0, lease.address(), false, 0, Bet.number(300));
    m.run(A, Market.handOff(lease, 0, m.active(lease, 1, 99)));
    m.run(A, new Item.ClaimContract(terms, m.cosigned(version, A, B)));
    m.endWindows();
    m.run(A, new Item.CollectPot(lease.address()));
    return requireNonNull(m.status(lease).potPaid());
  }
}
