package org.keelrow.node.api.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.YearMonth;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PortfolioTerms;

class PortfolioMappingTest {
  @Test
  void withNoCurveThatCountsADraftSaysWhenOneWillOrThatThereIsNone() {
    var indexes = List.of(new PortfolioTerms.Index("C5", LotUnit.DAY, 200_000));
    var terms =
        new PortfolioTerms(2, indexes, YearMonth.of(2030, 3), 1, 99, 86_400, 1_500_000, 5, 1, 2);
    var clock = new BlockClock(3_700, Instant.parse("2030-01-07T12:00:00Z"), 1_000);
    FixingBook book = new FixingBook();
    assertThat(PortfolioMapping.noCurve(terms, book, "far", clock)).contains("posted no curve");

    book.add(
        new Status.Fixing(2, Curves.SEAL, Curves.SEAL_DATE, 0, 1, 100, Curves.SEAL_UNIT, false));
    assertThat(PortfolioMapping.noCurve(terms, book, "far", clock))
        .contains("will at about 2030-01-07T15:00:00Z");
  }
}
