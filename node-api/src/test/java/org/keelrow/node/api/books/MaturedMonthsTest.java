package org.keelrow.node.api.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Position;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StripRules;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Waits;

/** A frozen or handed-off strip keeps a month's lots after the index has decided their price. */
class MaturedMonthsTest {
  private static final YearMonth JANUARY = YearMonth.of(1970, 1);
  private static final int PUBLISHER = 2;
  private static final long STAKE = 30_000_00;

  @TempDir Path folder;

  @Test
  void aMonthCountsAtItsIndexPriceOnceItHasMatured() {
    ScriptedHost host = withJanuaryPosted();
    assertMonth(host, 10, 0);
    host.directory().apply(new Block(100, false, List.of(), List.of()));
    assertMonth(host, 0, 1_000_00);
  }

  @Test
  void anEarlySettlementsPriceIsForTheMonthsThatHadNotMaturedByThen() {
    ScriptedHost host = withJanuaryPosted();
    host.directory().apply(new Block(400, false, List.of(), List.of()));
    long gain = 1_000_00 + 20 * 30_00;
    ContractView ended =
        strip(
            Side.FIRST,
            ContractView.Phase.ENDED,
            STAKE + gain,
            ContractView.BY_AGREEMENT,
            120,
            false);
    Contract shown = new ViewMapping(host, new Names(host.directory())).show(ended, false);
    assertThat(shown.getOutcome().getPrice()).isEqualTo(2_030_00);
    assertThat(shown.getState().getForward().getMonthsList())
        .map(ForwardPosition.Month::hasOutcome)
        .containsExactly(true, false, false);
  }

  @Test
  void aClaimAfterTheSettlementLetsTheIndexPriceNoLaterMonth() {
    ScriptedHost host = withJanuaryPosted();
    host.directory().apply(new Block(400, false, List.of(), List.of()));
    ContractView ended =
        strip(Side.FIRST, ContractView.Phase.ENDED, STAKE, "claimed on the ledger", 120, true);
    Contract shown = new ViewMapping(host, new Names(host.directory())).show(ended, false);
    assertThat(shown.getState().getForward().getMonthsList())
        .map(ForwardPosition.Month::hasOutcome)
        .containsExactly(true, false, false);
  }

  @Test
  void aMonthWhoseLastValueIsPostedIsShownAtItsAverageAndNotAtItsMark() {
    ScriptedHost host = withJanuaryPosted();
    var seal =
        new Status.Fixing(
            PUBLISHER, Curves.SEAL, Curves.SEAL_DATE, 1, 30, 3, Curves.SEAL_UNIT, false);
    host.directory().apply(new Block(3, false, List.of(), List.of(seal)));
    ContractView live = strip(Side.FIRST, ContractView.Phase.LIVE, 0, "", 0, false);
    Contract shown = new ViewMapping(host, new Names(host.directory())).show(live, false);
    assertThat(shown.getAtCurve().getValue()).isEqualTo(30 * 100_00);
    assertThat(shown.getAtCurve().getDate()).isEmpty();
  }

  private ScriptedHost withJanuaryPosted() {
    ScriptedHost host = new ScriptedHost(folder);
    List<Status> values =
        PricingDates.weekdaysOf(JANUARY).all().stream()
            .<Status>map(
                day -> new Status.Fixing(PUBLISHER, "C5", day, 1, 2_100_00, 2, "day", false))
            .toList();
    host.directory().apply(new Block(2, false, List.of(), values));
    return host;
  }

  private static void assertMonth(ScriptedHost host, long lots, long gain) {
    Names names = new Names(host.directory());
    for (Side side : Side.values()) {
      ContractView strip = strip(side, ContractView.Phase.FROZEN, 0, "", 0, false);
      long sign = side.pick(1, -1);
      PositionBook book = new PositionBook(names);
      book.add(strip);
      assertThat(book.show().getPositionsList())
          .extracting(Position::getNetLots, Position::getRealised, Position::getOwnCollateral)
          .containsExactly(
              tuple(sign * lots, sign * gain, STAKE / 3),
              tuple(sign * 10L, 0L, STAKE / 3),
              tuple(sign * 10L, 0L, STAKE / 3));
      assertThat(new ViewMapping(host, names).show(strip, false).getValue()).isEqualTo(sign * gain);
    }
  }

  private static ContractView strip(
      Side side,
      ContractView.Phase phase,
      long payout,
      String reason,
      long progressedAt,
      boolean settled) {
    var first =
        new ForwardTerms(
            Side.FIRST,
            "C5",
            PUBLISHER,
            PricingDates.weekdaysOf(JANUARY),
            100,
            10,
            LotUnit.DAY,
            2_000_00,
            1,
            STAKE,
            STAKE,
            new Waits(2, 150));
    var strip = new StripTerms(first, List.of(200L, 300L));
    var terms = new ContractTerms(0, 1, StripRules.NAME, strip.toBlob(), Hash.ZERO);
    Hash address = terms.address();
    var version = new ContractVersion(address, 1, 1, address, settled, 0, strip.opening().toBlob());
    return new ContractView(
        address,
        terms,
        side,
        "",
        phase,
        version,
        null,
        new Amounts(STAKE, STAKE),
        List.of(),
        List.of(),
        false,
        null,
        payout,
        reason,
        progressedAt,
        null,
        false,
        Map.of());
  }
}
