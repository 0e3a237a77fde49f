package org.keelrow.node.api.common;

import java.time.Duration;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.CutOffQuery;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.node.Host;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioOrder;
import org.keelrow.rules.PortfolioPrices;
import org.keelrow.rules.PortfolioRules;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.PortfolioTrade;

/** A portfolio's terms, orders and state, between the schema and the rules. */
public final class PortfolioMapping {
  private PortfolioMapping() {}

  /** Null for any other contract. */
  public static @Nullable PortfolioTerms termsOf(ContractTerms terms) {
    return PortfolioRules.isPortfolio(terms.rules()) ? PortfolioTerms.of(terms.params()) : null;
  }

  public static long usualDay(int blockMs) {
    return Duration.ofDays(1).toMillis() / blockMs;
  }

  /** Fills in what depends on the time, which an open must name so that its repeat is the same. */
  public static Portfolio draft(Portfolio given, Host host, Names names) {
    BlockClock clock = BlockClock.of(host);
    Portfolio.Builder draft = given.toBuilder();
    if (given.getFirstMonth().isEmpty()) {
      draft.setFirstMonth(YearMonth.from(clock.now().atOffset(ZoneOffset.UTC)).toString());
    }
    if (given.getFirstCutOff() == 0) {
      var query = CutOffQuery.newBuilder().setMonth(draft.getFirstMonth()).build();
      draft.setFirstCutOff(CutOffs.of(query, host.health().fresh(), clock).getHeight());
    }
    if (given.getCurveHeight() == 0) {
      PortfolioTerms terms = read(draft.setCurveHeight(1).build(), names, clock.blockMs());
      long curve = new PortfolioPrices(terms, host.directory().fixings()).curveBy(clock.height());
      if (curve == 0) {
        throw Refusal.WRONG_STATE.because(
            noCurve(terms, host.directory().fixings(), names.nameOf(terms.publisher()), clock));
      }
      draft.setCurveHeight(curve);
    }
    return show(read(draft.build(), names, clock.blockMs()), names);
  }

  /** Why no curve counts, and when one will. */
  static String noCurve(PortfolioTerms terms, Fixings fixings, String publisher, BlockClock clock) {
    return new Curves(fixings, terms.publisher()).newest() instanceof Curves.Seal newest
        ? "no curve of %s counts yet; its newest will at about %s, when it has stood for a sixth of the portfolio's day"
            .formatted(publisher, clock.timeOf(newest.height() + terms.correction()))
        : publisher + " has posted no curve, and a portfolio needs one";
  }

  static PortfolioTerms read(Portfolio given, Names names, int blockMs) {
    Inputs.range("the number of indexes", given.getIndexesCount(), 1, PortfolioTerms.MOST_INDEXES);
    return new PortfolioTerms(
        names.account("publisher", given.getPublisher()),
        given.getIndexesList().stream().map(PortfolioMapping::read).toList(),
        Inputs.month(given.getFirstMonth()),
        (int) or(given.getMonths(), PortfolioTerms.USUAL_MONTHS),
        Inputs.positive("first_cut_off", given.getFirstCutOff()),
        or(given.getDayBlocks(), usualDay(blockMs)),
        or(given.getCushionPpm(), PortfolioTerms.USUAL_CUSHION_PPM),
        Inputs.payment("least_stake", given.getLeastStake()),
        Inputs.positive("curve_height", given.getCurveHeight()),
        PortfolioRules.versionIn(names.directory().edition()));
  }

  public static PortfolioOrder read(Portfolio.Order order, @Nullable ContractTerms contract) {
    if (contract == null) {
      throw new ApiError(ErrorCode.NOT_FOUND, "no such contract");
    }
    if (!(termsOf(contract) instanceof PortfolioTerms terms)) {
      throw ApiError.invalid("the contract is not a portfolio");
    }
    Inputs.require(
        !order.getTopUp() || !(order.getWaive() || order.hasTrade()),
        "top_up goes with neither a trade nor a waiver");
    return order.getTopUp()
        ? PortfolioOrder.MARGIN_STEP
        : new PortfolioOrder(
            order.getWaive() ? PortfolioOrder.Kind.WAIVING : PortfolioOrder.Kind.COVERED,
            order.hasTrade() ? read(order.getTrade(), terms) : null);
  }

