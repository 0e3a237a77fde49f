package org.keelrow.rules;

import java.time.LocalDate;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Gains;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.protocol.rules.Leg;

/**
 * A fully collateralised freight forward, settled in cash on the average of an index. Its two
 * versions differ in which values count ({@link Pricing}), and in the price if none does.
 */
public final class ForwardRules implements ContractRules {
  /** The first version, in which the last mark sets the payout if no value is posted. */
  public static final String NAME = "forward.1";

  /** The version for new contracts. */
  public static final String NAME_2 = "forward.2";

  private static final int NAMES_SHOWN = 5;

  private final String name;
  private final Function<Blob, ForwardTerms> parser;

  ForwardRules(String name) {
    this(name, ForwardTerms::of);
  }

  private ForwardRules(String name, Function<Blob, ForwardTerms> parser) {
    this.name = name;
    this.parser = parser;
  }

  public static boolean isForward(String rules) {
    return rules.equals(NAME_2) || rules.equals(NAME);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public ContractRules forOneContract() {
    return new ForwardRules(name, new ParsedOnce<>(parser));
  }

  @Override
  public Blob start(Blob params) {
    return terms(params).opening().toBlob();
  }

  @Override
  public Blob apply(Blob params, Blob state, Side by, Blob operation) {
    return ForwardState.of(state).after(terms(params), ForwardOperation.of(operation)).toBlob();
  }

  @Override
  public String describe(Blob params, Blob operation) {
    return ForwardOperation.of(operation).describe(terms(params).unit());
  }

  @Override
  public Amounts stakes(Blob params, Blob state) {
    return ForwardState.of(state).stakes(terms(params));
  }

  @Override
  public Amounts collateral(Blob params, Blob state) {
    return ForwardState.of(state).collateral(terms(params));
  }

  @Override
  public long value(Blob params, Blob state) {
    ForwardState now = ForwardState.of(state);
    return now.gainAt(terms(params), now.mark());
  }

  @Override
  public long maturity(Blob params) {
    return terms(params).cutOff();
  }

  @Override
  public long maturity(Blob params, Fixings fixings, long height) {
    return terms(params).maturity(fixings, height);
  }

  @Override
  public long latestMaturity(Blob params) {
    return terms(params).longStop();
  }

  @Override
  public String awaited(Blob params, Fixings fixings) {
    ForwardTerms terms = terms(params);
    List<Integer> missing = terms.settlement(fixings).missing();
    return missing.isEmpty()
        ? "the publisher may still correct its last values of " + terms.index()
        : "%s has no value by the %s for %s"
            .formatted(
                terms.index(),
                terms.unit().word(),
                some(missing.stream().map(date -> LocalDate.ofEpochDay(date).toString()).toList()));
  }

  /** A publisher that has posted nothing yet gives little to go by. */
  @Override
  public String doubt(Blob params, Fixings fixings) {
    ForwardTerms terms = terms(params);
    List<Fixings.Series> posted = fixings.series(terms.publisher());
    if (terms.waits() == null) {
      return "";
    }
    String key = IndexNames.key(terms.index());
    List<String> units =
        posted.stream()
            .filter(series -> IndexNames.key(series.index()).equals(key))
            .map(Fixings.Series::unit)
            .toList();
    if (units.isEmpty()) {
      String plain = IndexNames.key(Labels.key(terms.index()));
      if (posted.stream().anyMatch(one -> IndexNames.key(Labels.key(one.index())).equals(plain))) {
        return "the publisher writes the accents of %s another way; copy the name from its fixings"
            .formatted(terms.index());
      }
      if (posted.isEmpty()) {
        return plain.equals(key)
            ? ""
            : "an accent in %s follows its letter; write the two as one character, which is how it will be posted"
                .formatted(terms.index());
      }
      return "the publisher does not post %s; it posts %s"
          .formatted(
              terms.index(), some(posted.stream().map(Fixings.Series::index).distinct().toList()));
    }
    return units.contains(terms.unit().word())
        ? ""
        : "the publisher posts %s by the %s, not by the %s"
            .formatted(terms.index(), units.getFirst(), terms.unit().word());
  }

  /**
   * Short waits would leave out late values, and long ones would hold the collateral. A coarse
   * step, chosen dates or a month that is over would let the asker pick the settlement price. With
   * no value or curve posted, there is nothing to weigh its price against.
   */
  @Override
  public boolean mayOpenUnseen(Blob params, Fixings fixings, long leaseBlocks) {
    ForwardTerms terms = terms(params);
    return Waits.usual(terms.cutOff(), leaseBlocks).equals(terms.waits())
        && terms.isPriced(fixings)
        && terms.step() == 1
        && terms.dates().equals(PricingDates.weekdaysOf(terms.dates().month()))
        && OpenDoubts.of(alone(params), fixings).isEmpty();
  }

  @Override
  public long outcome(Blob params, Blob state, Fixings fixings) {
    ForwardTerms terms = terms(params);
    ForwardState now = ForwardState.of(state);
    return now.gainAt(terms, terms.settlementPrice(fixings).orElse(terms.unpriced(now)));
  }

  @Override
  public boolean changesOnlyCollateral(Blob operation) {
    return ForwardOperation.of(operation) instanceof ForwardOperation.Collateral;
  }

  @Override
  public boolean marksMaySetPayout() {
    return name.equals(NAME);
  }

  @Override
  public Manner manner(Blob operation) {
    return ForwardOperation.of(operation) instanceof ForwardOperation.Mark
        ? Manner.MARK
        : Manner.NEGOTIATED;
  }

  @Override
  public boolean isAcceptable(
      Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    var asked = new StripOperation(ForwardOperation.of(operation), null);
    return isAcceptable(alone(params), asked, fixings, bandPpm);
  }

  static boolean isAcceptable(
      StripTerms terms, StripOperation asked, Fixings fixings, long bandPpm) {
    return asked.operation() instanceof ForwardOperation.Mark(long price)
        && !marksCouldPay(terms.first(), fixings)
        && new Market(terms, fixings, bandPpm).hasMark(price, asked.month());
  }

  @Override
  public boolean isFair(Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    var asked = new StripOperation(ForwardOperation.of(operation), null);
    return isFair(alone(params), StripState.of(state), asked, fixings, bandPpm);
  }

  static boolean isFair(
      StripTerms terms, StripState now, StripOperation asked, Fixings fixings, long bandPpm) {
    Market market = new Market(terms, fixings, bandPpm);
    return switch (asked.operation()) {
      case ForwardOperation.Mark _ -> isAcceptable(terms, asked, fixings, bandPpm);
      case ForwardOperation.Unwind _ -> market.has(now, asked);
      case ForwardOperation.Collateral(long buyer, long seller) ->
          buyer >= now.buyerCollateral()
              && seller >= now.sellerCollateral()
              && market.has(now, asked);
    };
  }

  @Override
  public boolean isFairGain(Blob params, Blob state, long gain, Fixings fixings, long bandPpm) {
    return new Market(alone(params), fixings, bandPpm).hasGain(StripState.of(state), gain);
  }

  @Override
  public List<Integer> publishers(Blob params) {
    return List.of(terms(params).publisher());
  }

  @Override
  public long publishedValue(Blob params, Blob state, Fixings fixings) {
    return publishedValue(alone(params), StripState.of(state), fixings);
  }

  static long publishedValue(StripTerms terms, StripState state, Fixings fixings) {
    return state.gainAt(terms, month -> Band.NEWEST.of(month, fixings));
  }

  @Override
  public Gains possibleGains(Blob params, Blob state, @Nullable Blob next, Fixings fixings) {
    return Band.possibleGains(
        alone(params), StripState.of(state), next == null ? null : StripState.of(next), fixings);
  }

  @Override
  public List<Leg> legs(Blob params, Blob state) {
    return PublishedPrice.legs(alone(params), StripState.of(state));
  }

  @Override
  public long timelyValue(Blob params, Blob state, Fixings fixings) {
    return timelyValue(alone(params), StripState.of(state), fixings);
  }

  static long timelyValue(StripTerms terms, StripState state, Fixings fixings) {
    return state.gainAt(terms, month -> Band.TIMELY.of(month, fixings));
  }

  /** As a strip of one month, for the logic that the two share. */
  private StripTerms alone(Blob params) {
    return new StripTerms(terms(params), List.of());
  }

  private ForwardTerms terms(Blob params) {
    ForwardTerms terms = parser.apply(params);
    Malformed.unless(
        terms.rules().equals(name), "the terms are for another version of the forward");
    return terms;
  }

  /** A posted value is never taken back, so once there is one no mark can set the payout. */
  private static boolean marksCouldPay(ForwardTerms terms, Fixings fixings) {
    return terms.waits() == null && terms.settlementPrice(fixings).isEmpty();
  }

  private static String some(List<String> all) {
    int more = all.size() - NAMES_SHOWN;
    return more > 0
        ? String.join(", ", all.subList(0, NAMES_SHOWN)) + " and " + more + " more"
        : String.join(", ", all);
  }
}
