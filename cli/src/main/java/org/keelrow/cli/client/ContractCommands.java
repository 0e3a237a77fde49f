package org.keelrow.cli.client;

import java.math.BigDecimal;
import java.time.YearMonth;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.FreezeContract;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RerouteContract;
import org.keelrow.api.v1.SettleContract;
import org.keelrow.api.v1.UpdateContract;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Size;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Every step in a contract's life. */
@Command(
    name = "contract",
    description = "Open, update, move and settle contracts",
    subcommands = AcceptRateCommand.class)
public final class ContractCommands {
  @Command(description = "Open a freight forward. You pay the hubs' interest")
  void open(@Mixin ForwardOptions forward, @Mixin Opening opening, @Mixin Order order) {
    opening.send(
        "contract",
        OpenContract.newBuilder().setPeer(forward.peer()).setTerms(forward.terms(order)),
        order);
  }

  @Command(description = "List contracts")
  void list(
      @Option(
              names = "--with",
              paramLabel = "PARTY",
              defaultValue = "",
              description = "Only with this party")
          String peer,
      @Option(
              names = "--index",
              paramLabel = "NAME",
              defaultValue = "",
              description = "Only on this index")
          String index,
      @Option(names = "--month", paramLabel = "YYYY-MM", description = "Only for this month")
          Optional<YearMonth> month,
      @Option(
              names = "--phase",
              paramLabel = "PHASE",
              description =
                  "invited, opening, live, settled, disputed, frozen, ended or failed."
                      + " Default: all but failed")
          Optional<Contract.Phase> phase,
      @Option(
              names = "--waiting",
              description = "Only those that wait for your approval, with all their terms")
          boolean waiting,
      @Mixin Pages pages,
      @Mixin Session session) {
    var query =
        ContractQuery.newBuilder()
            .setParty(session.party())
            .setPeer(peer)
            .setIndex(index)
            .setMonth(month.map(YearMonth::toString).orElse(""))
            .setNeedsDecision(waiting);
    query.addAllPhases(phase.map(List::of).orElse(Lookup.NOT_FAILED));
    ContractPage page = pages.fetch(query.build(), session.calls()::listContracts);
    session.print(
        page,
        screen -> {
          if (waiting) {
            Decisions.show(page.getContractsList(), session, screen);
          } else {
            screen.show(ContractText.list(page.getContractsList()), "No contracts.");
          }
        });
  }

  @Command(description = "Show a contract, and the lease that backs it")
  void show(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Mixin Session session) {
    Contract contract = Lookup.contract(session, name);
    session.print(
        contract,
        screen -> {
          screen.show(ContractText.facts(contract, session.times()));
          for (String lease : contract.getLeasesList()) {
            screen.blank();
            LeaseText.show(session.calls().getLease(session.query(lease)), session.times(), screen);
          }
        });
  }

  @Command(description = "Mark a forward to market. It moves no cash")
  void mark(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Parameters(paramLabel = "PRICE", description = "Dollars a day, tonne or container")
          Dollars price,
      @Mixin MonthOption month,
      @Mixin Confirmation confirmation,
      @Mixin Order order) {
    Contract contract = forward(order, name);
    update(
        order,
        confirmation,
        Request.newBuilder(),
        contract,
        month.operationOn(contract).setMark(price.perLot(unit(contract))));
  }

  @Command(description = "Settle some of a forward's lots now, and free their collateral")
  void unwind(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Option(
              names = "--lots",
              paramLabel = "N",
              required = true,
              description = "How many, in each month of a strip; at least one must remain")
          Size size,
      @Option(
              names = "--price",
              paramLabel = "DOLLARS",
              required = true,
              description = "For one day, tonne or container")
          Dollars price,
      @Mixin MonthOption month,
      @Mixin Confirmation confirmation,
      @Mixin AskOptions.OnState ask,
      @Mixin Order order) {
    Contract contract = forward(order, name);
    var unwind =
        Operation.Unwind.newBuilder()
            .setLots(size.in(unit(contract)))
            .setPrice(price.perLot(unit(contract)));
    Operation.Builder operation = month.operationOn(contract).setUnwind(unwind);
    Settling.show(List.of(Settling.Line.unwind(contract, operation)), order.session());
    update(order, confirmation, ask.request(contract, order), contract, operation);
  }

