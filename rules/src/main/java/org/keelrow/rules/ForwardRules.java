package org.keelrow.rules;

import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.IndexNames;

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
  private static final BigInteger MILLION = BigInteger.valueOf(1_000_000);

  private final String name;

  ForwardRules(String name) {
    this.name = name;
  }

  public static boolean isForward(String rules) {
    return rules.equals(NAME_2) || rules.equals(NAME);
  }

  @Override
  public String name() {
    return name;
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
  public Amounts stakes(Blob params, Blob state) {
    return ForwardState.of(state).stakes(terms(params));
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
    ForwardTerms terms = terms(params);
    Waits waits = terms.waits();
    if (waits == null || height < terms.cutOff()) {
      return terms.cutOff();
    }
    // Nothing that is posted from now on counts any sooner.
    return Math.min(terms.settlement(fixings).maturity(), height + waits.correction());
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

  /** A publisher that has posted nothing yet gives nothing to go by. */
  @Override
  public String doubt(Blob params, Fixings fixings) {
    ForwardTerms terms = terms(params);
    List<Fixings.Series> posted = fixings.series(terms.publisher());
    if (terms.waits() == null || posted.isEmpty()) {
      return "";
    }
    String key = IndexNames.key(terms.index());
    List<String> units =
        posted.stream()
            .filter(series -> IndexNames.key(series.index()).equals(key))
            .map(Fixings.Series::unit)
            .toList();
    if (units.isEmpty()) {
      return "the publisher does not post %s; it posts %s"
          .formatted(
              terms.index(), some(posted.stream().map(Fixings.Series::index).distinct().toList()));
    }
    return units.contains(terms.unit().word())
        ? ""
        : "the publisher posts %s by the %s, not by the %s"
            .formatted(terms.index(), units.getFirst(), terms.unit().word());
  }

  /** Short waits would leave out late values, and long ones would hold the collateral. */
  @Override
  public boolean mayOpenUnseen(Blob params, Fixings fixings, long leaseBlocks) {
    ForwardTerms terms = terms(params);
    return Waits.usual(terms.cutOff(), leaseBlocks).equals(terms.waits())
        && doubt(params, fixings).isEmpty();
  }

  @Override
  public long outcome(Blob params, Blob state, Fixings fixings) {
    ForwardTerms terms = terms(params);
    ForwardState now = ForwardState.of(state);
    return now.gainAt(terms, terms.settlementPrice(fixings).orElse(terms.unpriced(now)));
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
    ForwardTerms terms = terms(params);
    return ForwardOperation.of(operation) instanceof ForwardOperation.Mark(long price)
        && !marksCouldPay(terms, fixings)
        && Band.around(terms.newestFixing(fixings).orElse(terms.price()), bandPpm).has(price);
  }

  @Override
  public boolean isFair(Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    ForwardTerms terms = terms(params);
    ForwardState now = ForwardState.of(state);
    Bands band = Bands.around(terms, fixings, bandPpm);
    ForwardOperation asked = ForwardOperation.of(operation);
    return switch (asked) {
      case ForwardOperation.Mark _ -> isAcceptable(params, state, operation, fixings, bandPpm);
      case ForwardOperation.Unwind unwind -> band.has(unwind.price());
      // Collateral caps a loss, so a change of it can move as much money as a price does.
      case ForwardOperation.Collateral(long buyer, long seller) ->
          buyer >= now.buyerCollateral()
              && seller >= now.sellerCollateral()
              && band.allows(terms, now, now.after(terms, asked).gainAt(terms, band.newest.middle));
    };
  }

  @Override
  public boolean isFairGain(Blob params, Blob state, long gain, Fixings fixings, long bandPpm) {
    ForwardTerms terms = terms(params);
    return Bands.around(terms, fixings, bandPpm).allows(terms, ForwardState.of(state), gain);
  }

  @Override
  public List<Integer> publishers(Blob params) {
    return List.of(terms(params).publisher());
  }

  @Override
  public long publishedValue(Blob params, Blob state, Fixings fixings) {
    ForwardTerms terms = terms(params);
    return ForwardState.of(state).gainAt(terms, new Pricing(terms, fixings).expectedByNewest());
  }

  private ForwardTerms terms(Blob params) {
    ForwardTerms terms = ForwardTerms.of(params);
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

  /**
   * The prices at which money may move unseen. The newest value may be a slip, and the latest that
   * counts may be stale, so they must be near the settlement price that each implies.
   */
  private record Bands(Band newest, Band counted) {
    static Bands around(ForwardTerms terms, Fixings fixings, long ppm) {
      // Never around the last mark, which could be walked anywhere.
      Pricing pricing = new Pricing(terms, fixings);
      return new Bands(
          Band.around(pricing.expectedByNewest(), ppm), Band.around(pricing.expected(), ppm));
    }

    boolean has(long price) {
      return newest.has(price) && counted.has(price);
    }

    boolean allows(ForwardTerms terms, ForwardState state, long gain) {
      return newest.allows(terms, state, gain) && counted.allows(terms, state, gain);
    }
  }

  /** The prices near a value. */
  private record Band(long middle, long reach) {
    static Band around(long middle, long ppm) {
      BigInteger reach =
          BigInteger.valueOf(middle).abs().multiply(BigInteger.valueOf(ppm)).divide(MILLION);
      return new Band(middle, reach.min(BigInteger.valueOf(In.MAX_CENTS)).longValueExact());
    }

    boolean has(long price) {
      return Math.abs(price - middle) <= reach;
    }

    /** Whether the gain lies between those at the two edges of the band. */
    boolean allows(ForwardTerms terms, ForwardState state, long gain) {
      long one = state.gainAt(terms, Math.max(0, middle - reach));
      long other = state.gainAt(terms, middle + reach);
      return gain >= Math.min(one, other) && gain <= Math.max(one, other);
    }
  }
}
