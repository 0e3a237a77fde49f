package org.keelrow.rules;

import java.nio.charset.StandardCharsets;
import java.time.Year;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Refusal;

/**
 * The parameters of a portfolio. Indexes and months are counted from 0.
 *
 * @param publisher the account whose curves and index values count
 * @param months how many may be traded, from the first
 * @param firstCutOff the first month's. Each later one follows by that month's days.
 * @param day the blocks in a day, from which every wait derives
 * @param cushionPpm an end's target, as a multiple of the margin
 * @param leastStake the lowest target, in cents
 * @param since the height of a curve that counts when it opens
 * @param version of its rules, 1 or 2
 */
public record PortfolioTerms(
    int publisher,
    List<Index> indexes,
    YearMonth firstMonth,
    int months,
    long firstCutOff,
    long day,
    long cushionPpm,
    long leastStake,
    long since,
    int version)
    implements Writable {
  public static final int MOST_INDEXES = 8;
  public static final int MOST_MONTHS = 60;
  public static final int USUAL_MONTHS = 36;
  public static final long USUAL_MARGIN_PPM = 200_000;
  public static final long USUAL_CUSHION_PPM = 1_500_000;

  /** So that a height takes five bytes of a state. */
  static final long LAST_HEIGHT = (1L << 35) - 1;

  static final long MILLION = 1_000_000;

  private static final LotUnit[] UNITS = LotUnit.values();

  /** An index, with the share of a position's worth that is its margin. */
  public record Index(String name, LotUnit unit, long marginPpm) implements Writable {
    public Index {
      Refusal.INVALID.unless(
          !IndexNames.key(name).isEmpty()
              && (name + Curves.FORWARD).getBytes(StandardCharsets.UTF_8).length
                  <= ForwardTerms.MAX_INDEX_BYTES,
          "the name of an index with curves is 1 to 30 bytes");
      Refusal.INVALID.unless(
          marginPpm > 0 && marginPpm <= MILLION, "a margin rate is above 0% and at most 100%");
    }

    @Override
    public void write(Out out) {
      out.text(name).choice(unit).count(marginPpm);
    }
  }

  public PortfolioTerms {
    indexes = List.copyOf(indexes);
    Refusal.INVALID.unless(publisher >= 0, "the publisher is not an account");
    Refusal.INVALID.unless(
        !indexes.isEmpty() && indexes.size() <= MOST_INDEXES, "a portfolio has 1 to 8 indexes");
    Refusal.INVALID.unless(
        indexes.stream().map(index -> IndexNames.key(index.name)).distinct().count()
            == indexes.size(),
        "an index is named twice");
    Refusal.INVALID.unless(months > 0 && months <= MOST_MONTHS, "a portfolio has 1 to 60 months");
    Refusal.INVALID.unless(
        firstMonth.getYear() >= 1970 && firstMonth.getYear() < 9990, "a month is out of range");
    Refusal.INVALID.unless(day >= 3 && day <= 8_640_000, "a day is 3 to 8,640,000 blocks");
    Refusal.INVALID.unless(
        firstCutOff > 0 && firstCutOff <= LAST_HEIGHT / 2, "the cut-off is not a height");
    Refusal.INVALID.unless(
        since > 0 && since <= LAST_HEIGHT / 2, "its first curve is not a height");
    Refusal.INVALID.unless(
        cushionPpm >= MILLION && cushionPpm <= 100 * MILLION, "the cushion is from 1 to 100");
    Refusal.INVALID.unless(leastStake > 0, "the least stake must be above 0");
    Limits.checkStakes(leastStake, leastStake);
    Refusal.INVALID.unless(version == 1 || version == 2, "the portfolio has no such version");
  }

  public static PortfolioTerms of(Blob params) {
    return In.decode(
        params.bytes(),
        in ->
            new PortfolioTerms(
                in.id(),
                in.list(
                    MOST_INDEXES,
                    i ->
                        new Index(
                            i.text(ForwardTerms.MAX_INDEX_BYTES), i.choice(UNITS), i.count())),
                YearMonth.of((int) in.upTo(Year.MAX_VALUE), 1 + (int) in.upTo(11)),
                in.id(),
                in.count(),
                in.count(),
                in.count(),
                in.cents(),
                in.count(),
                in.skips(2) ? 2 : 1));
  }

  /** The same under another version of the rules. */
  public PortfolioTerms under(int other) {
    return new PortfolioTerms(
        publisher,
        indexes,
        firstMonth,
        months,
        firstCutOff,
        day,
        cushionPpm,
        leastStake,
        since,
        other);
  }

  public PortfolioRules rules() {
    return version == 1 ? StandardRules.PORTFOLIO : StandardRules.PORTFOLIO_2;
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  /** The state in which it opens. */
  public PortfolioState opening() {
    return new PortfolioState(Lots.NONE, 0, new Amounts(leastStake, leastStake), since, 0, null);
  }

  /** Four hours, for which a curve or an index value must stand before it counts. */
  public long correction() {
    return Math.max(2, day / 6);
  }

  /** Sixteen hours, in which a call can be met. */
  public long grace() {
    return Math.ceilDiv(2 * day, 3);
  }

  /** Thirty days, after which a state is called whatever its margin. */
  public long life() {
    return 30 * day;
  }

  /** Eight days, for which a close-out waits for an index's curve, since that may be weekly. */
  long patience() {
    return 8 * day;
  }

  public long cutOff(int month) {
    return firstCutOff
        + day
            * ChronoUnit.DAYS.between(
                firstMonth.atEndOfMonth(), firstMonth.plusMonths(month).atEndOfMonth());
  }

  /** The last month's long-stop, by which it matures whatever is posted. */
  public long longStop() {
    return longStop(months - 1);
  }

  private long longStop(int month) {
    return cutOff(month) + 6 * day;
  }

  /** One lot of a month as a {@code forward.2}, which says when and at what it matures. */
  public ForwardTerms month(int index, int month) {
    return month(index, month, 0);
  }

  /**
   * @param price what stands in while nothing is published
   */
  ForwardTerms month(int index, int month, long price) {
    return new ForwardTerms(
        Side.FIRST,
        indexes.get(index).name,
        publisher,
        PricingDates.weekdaysOf(firstMonth.plusMonths(month)),
        cutOff(month),
        1,
        indexes.get(index).unit,
        price,
        1,
        leastStake,
        leastStake,
        new Waits(correction(), longStop(month)));
  }

  /** Such as {@code C5TC 2030-01}. */
  public String nameOf(Lots.Slot slot) {
    return indexes.get(slot.index()).name + " " + firstMonth.plusMonths(slot.month());
  }

  boolean has(Lots.Slot slot) {
    return slot.index() < indexes.size() && slot.month() < months;
  }

  @Override
  public void write(Out out) {
    out.count(publisher).list(indexes);
    out.count(firstMonth.getYear()).count(firstMonth.getMonthValue() - 1L).count(months);
    out.count(firstCutOff).count(day).count(cushionPpm).count(leastStake).count(since);
    if (version > 1) {
      out.u8(version);
    }
  }
}
