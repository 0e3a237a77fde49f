package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.Margin;
import org.keelrow.protocol.rules.MarginRules;
import org.keelrow.protocol.rules.MarginRules.Footing;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * The steps of a portfolio that need no person: paying its value and restoring its stakes, agreeing
 * it at a newer curve, and freeing a month. The first end asks for them.
 */
final class MarginSteps {
  /**
   * How long a step has been due when it is asked for, so that the other end finds it due too. It
   * is also the first pause after a failure.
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

    List<Blob> orders = dueOrders(c, contract, rules, c.height());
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
        && c.backing(contract) != null) {
      List<Blob> ripe = new ArrayList<>(margin.call() == null ? inTurn(contract, orders) : orders);
      if (ripe.retainAll(dueOrders(c, contract, rules, c.height() - LAG))) {
        contract.wakeBy(c.height() + 1);
      }
      ask(c, contract, rules, ripe);
    }
  }

  /** Whether the first end's node has asked for it by itself. */
  static boolean isOwn(Step step) {
    return step.by() == Side.FIRST && (int) step.id() == Step.MARGIN_TAG;
  }

  /** The same, by more than an id that the other end chooses. */
  static boolean isRoutine(ContractContext c, ContractState contract, Step step) {
    return isOwn(step) && isNobodysTrade(c, contract, step);
  }

  /** Whether the first end may come to begin it with no word from its owner. */
  static boolean mayBeUnbidden(ContractContext c, ContractState contract, Step step) {
    return (step.by() == Side.SECOND || isOwn(step)) && isNobodysTrade(c, contract, step);
  }

  /**
   * Refuses what the other end's node has asked for by itself, unless it is due here too. Nobody
   * has ordered it, so no person is asked, and that node tries again after a pause.
   */
  static void requireDueIfRoutine(ContractContext c, ContractState contract, Step step) {
    Refusal.STALE.unless(
        !isRoutine(c, contract, step) || isAmongTheDue(c, contract, step), "it is not due");
  }

  /** Whether to approve the other end's step with no person. It must have been tried out. */
  static boolean isDue(ContractContext c, ContractState contract, Step step) {
    if (!(Portfolios.rulesOf(c, contract) instanceof MarginRules rules)
        || c.height() < contract.margining.notBefore()
        || !isAmongTheDue(c, contract, step)) {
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

  /** This end has refused the other end's ask. One that is only stale is soon asked again. */
  static void onRefused(ContractContext c, ContractState contract, Step step, Refused refused) {
    if (isOwn(step) && refused.code() != Refusal.STALE && Portfolios.isOne(c, contract)) {
      contract.margining.block("this end refused it: " + refused.detail());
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
            | Step.MARGIN_TAG;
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

  static boolean isAmongTheDue(ContractContext c, ContractState contract, Step step) {
    return Portfolios.rulesOf(c, contract) instanceof MarginRules rules
        && contract.isLive()
        && hasAnOperation(step)
        && dueOrders(c, contract, rules, c.height()).contains(rules.orderOf(step.operation()));
  }

  /** Only the first end pays the hubs, so the second lets it choose to go back to them. */
  private static List<Blob> dueOrders(
      ContractContext c, ContractState contract, MarginRules rules, long height) {
    Blob params = contract.terms.params();
    Blob state = contract.versions.held().state();
    LeaseFacts backing = contract.side == Side.FIRST ? c.backing(contract) : null;
    Footing footing =
        backing != null && backing.isHandedOff() ? Footing.HANDED_OFF : Footing.ON_HUBS;
    List<Blob> orders = rules.dueOrders(params, state, c.directory.fixings(), height, footing);
    // A waiver is read from the store, so only when it could hold something back.
    return !orders.isEmpty()
            && rules.margin(params, state, c.directory.fixings(), height).curve()
                == rules.since(state)
            && Portfolios.isWaivedAt(c, contract, rules.since(state))
        ? rules.dueOrders(params, state, c.directory.fixings(), height, Footing.WAIVED)
        : orders;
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

  static boolean isNobodysTrade(ContractContext c, ContractState contract, Step step) {
    return Portfolios.isOne(c, contract)
        && hasAnOperation(step)
        && Objects.requireNonNullElse(Portfolios.tradeId(c, contract, step), "").isEmpty();
  }

  private static boolean hasAnOperation(Step step) {
    return step.kind() != Step.Kind.SETTLE && step.operation().size() > 0;
  }
}
