package org.keelrow.node.api.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.YearMonth;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.MonthValue;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.Waits;

/** In the book, a portfolio's later month has the price that its margin goes by. */
class MonthsTest {
  private static final YearMonth JUNE = YearMonth.of(1970, 6);
  private static final int PUBLISHER = 2;
  private static final long PRICE = 2_000_01;

  private ScriptedHost host;
  private long height;

  @BeforeEach
  void postACurve(@TempDir Path folder) {
    host = new ScriptedHost(folder);
    height = host.directory().fixings().height();
    post("C5/F", Curves.dateOf(JUNE), PRICE, "day/F");
    post(Curves.SEAL, Curves.SEAL_DATE, 1, Curves.SEAL_UNIT);
  }

  @Test
  void aHalfDayHasNoOddCent() {
    assertThat(value(LotUnit.HALF_DAY).price()).hasValue(PRICE / 2);
  }

  @Test
  void itDoesNotLapseToTheIndex() {
    for (int day = 2; day < 40; day++) {
      post("C5", day, 900_00, "day");
    }
    assertThat(MonthValue.expected(june(LotUnit.DAY), host.directory().fixings()).price())
        .hasValue(900_00);
    assertThat(value(LotUnit.DAY).price()).hasValue(PRICE);
  }

  private MonthValue value(LotUnit unit) {
    return Months.inAPortfolio(june(unit), host.directory().fixings());
  }

  private static ForwardTerms june(LotUnit unit) {
    return new ForwardTerms(
        Side.FIRST,
        "C5",
        PUBLISHER,
        PricingDates.weekdaysOf(JUNE),
        1000,
        10,
        unit,
        2_000_00,
        1,
        9_000_00,
        9_000_00,
        new Waits(2, 1100));
  }

  private void post(String index, int date, long value, String unit) {
    height++;
    var fixing = new Status.Fixing(PUBLISHER, index, date, 1, value, height, unit, false);
    host.directory().apply(new Block(height, false, List.of(), List.of(fixing)));
  }
}
