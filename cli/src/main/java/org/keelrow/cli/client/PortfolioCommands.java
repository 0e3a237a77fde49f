package org.keelrow.cli.client;

import java.util.Optional;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.api.v1.PortfolioMargin;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.SetLimit;
import org.keelrow.api.v1.SettleContract;
import org.keelrow.api.v1.Terms;
import org.keelrow.api.v1.UpdateContract;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Size;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What only a portfolio does. It is approved, moved and handed off like any contract. */
@Command(name = "portfolio", description = "Net your forwards with one party, on margin")
public final class PortfolioCommands {
  static final String LIMIT = "The most that you may lose in it, apart from interest and fees";
  private static final String LABEL = "PORTFOLIO";

  @Command(description = "Open a portfolio. You pay the hubs' interest")
  void open(
      @Parameters(paramLabel = "PARTY", description = "The other end") String peer,
      @Mixin PortfolioOptions options,
      @Option(names = "--limit", paramLabel = "DOLLARS", required = true, description = LIMIT)
          Dollars limit,
      @Mixin Opening opening,
      @Mixin Order order) {
    Session session = order.session();
    Portfolio terms = options.terms(order);
    if (!session.json()) {
      session
          .screen()
          .note(
              "Time off: "
                  + PortfolioText.timeOff(
                      terms, PortfolioMargin.getDefaultInstance(), session.times())
                  + ".");
    }
    opening.send(
        "portfolio",
        OpenContract.newBuilder()
            .setPeer(peer)
            .setTerms(Terms.newBuilder().setPortfolio(terms))
            .setLimit(limit.cents()),
        order);
  }

  @Command(description = "Trade in a portfolio, once the other end approves")
  void trade(
      @Parameters(index = "0", paramLabel = LABEL, description = Lookup.CONTRACT) String name,
      @Parameters(index = "1", paramLabel = "buy|sell", description = "Your side")
          ForwardOptions.Side side,
      @Parameters(index = "2", paramLabel = "LOTS", description = "For each month") Size size,
      @Parameters(index = "3", paramLabel = "INDEX", description = "One of the portfolio's")
          String index,
      @Parameters(
              index = "4",
              paramLabel = "MONTH",
              description = "Such as 2030-03, Q1-30 or Cal-30")
          Period period,
      @Parameters(
              index = "5",
              paramLabel = "PRICE",
              description = "Dollars a day, tonne or container")
          Dollars price,
      @Option(
              names = "--id",
              paramLabel = "TEXT",
              required = true,
              description = "The trade's id, which both ends see. The portfolio takes each once")
          String id,
      @Option(
              names = "--waive",
              description = "Leave the stakes as they are, even if an end is then short")
          boolean waive,
      @Mixin Confirmation confirmation,
      @Mixin AskOptions ask,
      @Mixin Order order) {
    Contract contract = portfolio(Lookup.contract(order, name));
    Forward.Unit unit = PortfolioText.unitOf(contract, index);
    boolean firstBuys = (side == ForwardOptions.Side.BUY) == (contract.getEnd() == End.FIRST);
    var trade =
        Portfolio.Trade.newBuilder()
            .setId(id)
            .setBuyer(firstBuys ? End.FIRST : End.SECOND)
            .setIndex(index)
            .setMonth(period.first().toString())
            .setMonths(period.months())
            .setLots(size.in(unit))
            .setPrice(price.perLot(unit));
    send(
        contract,
        Portfolio.Order.newBuilder().setTrade(trade).setWaive(waive),
        confirmation,
        ask,
        order);
  }

  @Command(description = "Show a portfolio's lots, value, margin and stakes")
  void show(
      @Parameters(paramLabel = LABEL, description = Lookup.CONTRACT) String name,
      @Mixin Session session) {
    Contract contract = portfolio(Lookup.contract(session, name));
    session.print(
        contract,
        screen -> {
          screen.show(PortfolioText.months(contract), "No position.");
          screen.blank();
          screen.show(ContractText.facts(contract, session.times()));
        });
  }

