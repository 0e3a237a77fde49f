package org.keelrow.rules;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.Margin;
import org.keelrow.protocol.rules.MarginRules;
import org.keelrow.protocol.rules.Refusal;

/**
 * Two ends' forwards, netted under one lease whose stakes follow their margin. The rules are in
 * docs/reference/portfolio.md. Its two versions differ only in {@link MarginCalls}.
 */
public final class PortfolioRules implements MarginRules {
  public static final String NAME = "portfolio.1";

  /** The version for new portfolios, once the ledger enforces it. */
  public static final String NAME_2 = "portfolio.2";

  private static final int EDITION_OF_2 = 6;

  private final String name;
  private final boolean forOne;
  private final Function<Blob, PortfolioTerms> terms;
  private final Function<Blob, PortfolioState> states;

  /** One contract's last, which each of its steps asks for many times. */
  private @Nullable PortfolioDrafts known;

  /** Likewise. Each ask is weighed a dozen times, and the prices change only with a block. */
  private @Nullable Weighed weighed;

  private record Weighed(PortfolioTerms terms, long height, PortfolioPrices prices) {}

  PortfolioRules(String name, boolean forOne) {
    this.name = name;
    this.forOne = forOne;
    terms = forOne ? new ParsedOnce<>(this::parse) : this::parse;
    states = forOne ? new ParsedOnce<>(PortfolioState::of) : PortfolioState::of;
  }

  public static boolean isPortfolio(String rules) {
    return rules.equals(NAME_2) || rules.equals(NAME);
  }

