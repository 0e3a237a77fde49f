package org.keelrow.cli.client;

import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.keelrow.api.v1.AskQuery;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.DecideAsk;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.WithdrawAsk;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Failure.Exit;
import org.keelrow.cli.text.Screen;

/** Shows, approves, rejects and withdraws asks. An approval is always of one that was shown. */
final class Decisions {
  private static final String NONE_WAITS = "Nothing on that contract waits for your decision.";

  private Decisions() {}

  /** Every term of each contract, and the command that approves each ask that waits. */
  static void show(List<Contract> contracts, Session session, Screen screen) {
    if (contracts.isEmpty()) {
      screen.say("No contracts.");
    }
    for (Contract contract : contracts) {
      screen.show(ContractText.facts(contract, session.times()));
      for (ContractAsk ask : contract.getAsksList()) {
        if (ask.getNeedsDecision()) {
          screen.say(
              "To approve: contract approve %s --ask=%d%s"
                  .formatted(
                      contract.getId(),
                      ask.getId(),
                      contract.hasMargin() && contract.getMargin().getLimit() == 0
                          ? " --limit DOLLARS"
                          : ""));
        }
      }
      screen.blank();
    }
  }

  static void approve(
      Order order,
      String name,
      Optional<Long> id,
      Optional<Dollars> limit,
      Confirmation confirmation) {
    if (limit.filter(given -> given.cents() <= 0).isPresent()) {
      throw Failure.usage("--limit must be more than 0.");
    }
    Session session = order.session();
    String meant = order.chooseId("approve " + name, () -> meant(session, name, id.isPresent()));
    Contract contract = Lookup.contract(session, meant);
    long ask = chosen(order, "approve", contract, id, () -> confirmed(session, contract));
    Request.Builder request =
        request(
            contract,
            ask,
            DecideAsk.newBuilder().setApprove(true).setLimit(limit.map(Dollars::cents).orElse(0L)));
    confirmation.require(ContractText.label(contract), request, order);
    var query =
        AskQuery.newBuilder().setParty(session.party()).setContract(contract.getId()).setAsk(ask);
    order.sendAndFollow(
        request,
        () -> {
          session.screen().show(ContractText.facts(contract, session.times()));
          session.screen().say(said("Approved", contract, ask));
        },
        () -> session.calls().getAskOutcome(query.build()),
        result -> "It is done, at version %d.".formatted(result.getNumber()));
  }

  private static String meant(Session session, String name, boolean askIsGiven) {
    Contract contract = Lookup.contract(session, name);
    // The asker chooses an ask's id, so it could use it again in another contract of the same name.
    if (askIsGiven && Lookup.isShared(session, name)) {
      throw Failure.refused(
          "More than one contract has been called '%s'. Give the whole id, from 'keelrow contract list --waiting'."
              .formatted(name));
    }
    return contract.getId();
  }

  private static long chosen(
      Order order, String verb, Contract contract, Optional<Long> given, LongSupplier now) {
    return given.orElseGet(() -> order.chooseOption("--ask", verb + " " + contract.getId(), now));
  }

  static void reject(Order order, String name, Optional<Long> id, String reason) {
    Contract contract = Lookup.contract(order, name);
    long ask =
        chosen(
            order,
            "reject",
            contract,
            id,
            () -> only(contract, ContractAsk::getNeedsDecision, NONE_WAITS));
    order.send(
        request(contract, ask, DecideAsk.newBuilder().setReason(reason)),
        _ -> said("Rejected", contract, ask));
  }

  static void withdraw(Order order, String name, Optional<Long> id) {
    Contract contract;
    try {
      contract = Lookup.contract(order, name);
    } catch (Failure unknown) {
      withdrawWaiting(order, name, unknown);
      return;
    }
    Predicate<ContractAsk> open =
        ask -> ask.getBy() == contract.getEnd() || ask.getStage() == ContractAsk.Stage.GRANTED;
    String none = "You have no open ask or approval on that contract.";
    long ask;
    try {
      ask = chosen(order, "withdraw", contract, id, () -> only(contract, open, none));
    } catch (Failure unclear) {
      if (contract.getAsksList().stream().anyMatch(open)) {
        throw unclear;
      }
      withdrawWaiting(
          order, name.equals(contract.getReference()) ? name : contract.getId(), unclear);
      return;
    }
    var withdraw = WithdrawAsk.newBuilder().setContract(contract.getId()).setAsk(ask);
    order.send(
        Request.newBuilder().setWithdrawAsk(withdraw), _ -> said("Withdrawn", contract, ask));
  }

  /** An ask that still waits for its turn at the node is in no contract yet. */
  private static void withdrawWaiting(Order order, String name, Failure notShown) {
    if (notShown.exit() != Exit.REFUSED) {
      throw notShown;
    }
    try {
      order.send(
          Request.newBuilder().setWithdrawAsk(WithdrawAsk.newBuilder().setContract(name)),
          _ -> "Withdrawn, before the node had sent it.");
    } catch (Failure failure) {
      throw failure.exit() == Exit.PENDING ? failure : notShown;
    }
  }

  /** Shows the one ask that waits, and gives its id only if a person then says yes. */
  private static long confirmed(Session session, Contract contract) {
    long ask = only(contract, ContractAsk::getNeedsDecision, NONE_WAITS);
    session.print(contract, screen -> show(List.of(contract), session, screen));
    if (!session.canAsk()) {
      throw Failure.refused(
          "Nothing was approved. Read the terms, then give --ask=%d to approve exactly those."
              .formatted(ask));
    }
    if (!session.ask("Type yes to approve this: ")) {
      throw Failure.refused("Nothing was approved.");
    }
    return ask;
  }

  private static Request.Builder request(Contract contract, long ask, DecideAsk.Builder decide) {
    return Request.newBuilder().setDecide(decide.setContract(contract.getId()).setAsk(ask));
  }

  /** On a repeat the ask may be gone. */
  private static String said(String verb, Contract contract, long id) {
    return contract.getAsksList().stream()
        .filter(ask -> ask.getId() == id)
        .findFirst()
        .map(ask -> verb + ": " + AskText.what(contract, ask) + ".")
        .orElse(verb + ".");
  }

  private static long only(Contract contract, Predicate<ContractAsk> suits, String none) {
    List<ContractAsk> asks = contract.getAsksList().stream().filter(suits).toList();
    if (asks.size() != 1) {
      throw Failure.refused(
          asks.isEmpty()
              ? none
              : "Several asks wait. Choose one with --ask; 'keelrow contract show' lists them.");
    }
    return asks.getFirst().getId();
  }
}
