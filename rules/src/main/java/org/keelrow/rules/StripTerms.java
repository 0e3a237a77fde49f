package org.keelrow.rules;

import static java.util.Objects.requireNonNull;

import java.time.YearMonth;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/**
 * The parameters of a quarter or a calendar year, which is one contract for all its months. With no
 * later months they are a single forward's, in the same bytes.
 *
 * @param first the first month, with the lots of each month and the collateral of them all
 * @param laterCutOffs those of the months that follow it
 */
public record StripTerms(ForwardTerms first, List<Long> laterCutOffs) implements Writable {
  static final int MOST_MONTHS = 12;

  public StripTerms {
    laterCutOffs = List.copyOf(laterCutOffs);
    int months = laterCutOffs.size() + 1;
    if (months > 1) {
      YearMonth start = first.dates().month();
      Refusal.INVALID.unless(
          (months == 3 || months == MOST_MONTHS) && (start.getMonthValue() - 1) % months == 0,
          "a strip is a calendar quarter or year");
      Refusal.INVALID.unless(
          first.dates().equals(PricingDates.weekdaysOf(start)) && first.waits() != null,
          "a strip's months settle on their weekdays, and wait for late values");
      Refusal.INVALID.unless(
          first.lots() * months <= ForwardTerms.MAX_LOTS, "a strip has at most 1,000,000 lots");
      Limits.checkPrice(first.price(), first.lots() * months);
      long before = first.cutOff();
      for (long cutOff : laterCutOffs) {
        Refusal.INVALID.unless(
            cutOff > before && cutOff <= Waits.MOST - (first.longStop() - first.cutOff()),
            "each month's cut-off must be a height after the one before");
        before = cutOff;
      }
    }
  }

  public static StripTerms of(Blob params) {
    return In.decode(
        params.bytes(),
        in -> new StripTerms(ForwardTerms.read(in), in.isDone() ? List.of() : laterCutOffs(in)));
  }

  private static List<Long> laterCutOffs(In in) {
    List<Long> later = in.list(MOST_MONTHS - 1, In::count);
    Refusal.INVALID.unless(!later.isEmpty(), "a strip has more than one month");
    return later;
  }

  public Blob toBlob() {
    return new Blob(encode());
  }

  public int length() {
    return laterCutOffs.size() + 1;
  }

  public boolean isStrip() {
    return !laterCutOffs.isEmpty();
  }

  /** The name of the rules that these terms are for. */
  public String rules() {
    return isStrip() ? StripRules.NAME : first.rules();
  }

  public long lastCutOff() {
    return isStrip() ? laterCutOffs.getLast() : first.cutOff();
  }

  /** The terms that price a month, counted from 0. Its collateral is in the {@link StripState}. */
  public ForwardTerms month(int n) {
    if (n == 0) {
      return first;
    }
    long cutOff = laterCutOffs.get(n - 1);
    Waits waits = requireNonNull(first.waits());
    return first.on(
        PricingDates.weekdaysOf(first.dates().month().plusMonths(n)),
        cutOff,
        new Waits(waits.correction(), cutOff + (waits.longStop() - first.cutOff())));
  }

  public List<ForwardTerms> months() {
    return IntStream.range(0, length()).mapToObj(this::month).toList();
  }

  /** The state in which it opens. */
  public StripState opening() {
    var month = new StripState.Month(first.lots(), 0, first.price());
    return new StripState(
        first.buyerCollateral(), first.sellerCollateral(), Collections.nCopies(length(), month));
  }

  @Override
  public void write(Out out) {
    out.put(first);
    if (isStrip()) {
      out.counts(laterCutOffs);
    }
  }
}