  @Command(name = "top-up", description = "Change the collateral behind a forward")
  void topUp(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Option(
              names = "--to",
              paramLabel = "DOLLARS",
              required = true,
              description = "Your collateral afterwards")
          Dollars own,
      @Option(
              names = "--theirs-to",
              paramLabel = "DOLLARS",
              description = "Theirs afterwards. Default: as it is")
          Optional<Dollars> theirs,
      @Mixin Confirmation confirmation,
      @Mixin AskOptions.OnState ask,
      @Mixin Order order) {
    Contract contract = forward(order, name);
    ForwardPosition now = ContractText.position(contract);
    boolean buying = ContractText.isBuyer(contract);
    Request.Builder request = ask.request(contract, order);
    LongSupplier asItIs = buying ? now::getSellerCollateral : now::getBuyerCollateral;
    long others =
        theirs
            .map(Dollars::cents)
            .orElseGet(() -> order.choose("theirs " + basis(contract, request), asItIs));
    if (theirs.isEmpty()) {
      order.pin("--theirs-to", BigDecimal.valueOf(others, 2));
    }
    var collateral =
        Operation.Collateral.newBuilder()
            .setBuyer(buying ? own.cents() : others)
            .setSeller(buying ? others : own.cents());
    update(
        order, confirmation, request, contract, Operation.newBuilder().setCollateral(collateral));
  }

  @Command(description = "Approve what the other end has asked for, and wait until it is done")
  void approve(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Option(
              names = "--ask",
              paramLabel = "ID",
              description =
                  "The ask that you have read, from 'list --waiting' or 'show'. Without it, the terms are shown, and at a terminal you are asked")
          Optional<Long> ask,
      @Option(
              names = "--limit",
              paramLabel = "DOLLARS",
              description =
                  "For a portfolio, whose open needs it: the most that you may lose in it")
          Optional<Dollars> limit,
      @Mixin Confirmation confirmation,
      @Mixin Order order) {
    Decisions.approve(order, name, ask, limit, confirmation);
  }

  @Command(description = "Reject what the other end has asked for")
  void reject(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Option(names = "--ask", paramLabel = "ID", description = "Which, if several wait")
          Optional<Long> ask,
      @Option(
              names = "--reason",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "For the other end to read")
          String reason,
      @Mixin Order order) {
    Decisions.reject(order, name, ask, reason);
  }

  @Command(description = "Take back what you have asked for or approved, unless you have signed it")
  void withdraw(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Option(names = "--ask", paramLabel = "ID", description = "Which, if several are open")
          Optional<Long> id,
      @Mixin Order order) {
    Decisions.withdraw(order, name, id);
  }

  @Command(description = "Settle early, by agreement")
  void settle(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Option(
              names = "--price",
              paramLabel = "DOLLARS",
              description = "For one day, tonne or container. A forward needs it")
          Optional<Dollars> price,
      @Option(names = "--first-gain", paramLabel = "CENTS", hidden = true)
          Optional<Long> pinnedGain,
      @Mixin Confirmation confirmation,
      @Mixin AskOptions.OnState ask,
      @Mixin Order order) {
    Contract contract = price.isPresent() ? forward(order, name) : Lookup.contract(order, name);
    Request.Builder request = ask.request(contract, order);
    var settle = SettleContract.newBuilder().setContract(contract.getId());
    if (pinnedGain.isPresent()) {
      settle.setGain(pinnedGain.get());
    } else if (price.isPresent()) {
      // A repeat must be the same request, whatever has become of the position.
      long perLot = price.get().perLot(unit(contract));
      settle.setGain(
          order.chooseOption(
              "--first-gain",
              perLot + " " + basis(contract, request),
              () -> ContractText.firstsGainAt(contract, perLot)));
      Settling.show(
          List.of(Settling.Line.whole(contract, perLot, settle.getGain())), order.session());
    } else if (contract.getTerms().hasPortfolio()) {
      throw Failure.usage("That is a portfolio, which 'keelrow portfolio settle' ends.");
    } else if (contract.getTerms().hasForward()) {
      throw Failure.usage(
          "Give the --price to settle at. The last mark is not used, since the other end can move it.");
    }
    confirmation.require(ContractText.label(contract), request.setSettle(settle), order);
    order.send(
        request,
        _ ->
            "Settled. Your gain is "
                + Dollars.change(Lookup.contract(order.session(), contract.getId()).getValue())
                + ".");
  }