  static Portfolio show(PortfolioTerms terms, Names names) {
    Portfolio.Builder shown =
        Portfolio.newBuilder()
            .setPublisher(names.nameOf(terms.publisher()))
            .setFirstMonth(terms.firstMonth().toString())
            .setMonths(terms.months())
            .setFirstCutOff(terms.firstCutOff())
            .setDayBlocks(terms.day())
            .setCushionPpm(terms.cushionPpm())
            .setLeastStake(terms.leastStake())
            .setCurveHeight(terms.since())
            .setRules(terms.rules().name())
            .setGraceBlocks(terms.grace())
            .setCallMovePpm(PortfolioRules.leastCallMovePpm(terms));
    for (PortfolioTerms.Index index : terms.indexes()) {
      shown
          .addIndexesBuilder()
          .setName(index.name())
          .setUnit(Forward.Unit.valueOf(index.unit().name()))
          .setMarginPpm(index.marginPpm());
    }
    return shown.build();
  }

  static Portfolio.State show(PortfolioState state) {
    Portfolio.State.Builder shown =
        Portfolio.State.newBuilder()
            .setCash(state.cash())
            .setStakes(TermsMapping.split(state.stakes()))
            .setPaid(state.paid())
            .setCurveHeight(state.since());
    state
        .lots()
        .bySlot()
        .forEach(
            (slot, lots) ->
                shown.addLotsBuilder().setIndex(slot.index()).setMonth(slot.month()).setLots(lots));
    return shown.build();
  }

  static Portfolio.Order show(PortfolioOrder order, PortfolioTerms terms) {
    Portfolio.Order.Builder shown =
        Portfolio.Order.newBuilder()
            .setTopUp(order.kind() == PortfolioOrder.Kind.PAYING)
            .setWaive(order.kind() == PortfolioOrder.Kind.WAIVING);
    if (order.trade() instanceof PortfolioTrade trade) {
      Refusal.INVALID.unless(trade.first().index() < terms.indexes().size(), "no such index");
      shown
          .getTradeBuilder()
          .setId(trade.id())
          .setBuyer(trade.lots() > 0 ? End.FIRST : End.SECOND)
          .setIndex(terms.indexes().get(trade.first().index()).name())
          .setMonth(terms.firstMonth().plusMonths(trade.first().month()).toString())
          .setMonths(trade.months())
          .setLots(Math.abs(trade.lots()))
          .setPrice(trade.price());
    }
    return shown.build();
  }

  private static PortfolioTerms.Index read(Portfolio.Index index) {
    return new PortfolioTerms.Index(
        Inputs.text("an index's name", index.getName(), ForwardTerms.MAX_INDEX_BYTES),
        TermsMapping.unit(index.getUnit()),
        or(index.getMarginPpm(), PortfolioTerms.USUAL_MARGIN_PPM));
  }

  private static PortfolioTrade read(Portfolio.Trade trade, PortfolioTerms terms) {
    String id = Inputs.text("a trade's id", trade.getId(), PortfolioTrade.MAX_ID);
    Inputs.require(!id.isBlank(), "a trade needs an id, so that it is never entered twice");
    Inputs.require(
        trade.getBuyer() == End.FIRST || trade.getBuyer() == End.SECOND,
        "buyer must be FIRST or SECOND");
    Period period = Inputs.period(trade.getMonth());
    long months =
        Inputs.range(
            "months", or(trade.getMonths(), period.months()), 1, PortfolioTerms.MOST_MONTHS);
    Inputs.require(
        period.months() == 1 || months == period.months(), "months does not fit " + period);
    long first = terms.firstMonth().until(period.first(), ChronoUnit.MONTHS);
    Inputs.require(
        first >= 0 && first + months <= terms.months(),
        "the portfolio trades the months from %s to %s"
            .formatted(terms.firstMonth(), terms.firstMonth().plusMonths(terms.months() - 1L)));
    long lots = Inputs.range("lots", trade.getLots(), 1, ForwardTerms.MAX_LOTS);
    return new PortfolioTrade(
        id,
        new Lots.Slot(placeOf(trade.getIndex(), terms), (int) first),
        (int) months,
        trade.getBuyer() == End.FIRST ? lots : -lots,
        Inputs.given("price", trade.hasPrice(), trade.getPrice()));
  }

  private static int placeOf(String index, PortfolioTerms terms) {
    List<String> names = terms.indexes().stream().map(PortfolioTerms.Index::name).toList();
    return IntStream.range(0, names.size())
        .filter(n -> IndexNames.match(index, names.get(n)))
        .findFirst()
        .orElseThrow(
            () ->
                ApiError.invalid(
                    "the portfolio has no index %s; it has %s"
                        .formatted(Inputs.quoted(index), String.join(", ", names))));
  }

  private static long or(long given, long usual) {
    return given == 0 ? usual : given;
  }
}
