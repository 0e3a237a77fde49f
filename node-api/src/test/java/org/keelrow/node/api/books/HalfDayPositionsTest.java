package org.keelrow.node.api.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.Position;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StripRules;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Waits;

/** A row of positions that nets half days against whole ones. */
class HalfDayPositionsTest {
  private static final long STAKE = 30_000_00;

  @TempDir Path folder;

  @Test
  void aDaysPriceInEvenCentsIsExact() {
    assertThat(shownForASaleAt(16_000_02)).isEqualTo(16_000_02);
  }

  @Test
  void aDaysPriceInOddCentsIsExact() {
    assertThat(shownForASaleAt(16_000_01)).isEqualTo(16_000_01);
  }

  /** The day's price that is shown for a sale of whole days, beside a purchase of 7.5. */
  private long shownForASaleAt(long price) {
    PositionBook book = new PositionBook(new Names(new ScriptedHost(folder).directory()));
    book.add(strip(Side.FIRST, 15, LotUnit.HALF_DAY, 8_000_00));
    book.add(strip(Side.SECOND, 10, LotUnit.DAY, price));
    Position row = book.show().getPositions(0);
    assertThat(row.getAverageSold()).isBetween(price / 2, (price + 1) / 2);
    return row.getByDay().getAverageSold();
  }

  private static ContractView strip(Side side, long lots, LotUnit unit, long price) {
    PricingDates dates = PricingDates.weekdaysOf(YearMonth.of(1970, 1));
    var first =
        new ForwardTerms(
            Side.FIRST, "C5", 2, dates, 100, lots, unit, price, 1, STAKE, STAKE, new Waits(2, 150));
    var strip = new StripTerms(first, List.of(200L, 300L));
    var terms = new ContractTerms(0, 1, StripRules.NAME, strip.toBlob(), Hash.ZERO);
    Hash address = terms.address();
    return new ContractView(
        address,
        terms,
        side,
        "",
        ContractView.Phase.LIVE,
        new ContractVersion(address, 1, 1, address, false, 0, strip.opening().toBlob()),
        null,
        new Amounts(STAKE, STAKE),
        List.of(),
        List.of(),
        false,
        null,
        0,
        "",
        0,
        null,
        false,
        Map.of());
  }
}
