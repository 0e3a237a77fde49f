package org.keelrow.cli.client;

import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Maturity;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Terms;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Times;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A freight forward, as a desk says it: "buy 30 FROM at 15000". */
final class ForwardOptions {
  enum Side {
    BUY,
    SELL
  }

  @Parameters(index = "0", paramLabel = "buy|sell", description = "Your side")
  private Side side;

  @Option(names = "--with", paramLabel = "PARTY", required = true, description = "The other end")
  private String peer;

  @Option(names = "--index", paramLabel = "NAME", required = true, description = "The index")
  private String index;

  @Option(
      names = "--month",
      paramLabel = "YYYY-MM",
      required = true,
      description = "It settles on the average of this month's weekdays")
  private YearMonth month;

  @Option(
      names = "--publisher",
      paramLabel = "PARTY",
      required = true,
      description = "Whose index values count")
  private String publisher;

  @Option(
      names = "--lots",
      paramLabel = "N",
      required = true,
      description = "A lot is one day, 1,000 tonnes or one container")
  private long lots;

  @Option(
      names = "--unit",
      paramLabel = "UNIT",
      required = true,
      description = "day, tonne or container")
  private Forward.Unit unit;

  @Option(
      names = "--price",
      paramLabel = "DOLLARS",
      required = true,
      description = "For one day, tonne or container")
  private Dollars price;

  @Option(
      names = "--collateral",
      paramLabel = "DOLLARS",
      required = true,
      description = "Yours: the most that you can lose")
  private Dollars own;

  @Option(
      names = "--their-collateral",
      paramLabel = "DOLLARS",
      description = "Default: the same as yours")
  private @Nullable Dollars theirs;

  @Option(
      names = "--matures-in",
      paramLabel = "TIME",
      description = "Such as 90s or 45d. Default: three days after the month")
  private @Nullable Duration life;

  @Option(
      names = "--cut-off",
      paramLabel = "BLOCK",
      description = "The earliest maturity as a height; it overrides --matures-in")
  private long cutOff;

  @Option(
      names = "--long-stop",
      paramLabel = "TIME",
      description = "How long after the cut-off it may wait for late values. Default: three terms")
  private Duration longStop = Duration.ZERO;

  @Option(
      names = "--correction",
      paramLabel = "TIME",
      description = "How long a value must stand before it counts. Default: a twelfth of a term")
  private Duration correction = Duration.ZERO;

  String peer() {
    return peer;
  }

  boolean hasCutOff() {
    return cutOff != 0;
  }

  Terms terms(Times times) {
    long others = (theirs == null ? own : theirs).cents();
    boolean buying = side == Side.BUY;
    long cutOffHeight = hasCutOff() ? cutOff : times.heightAt(maturity(times.now()));
    var forward =
        Forward.newBuilder()
            .setBuyer(buying ? End.FIRST : End.SECOND)
            .setIndex(index)
            .setPublisher(publisher)
            .setMonth(month.toString())
            .setCutOff(cutOffHeight)
            .setLongStop(longStop.isZero() ? 0 : cutOffHeight + blocks(longStop, times))
            .setCorrectionBlocks(blocks(correction, times))
            .setLots(lots)
            .setUnit(unit)
            .setPrice(price.perLot(unit))
            .setBuyerCollateral(buying ? own.cents() : others)
            .setSellerCollateral(buying ? others : own.cents());
    return Terms.newBuilder().setForward(forward).build();
  }

  private static long blocks(Duration span, Times times) {
    return Math.ceilDiv(span.toMillis(), times.blockMs());
  }

  private Instant maturity(Instant now) {
    if (life != null) {
      return now.plus(life);
    }
    Instant usual = Maturity.usualFor(month);
    if (usual.isBefore(now)) {
      throw Failure.usage(month + " is over. Choose a later month, or give --matures-in.");
    }
    return usual;
  }
}