  @Command(description = "Change the most that you may lose in a portfolio")
  void limit(
      @Parameters(paramLabel = LABEL, description = Lookup.CONTRACT) String name,
      @Parameters(paramLabel = "DOLLARS", description = LIMIT) Dollars limit,
      @Mixin Order order) {
    Contract contract = portfolio(Lookup.contract(order, name));
    long used = contract.getMargin().getLimitUsed();
    order.send(
        Request.newBuilder()
            .setSetLimit(
                SetLimit.newBuilder().setContract(contract.getId()).setLimit(limit.cents())),
        _ ->
            "Your limit is %s.".formatted(Dollars.of(limit.cents()))
                + (used > limit.cents()
                    ? " You can still lose the %s that you have signed for, and your node signs for no more."
                        .formatted(Dollars.of(used))
                    : ""));
  }

  @Command(
      name = "top-up",
      description = "Pay out the value now, and bring both stakes to their targets")
  void topUp(
      @Parameters(paramLabel = LABEL, description = Lookup.CONTRACT) String name,
      @Mixin AskOptions ask,
      @Mixin Order order) {
    Contract contract = portfolio(Lookup.contract(order, name));
    noteGain(contract, unpaid(contract), order.session());
    send(contract, Portfolio.Order.newBuilder().setTopUp(true), new Confirmation(), ask, order);
  }

  @Command(
      description = "Meet a call with no top-up, until the next curve, if the other end agrees")
  void waive(
      @Parameters(paramLabel = LABEL, description = Lookup.CONTRACT) String name,
      @Mixin Confirmation confirmation,
      @Mixin AskOptions ask,
      @Mixin Order order) {
    Contract contract = portfolio(Lookup.contract(order, name));
    send(contract, Portfolio.Order.newBuilder().setWaive(true), confirmation, ask, order);
  }

  @Command(description = "End a portfolio at its value at the curve, by agreement")
  void settle(
      @Parameters(paramLabel = LABEL, description = Lookup.CONTRACT) String name,
      @Option(names = "--first-gain", paramLabel = "CENTS", hidden = true)
          Optional<Long> pinnedGain,
      @Mixin Confirmation confirmation,
      @Mixin AskOptions.OnState ask,
      @Mixin Order order) {
    Contract contract = portfolio(Lookup.contract(order, name));
    Request.Builder request = ask.request(contract, order);
    long sign = contract.getEnd() == End.FIRST ? 1 : -1;
    long gain =
        pinnedGain.orElseGet(
            () ->
                order.chooseOption(
                    "--first-gain",
                    contract.getId() + " " + request.getSeenVersion(),
                    () -> sign * unpaid(contract)));
    request.setSettle(SettleContract.newBuilder().setContract(contract.getId()).setGain(gain));
    noteGain(contract, sign * gain, order.session());
    confirmation.require(ContractText.label(contract), request, order);
    order.send(
        request,
        _ ->
            "Settled. Your gain is %s, beyond what has been paid."
                .formatted(Dollars.change(sign * gain)));
  }

  /** The party's gain at the curve that counts, beyond what has been paid. */
  private static long unpaid(Contract contract) {
    return contract.getValue() - contract.getMargin().getPaid();
  }

  private static void noteGain(Contract contract, long gain, Session session) {
    session
        .screen()
        .note(
            "%s: this asks for %s for you, beyond what has been paid."
                .formatted(ContractText.label(contract), Dollars.change(gain)));
  }

  private static void send(
      Contract contract,
      Portfolio.Order.Builder wanted,
      Confirmation confirmation,
      AskOptions ask,
      Order order) {
    var update =
        UpdateContract.newBuilder()
            .setContract(contract.getId())
            .setOperation(Operation.newBuilder().setPortfolio(wanted));
    Request.Builder request = ask.request().setUpdate(update);
    confirmation.require(ContractText.label(contract), request, order);
    order.send(
        request,
        _ -> "Both ends signed: %s.".formatted(PortfolioText.order(contract, wanted.build())));
  }

  private static Contract portfolio(Contract contract) {
    if (!contract.getTerms().hasPortfolio()) {
      throw Failure.refused("That contract is not a portfolio.");
    }
    return contract;
  }
}