  @Command(
      name = "settle-alone",
      description =
          "Freeze a contract whose other end is silent; it pays at maturity, by the index")
  void settleAlone(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Mixin Order order) {
    Contract contract = Lookup.contract(order, name);
    order.send(
        Request.newBuilder().setFreeze(FreezeContract.newBuilder().setContract(contract.getId())),
        _ ->
            contract.hasMargin()
                ? "The claim is on the ledger. Your node collects when the portfolio is closed out, which follows a margin call, or 30 days after its last step's curve."
                : "The claim is on the ledger. Your node collects at maturity"
                    + (contract.getMaturity() == 0
                        ? ""
                        : ", " + order.session().times().when(contract.getMaturity()))
                    + ".");
  }

  @Command(description = "Move a contract, also a handed-off one, to other hubs")
  void reroute(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Option(
              names = "--accept-rate",
              paramLabel = "PERCENT",
              description =
                  "The most for all its hubs together from now on. Default: as accepted before")
          Optional<Percent> rate,
      @Mixin RouteOptions route,
      @Mixin AskOptions ask,
      @Mixin Order order) {
    Session session = order.session();
    String id = Lookup.contract(order, name).getId();
    var move = RerouteContract.newBuilder().setContract(id).setRoute(route.choice());
    rate.ifPresent(most -> move.setAcceptRatePpm(most.ppm()));
    order.send(
        ask.request().setReroute(move),
        _ -> {
          String lease = Lookup.contract(session, id).getState().getLease();
          return "It now runs " + Words.path(Lookup.lease(session, lease).getPathList()) + ".";
        });
  }

  @Command(
      name = "hand-off",
      description = "Put a contract's collateral on the ledger, and repay its hubs")
  void handOff(
      @Parameters(paramLabel = "CONTRACT", description = Lookup.CONTRACT) String name,
      @Mixin Order order) {
    LeaseCommands.handOff(order, Lookup.contract(order, name).getId());
  }

  private static void update(
      Order order,
      Confirmation confirmation,
      Request.Builder request,
      Contract contract,
      Operation.Builder operation) {
    var update = UpdateContract.newBuilder().setContract(contract.getId()).setOperation(operation);
    confirmation.require(ContractText.label(contract), request.setUpdate(update), order);
    order.send(
        request,
        result ->
            "Both ends signed version %d: %s."
                .formatted(
                    result.getNumber(), ContractText.operation(contract, update.getOperation())));
  }

  /** In the name of an amount, so that it is never sent with another version than its own. */
  private static String basis(Contract contract, Request.Builder request) {
    return contract.getId() + " " + request.getSeenVersion();
  }

  private static Contract forward(Order order, String name) {
    Contract contract = Lookup.contract(order, name);
    if (!contract.getTerms().hasForward()) {
      throw Failure.refused(
          "That contract is not a freight forward."
              + (contract.getTerms().hasPortfolio() ? " See 'keelrow portfolio --help'." : ""));
    }
    return contract;
  }

  private static Forward.Unit unit(Contract contract) {
    return contract.getTerms().getForward().getUnit();
  }
}
