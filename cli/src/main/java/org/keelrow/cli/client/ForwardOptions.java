package org.keelrow.cli.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.sheet.Lots;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.CutOffQuery;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Terms;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Size;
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
      description =
          "It settles on the average of this month's weekdays. Q1-30 or Cal-30 is one contract for all its months")
  private Period period;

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
      description = "A month. A lot is one day, 1,000 tonnes or one container; days can be halved")
  private Size size;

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
      description = "Yours: the most that you can lose, in all the months together")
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

  Terms terms(Session session) {
    long height = cutOff != 0 ? cutOff : askForCutOff(session);
    return terms(session.times(), height);
  }

  /** A strip's later cut-offs follow from its first, so a repeat is the same request. */
  Terms terms(Order order) {
    Session session = order.session();
    long height =
        cutOff != 0
            ? cutOff
            : order.chooseOption("--cut-off", period + " " + life, () -> askForCutOff(session));
    return terms(session.times(), height);
  }

  private long askForCutOff(Session session) {
    var query = CutOffQuery.newBuilder().setMonth(period.toString());
    if (life != null) {
      query.setInMs(life.toMillis());
    }
    return session.calls().getCutOff(query.build()).getHeight();
  }

  private Terms terms(Times times, long height) {
    long mine = own.cents();
    long others = (theirs == null ? own : theirs).cents();
    boolean buying = side == Side.BUY;
    Lots lots = size.of(unit);
    var forward =
        Forward.newBuilder()
            .setBuyer(buying ? End.FIRST : End.SECOND)
            .setIndex(index)
            .setPublisher(publisher)
            .setMonth(period.toString())
            .setCutOff(height)
            .setLongStop(longStop.isZero() ? 0 : height + blocks(longStop, times))
            .setCorrectionBlocks(blocks(correction, times))
            .setLots(lots.count())
            .setUnit(lots.unit())
            .setPrice(price.perLot(lots.unit()))
            .setBuyerCollateral(buying ? mine : others)
            .setSellerCollateral(buying ? others : mine);
    return Terms.newBuilder().setForward(forward).build();
  }

  private static long blocks(Duration span, Times times) {
    return Math.ceilDiv(span.toMillis(), times.blockMs());
  }
}
