package org.keelrow.cli.client;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Percent;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The terms of a new portfolio. */
final class PortfolioOptions {
  private static final YearMonth EPOCH = YearMonth.of(1970, 1);

  /** Reads C5TC:day:20%. */
  static final class IndexReader implements ITypeConverter<Portfolio.Index> {
    private static final Pattern FORM =
        Pattern.compile("(.+):((?i)day|half-day|tonne|container)(?::([^:]+))?");

    @Override
    public Portfolio.Index convert(String text) {
      Matcher parts = FORM.matcher(text);
      if (!parts.matches()) {
        throw new TypeConversionException("'" + text + "' is not an index such as C5TC:day:20%");
      }
      String unit = parts.group(2).toUpperCase(Locale.ROOT).replace('-', '_');
      var index =
          Portfolio.Index.newBuilder().setName(parts.group(1)).setUnit(Forward.Unit.valueOf(unit));
      if (parts.group(3) != null
          && index.setMarginPpm(Percent.parse(parts.group(3)).ppm()).getMarginPpm() == 0) {
        throw new TypeConversionException("'" + text + "' has no margin; it must be above 0%");
      }
      return index.build();
    }
  }

  @Option(
      names = "--publisher",
      paramLabel = "PARTY",
      required = true,
      description = "Whose curves and index values count")
  private String publisher;

  @Option(
      names = "--index",
      paramLabel = "NAME:UNIT[:MARGIN]",
      required = true,
      converter = IndexReader.class,
      description =
          "Such as C5TC:day:20%%, for up to eight indexes. The unit is day, half-day, tonne or container. Default margin: 20%%")
  private List<Portfolio.Index> indexes;

  @Option(
      names = "--least-stake",
      paramLabel = "DOLLARS",
      defaultValue = "10,000",
      description = "What each end locks even with no position. Default: 10,000")
  private Dollars leastStake;

  @Option(
      names = "--cushion",
      paramLabel = "TIMES",
      defaultValue = "1.5",
      description = "Each end's stake follows this many times the margin. Default: 1.5")
  private BigDecimal cushion;

  @Option(
      names = "--first-month",
      paramLabel = "YYYY-MM",
      description = "The first that may be traded. Default: this month")
  private @Nullable YearMonth firstMonth;

  @Option(
      names = "--months",
      paramLabel = "N",
      defaultValue = "36",
      description = "How many may be traded, up to 60. Default: 36")
  private int months;

  @Option(
      names = "--day",
      paramLabel = "TIME",
      description = "For a trial: a shorter day, which shortens each of its waits. Default: 24h")
  private Duration day = Duration.ZERO;

  @Option(
      names = "--cut-off",
      paramLabel = "BLOCK",
      description = "The first month's earliest maturity. Default: three days after it")
  private long cutOff;

  @Option(names = "--first-curve", paramLabel = "BLOCK", hidden = true)
  private long curve;

  /** What the node fills in is kept, so that a repeat is the same request. */
  Portfolio terms(Order order) {
    if (cushion.compareTo(BigDecimal.ONE) < 0
        || cushion.compareTo(BigDecimal.valueOf(100)) > 0
        || cushion.scale() > 6) {
      throw Failure.usage("--cushion must be from 1 to 100, with at most six decimals.");
    } else if (months < 1) {
      throw Failure.usage("--months must be from 1 to 60.");
    }
    Session session = order.session();
    Portfolio.Builder terms =
        Portfolio.newBuilder()
            .setPublisher(publisher)
            .addAllIndexes(indexes)
            .setFirstMonth(Objects.toString(firstMonth, ""))
            .setMonths(months)
            .setFirstCutOff(cutOff)
            .setDayBlocks(session.times().blocksIn(day))
            .setCushionPpm(cushion.movePointRight(6).longValueExact())
            .setLeastStake(leastStake.cents())
            .setCurveHeight(curve);
    Supplier<Portfolio> draft = () -> session.calls().draftPortfolio(terms.build());
    if (firstMonth == null) {
      long since =
          order.choose(
              "first month",
              () -> EPOCH.until(YearMonth.parse(draft.get().getFirstMonth()), ChronoUnit.MONTHS));
      terms.setFirstMonth(EPOCH.plusMonths(since).toString());
      order.pin("--first-month", terms.getFirstMonth());
    }
    if (cutOff == 0) {
      terms.setFirstCutOff(
          order.chooseOption(
              "--cut-off", terms.getFirstMonth(), () -> draft.get().getFirstCutOff()));
    }
    if (curve == 0) {
      terms.setCurveHeight(
          order.chooseOption("--first-curve", publisher, () -> draft.get().getCurveHeight()));
    }
    return draft.get();
  }
}
