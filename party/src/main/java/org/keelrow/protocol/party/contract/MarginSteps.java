package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.Margin;
import org.keelrow.protocol.rules.MarginRules;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * The steps of a portfolio that need no person: paying its value and restoring its stakes, agreeing
 * it at a newer curve, and freeing a month. The first end asks for them.
 */
final class MarginSteps {
  /** The id of such an ask ends in this. */
  private static final int TAG = 0x6d61726e;

  /**
   * So that the other end has seen the curve count too. It is also the first pause after a failure.
   */
  private static final int LAG = 2;

  private static final int MOST_DOUBLINGS = 24;

  private MarginSteps() {}

  /** For a live contract. */
  static void advance(ContractContext c, ContractState contract) {
    if (!(Portfolios.rulesOf(c, contract) instanceof MarginRules rules) || contract.isHalted()) {
      return;
    }
    dropOutdated(c, contract);

    List<Blob> orders = dueOrders(c, contract, rules);
    if (orders.isEmpty()) {
      contract.margining.startAfresh();
      return;
    } else if (contract.side != Side.FIRST
        || contract.asks.all().stream().anyMatch(ask -> isOwn(ask.step()))) {
      return;
    }
    Blob state = contract.versions.held().state();
    Blob params = contract.terms.params();
    Margin margin = rules.margin(params, state, c.directory.fixings(), c.height());
    boolean isNews = margin.curve() > rules.since(state);
    // A step makes every open ask stale, so between two curves it waits for a pause in the trading.
    long from =
        isNews
            ? margin.curve() + rules.correction(params) + LAG
            : contract.waits.since() + tenMinutes(c, contract, rules);
    long at = Math.max(from, contract.margining.notBefore());
    if (c.height() < at) {
      contract.wakeBy(at);
    } else if ((isNews || !contract.asks.hasOpen())
        && contract.versions.pending().isEmpty()
        && c.backing(contract) != null
        && ContractAsks.hasRoom(contract, Side.FIRST)) {
      ask(c, contract, rules, margin.call() == null ? inTurn(contract, orders) : orders);
    }
  }

  /** Whether the first end's node has asked for it by itself. */
  static boolean isOwn(Step step) {
    return step.by() == Side.FIRST && (int) step.id() == TAG;
  }

  /** The same, by more than an id that the other end chooses. */
  static boolean isRoutine(ContractContext c, ContractState contract, Step step) {
    return isOwn(step) && isNobodysTrade(c, contract, step);
  }

  /** Whether to approve the other end's step with no person. It must have been tried out. */
  static boolean isDue(ContractContext c, ContractState contract, Step step) {
    if (!(Portfolios.rulesOf(c, contract) instanceof MarginRules rules)
        || !contract.isLive()
        || !hasAnOperation(step)
        || c.height() < contract.margining.notBefore()
        || !dueOrders(c, contract, rules).contains(rules.orderOf(step.operation()))) {
      return false;
    }
    try {
      requireNoPerson(c, contract, rules, step);
      return true;
    } catch (Refused refused) {
      contract.margining.block(refused.detail());
      return false;
    }
  }

  /** A higher limit lets through what only the limit held back. */
  static void onLimit(ContractContext c, ContractState contract) {
    for (Ask ask : contract.asks.all()) {
      if (ask.step().by() != contract.side
          && ask.stage() == Ask.Stage.WAITING
          && !AskBases.isStale(contract, ask)
          && isDue(c, contract, ask.step())) {
        ContractAsks.decide(
            c, contract, new Command.Decide(contract.address, ask.step().id(), true));
      }
    }
  }

  /** The first end pays for each try, so it paces them whichever end asks. */
  static void onFailed(ContractContext c, ContractState contract, Step step, Reply.Failed cause) {
    if (Portfolios.rulesOf(c, contract) instanceof MarginRules rules
        && contract.isOpened()
        && isNobodysTrade(c, contract, step)) {
      contract.margining.block(cause.code() + ": " + cause.detail());
      if (contract.side == Side.FIRST) {
        long pause = (long) LAG << Math.min(contract.margining.failures(), MOST_DOUBLINGS);
        contract.margining.failed(c.height() + Math.min(pause, tenMinutes(c, contract, rules)));
        c.credit.ended(Credit.Subject.contract(contract.address));
      }
    }
  }