  /** The latest version that a ledger with this edition enforces, or else the first. */
  public static int versionIn(Edition edition) {
    return edition.number() >= EDITION_OF_2 && edition.contracts().contains(NAME_2) ? 2 : 1;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public int firstEdition() {
    return name.equals(NAME) ? Edition.WITH_PAYING_MOVES : EDITION_OF_2;
  }

  @Override
  public MarginRules forOneContract() {
    return new PortfolioRules(name, true);
  }

  @Override
  public Blob start(Blob params) {
    return terms.apply(params).opening().toBlob();
  }

  @Override
  public Blob apply(Blob params, Blob state, Side by, Blob operation) {
    return states
        .apply(state)
        .after(terms.apply(params), PortfolioOperation.of(operation))
        .toBlob();
  }

  @Override
  public Amounts stakes(Blob params, Blob state) {
    return states.apply(state).stakes();
  }

  /** Lots have no price that both ends have signed. */
  @Override
  public long value(Blob params, Blob state) {
    PortfolioState now = states.apply(state);
    return now.lots().isEmpty() ? now.cash() : 0;
  }

  @Override
  public long maturity(Blob params) {
    PortfolioTerms its = terms.apply(params);
    return its.cutOff(its.months() - 1);
  }

  @Override
  public long maturity(Blob params, Blob state, Fixings fixings, long height) {
    return margin(params, state, fixings, height).maturity();
  }

  @Override
  public long latestMaturity(Blob params) {
    return terms.apply(params).longStop();
  }

  @Override
  public long outcome(Blob params, Blob state, Fixings fixings) {
    PortfolioTerms its = terms.apply(params);
    Margin last =
        new MarginCalls(its, states.apply(state), new PortfolioPrices(its, fixings))
            .at(its.longStop());
    return states.apply(state).within(last.value());
  }

  @Override
  public @Nullable LeasePayment payment(Blob state) {
    return states.apply(state).payment();
  }

  @Override
  public String describe(Blob params, Blob operation) {
    return PortfolioOperation.of(operation).describe(terms.apply(params));
  }

  @Override
  public Manner manner(Blob operation) {
    return Manner.NEGOTIATED;
  }

  @Override
  public boolean isAcceptable(
      Blob params, Blob state, Blob operation, Fixings fixings, long bandPpm) {
    return false;
  }

  @Override
  public List<Integer> publishers(Blob params) {
    return List.of(terms.apply(params).publisher());
  }

  @Override
  public long publishedValue(Blob params, Blob state, Fixings fixings) {
    PortfolioTerms its = terms.apply(params);
    long height = fixings.height();
    Weighed now =
        weighed != null && weighed.height == height && weighed.terms.equals(its)
            ? weighed
            : new Weighed(its, height, new PortfolioPrices(its, fixings));
    if (forOne) {
      weighed = now;
    }
    return now.prices.publishedValue(states.apply(state));
  }

  @Override
  public String doubt(Blob params, Fixings fixings) {
    return new PortfolioDoubts(terms.apply(params), fixings).ofIndexes();
  }

  @Override
  public boolean marksMaySetPayout() {
    return false;
  }

  @Override
  public long day(Blob params) {
    return terms.apply(params).day();
  }

  @Override
  public long correction(Blob params) {
    return terms.apply(params).correction();
  }

  @Override
  public Margin margin(Blob params, Blob state, Fixings fixings, long height) {
    return drafts(params, state, fixings, height).margin();
  }

  /** It opens with no lots, so a later curve than its first cannot have called it. */
  @Override
  public void requireOpenable(Blob params, Fixings fixings, long height) {
    PortfolioTerms its = terms.apply(params);
    Refusal.WRONG_STATE.unless(
        its.since() <= new PortfolioPrices(its, fixings).curveBy(height)
            && height < its.since() + its.life(),
        "a portfolio opens at a curve that counts and is under 30 days old");
  }

  @Override
  public Blob draft(Blob params, Blob state, Blob order, Hash lease, Fixings fixings, long height) {
    return drafts(params, state, fixings, height).draft(PortfolioOrder.of(order), lease).toBlob();
  }

  @Override
  public Blob orderOf(Blob operation) {
    return PortfolioOperation.of(operation).order().toBlob();
  }

  @Override
  public List<Blob> dueOrders(
      Blob params, Blob state, Fixings fixings, long height, Footing footing) {
    return drafts(params, state, fixings, height).due(footing).stream()
        .map(PortfolioOrder::toBlob)
        .toList();
  }

  @Override
  public @Nullable Long waivedAt(Blob operation) {
    PortfolioOperation its = PortfolioOperation.of(operation);
    return its.order().kind() == PortfolioOrder.Kind.WAIVING ? its.since() : null;
  }

  /**
   * The least move of all prices that can call a book of one side while no margin step is due. A
   * book as it stands has its own, in {@link PortfolioPrices#callMovePpm}.
   */
  public static long leastCallMovePpm(PortfolioTerms terms) {
    return PortfolioDrafts.leastCallMovePpm(terms);
  }

  @Override
  public long since(Blob state) {
    return states.apply(state).since();
  }

  @Override
  public long paid(Blob state) {
    return states.apply(state).paid();
  }

  @Override
  public @Nullable String tradeId(Blob operation) {
    PortfolioTrade trade = PortfolioOperation.of(operation).order().trade();
    return trade == null ? null : trade.id();
  }

  private PortfolioTerms parse(Blob params) {
    PortfolioTerms its = PortfolioTerms.of(params);
    Malformed.unless(
        its.rules().name.equals(name), "the terms are for another version of the portfolio");
    return its;
  }

  private PortfolioDrafts drafts(Blob params, Blob state, Fixings fixings, long height) {
    PortfolioTerms its = terms.apply(params);
    PortfolioState now = states.apply(state);
    PortfolioDrafts last =
        known != null && known.height() == height && known.terms().equals(its) ? known : null;
    if (last != null && last.state().equals(now)) {
      return last;
    }
    PortfolioPrices prices = last != null ? last.prices() : new PortfolioPrices(its, fixings);
    var drafts =
        new PortfolioDrafts(its, now, prices, new MarginCalls(its, now, prices).at(height), height);
    if (forOne && height <= fixings.height()) {
      known = drafts;
    }
    return drafts;
  }
}
