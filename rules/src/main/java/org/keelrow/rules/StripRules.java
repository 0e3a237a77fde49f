package org.keelrow.rules;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Gains;
import org.keelrow.protocol.rules.Leg;

/**
 * A quarter or a calendar year of a freight forward. It is one contract, so one signature opens all
 * its months or none. Each month settles on its own fixings, as a {@code forward.2} would.
 */
public final class StripRules implements ContractRules {
  public static final String NAME = "strip.1";

  private final ForwardRules forward;
  private final Function<Blob, StripTerms> parser;

  StripRules(ForwardRules forward) {
    this(forward, StripTerms::of);
  }

  private StripRules(ForwardRules forward, Function<Blob, StripTerms> parser) {
    this.forward = forward;
    this.parser = parser;
  }

  /** Whether {@link StripTerms} and {@link StripState} can read a contract under these rules. */
  public static boolean isStripOrForward(String rules) {
    return ForwardRules.isForward(rules) || rules.equals(NAME);
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public ContractRules forOneContract() {
    return new StripRules(forward, new ParsedOnce<>(parser));
  }

  @Override
  public Blob start(Blob params) {
    return terms(params).opening().toBlob();
  }

  /** Each month has realised all that it could, and is marked at twice the price. */
  @Override
  public int longestState(Blob params) {
    StripTerms terms = terms(params);
    ForwardTerms first = terms.first();
    long most = Math.max(first.buyerCollateral(), first.sellerCollateral()) / terms.length();
    int month = new StripState.Month(first.lots(), most, 2 * first.price()).encode().length;
    StripState opening = terms.opening();
    return opening.encode().length
        + terms.length() * (month - opening.months().getFirst().encode().length);
  }

  @Override
  public Blob apply(Blob params, Blob state, Side by, Blob operation) {
    return StripState.of(state).after(terms(params), StripOperation.of(operation)).toBlob();
  }

  @Override
  public String describe(Blob params, Blob operation) {
    StripOperation asked = StripOperation.of(operation);
    return asked.operation().describe(terms(params).first().unit())
        + (asked.month() == null ? "" : " in " + asked.month());
  }

  @Override
  public Amounts stakes(Blob params, Blob state) {
    return StripState.of(state).whole().stakes(terms(params).first());
  }

  @Override
  public Amounts collateral(Blob params, Blob state) {
    return StripState.of(state).whole().collateral(terms(params).first());
  }

  @Override
  public long value(Blob params, Blob state) {
    return StripState.of(state).gainAt(terms(params), StripState.Holding::mark);
  }

  @Override
  public long maturity(Blob params) {
    return terms(params).lastCutOff();
  }

  @Override
  public long maturity(Blob params, Fixings fixings, long height) {
    StripTerms terms = terms(params);
    return height < terms.lastCutOff()
        ? terms.lastCutOff()
        : terms.months().stream()
            .mapToLong(month -> month.maturity(fixings, height))
            .max()
            .orElseThrow();
  }

  @Override
  public long latestMaturity(Blob params) {
    return last(params).longStop();
  }

  @Override
  public List<Long> partMaturities(Blob params) {
    StripTerms terms = terms(params);
    List<Long> cutOffs = new ArrayList<>(terms.laterCutOffs());
    cutOffs.addFirst(terms.first().cutOff());
    return cutOffs;
  }

  @Override
  public @Nullable Part part(Blob params, Blob state, int n) {
    return StripState.of(state).months().get(n).lots() == 0
        ? null
        : new Part(forward, terms(params).month(n).toBlob());
  }

  /** A month keeps its lots until it is freed, and an unwind or a top-up would act on them. */
  @Override
  public String reopened(Blob params, Blob state, Blob next, Fixings fixings, long height) {
    StripTerms terms = terms(params);
    List<StripState.Holding> before = StripState.of(state).holdings(terms);
    List<StripState.Holding> after = StripState.of(next).holdings(terms);
    for (int n = 0; n < terms.length(); n++) {
      ForwardTerms month = before.get(n).terms();
      if (before.get(n).lots() > 0 && height >= month.maturity(fixings, height)) {
        long price = price(month, fixings);
        if (before.get(n).buyerGainAt(price) != after.get(n).buyerGainAt(price)) {
          return "this would change what %s pays, which has matured; ask again once the nodes have freed that month"
              .formatted(month.dates().month());
        }
      }
    }
    return "";
  }

  @Override
  public String doubt(Blob params, Fixings fixings) {
    ForwardTerms first = terms(params).first();
    return fixings.height() >= first.cutOff()
        ? "its first month is over"
        : forward.doubt(first.toBlob(), fixings);
  }

  @Override
  public boolean mayOpenUnseen(Blob params, Fixings fixings, long leaseBlocks) {
    return doubt(params, fixings).isEmpty()
        && OpenDoubts.of(terms(params), fixings).isEmpty()
        && terms(params).months().stream().allMatch(month -> month.isPriced(fixings))
        && forward.mayOpenUnseen(terms(params).first().toBlob(), fixings, leaseBlocks);
  }

  @Override
  public long outcome(Blob params, Blob state, Fixings fixings) {
    return StripState.of(state).gainAt(terms(params), month -> price(month.terms(), fixings));
  }

  /** Of the months that have lots, the first to mature is unwound, unless it is the only one. */
  @Override
  public @Nullable Due due(Blob params, Blob state, Fixings fixings, long height) {
    List<StripState.Holding> open =
        StripState.of(state).holdings(terms(params)).stream()
            .filter(month -> month.lots() > 0)
            .toList();
    if (open.size() < 2) {
      return null;
    }
    StripState.Holding next =
        Collections.min(
            open, Comparator.comparingLong(month -> month.terms().maturity(fixings, height)));
    ForwardTerms month = next.terms();
    long maturity = month.maturity(fixings, height);
    if (height < maturity) {
      return new Due(maturity, Blob.EMPTY);
    }
    long lots = next.lots();
    long price = price(month, fixings);
    if (price > In.MAX_CENTS / lots) {
      // No unwind can name such a price, so the month waits for the last.
      return null;
    }
    var unwind = new ForwardOperation.Unwind(lots, price);
    return new Due(maturity, new StripOperation(unwind, month.dates().month()).toBlob());
  }

  @Override
  public boolean changesOnlyCollateral(Blob operation) {
    return StripOperation.of(operation).operation() instanceof ForwardOperation.Collateral;
  }

  @Override
  public boolean marksMaySetPayout() {
    return forward.marksMaySetPayout();
  }

  @Override
  public Manner manner(Blob operation) {
    return forward.manner(StripOperation.of(operation).operation().toBlob());
  }

  @Override
  public boolean isAcceptable(
      Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    return ForwardRules.isAcceptable(terms(params), StripOperation.of(operation), fixings, bandPpm);
  }

  @Override
  public boolean isFair(Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    return ForwardRules.isFair(
        terms(params), StripState.of(state), StripOperation.of(operation), fixings, bandPpm);
  }

  @Override
  public boolean isFairGain(Blob params, Blob state, long gain, Fixings fixings, long bandPpm) {
    return new Market(terms(params), fixings, bandPpm).hasGain(StripState.of(state), gain);
  }

  @Override
  public List<Integer> publishers(Blob params) {
    return List.of(terms(params).first().publisher());
  }

  @Override
  public long publishedValue(Blob params, Blob state, Fixings fixings) {
    return ForwardRules.publishedValue(terms(params), StripState.of(state), fixings);
  }

  @Override
  public Gains possibleGains(Blob params, Blob state, @Nullable Blob next, Fixings fixings) {
    return Band.possibleGains(
        terms(params), StripState.of(state), next == null ? null : StripState.of(next), fixings);
  }

  @Override
  public List<Leg> legs(Blob params, Blob state) {
    return PublishedPrice.legs(terms(params), StripState.of(state));
  }

  @Override
  public long timelyValue(Blob params, Blob state, Fixings fixings) {
    return ForwardRules.timelyValue(terms(params), StripState.of(state), fixings);
  }

  private static long price(ForwardTerms month, Fixings fixings) {
    return month.settlementPrice(fixings).orElse(month.price());
  }

  private ForwardTerms last(Blob params) {
    StripTerms terms = terms(params);
    return terms.month(terms.length() - 1);
  }

  private StripTerms terms(Blob params) {
    StripTerms terms = parser.apply(params);
    Malformed.unless(terms.isStrip(), "the terms are a single forward's");
    return terms;
  }
}