  /** What stands in the way of a margin step, as far as this end knows; or empty. */
  static String blocker(ContractState contract) {
    if (contract.margining.limit() == 0 || !(contract.phase() instanceof Phase.Live)) {
      return "";
    } else if (contract.isDisputed()) {
      return "the portfolio is claimed on the ledger, and must thaw first";
    }
    for (Ask ask : contract.asks.all()) {
      if (contract.side == Side.FIRST && isOwn(ask.step()) && ask.stage() != Ask.Stage.GRANTED) {
        return ask.stage() == Ask.Stage.WAITING
            ? "the other end's owner must approve it"
            : "the other end has not answered";
      }
    }
    return contract.margining.blocked();
  }

  /** On the portfolio's own clock, but at least a window. */
  static long tenMinutes(ContractContext c, ContractState contract, MarginRules rules) {
    return Math.max(c.margins.window(), rules.day(contract.terms.params()) / 144);
  }

  /**
   * If one order fails, the next is tried in its turn. A call has no time for that, since the next
   * could wait for the other end's owner.
   */
  private static List<Blob> inTurn(ContractState contract, List<Blob> orders) {
    List<Blob> turned = new ArrayList<>(orders);
    Collections.rotate(turned, -contract.margining.failures());
    return turned;
  }

  private static void ask(
      ContractContext c, ContractState contract, MarginRules rules, List<Blob> orders) {
    long id =
        Requests.idOf(
                    "margin",
                    out -> out.put(contract.address).count(c.height()).count(contract.heldRank()))
                << Integer.SIZE
            | TAG;
    for (Blob order : orders) {
      try {
        Step step = Portfolios.stepFor(c, contract, rules, id, order);
        requireNoPerson(c, contract, rules, step);
        ContractAsks.ask(c, contract, step, Route.ANY, Ask.Scope.LONGEST);
        return;
      } catch (Refused refused) {
        contract.margining.block(refused.detail());
      }
    }
  }

  private static void requireNoPerson(
      ContractContext c, ContractState contract, MarginRules rules, Step step) {
    Blob params = contract.terms.params();
    Blob state = contract.versions.held().state();
    Blob next = rules.apply(params, state, step.by(), step.operation());
    Portfolios.requireWithin(contract.margining.limit(), c, contract, state, next);
    long pays = contract.side.pick(-1, 1) * (rules.paid(next) - rules.paid(state));
    Refusal.NEEDS_APPROVAL.unless(
        pays <= 0 || pays < rules.stakes(params, state).of(contract.side),
        "the margin step would take this end's whole stake, so it needs its owner's word");
  }

  /** Only the first end pays the hubs, so the second lets it choose to go back to them. */
  private static List<Blob> dueOrders(
      ContractContext c, ContractState contract, MarginRules rules) {
    LeaseFacts backing = contract.side == Side.FIRST ? c.backing(contract) : null;
    return rules.dueOrders(
        contract.terms.params(),
        contract.versions.held().state(),
        c.directory.fixings(),
        c.height(),
        backing == null || !backing.isHandedOff());
  }

  /** An ask is good for one curve and one lease, so none is left to arm a lease in vain. */
  private static void dropOutdated(ContractContext c, ContractState contract) {
    for (Ask ask : contract.asks.all()) {
      Step step = ask.step();
      if (hasAnOperation(step)
          && ask.stage() != Ask.Stage.REJECTED
          && !contract.isPending(StepId.of(step))) {
        try {
          new ContractSteps(c, contract).requireSignable(step);
        } catch (Refused refused) {
          ContractOutcomes.drop(c, contract, step, Reply.Failed.of(refused));
        }
      }
    }
  }

  private static boolean isNobodysTrade(ContractContext c, ContractState contract, Step step) {
    return Portfolios.isOne(c, contract)
        && hasAnOperation(step)
        && Objects.requireNonNullElse(Portfolios.tradeId(c, contract, step), "").isEmpty();
  }

  private static boolean hasAnOperation(Step step) {
    return step.kind() != Step.Kind.SETTLE && step.operation().size() > 0;
  }
}
