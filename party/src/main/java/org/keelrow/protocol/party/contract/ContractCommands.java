package org.keelrow.protocol.party.contract;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Proposal;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.MarginRules;
import org.keelrow.protocol.rules.Refusal;

/** An end's commands on contracts. Each returns its reply, or null if that is still to come. */
final class ContractCommands {
  private static final int MOST_QUEUED = 10_000;

  /** An end may be off for weeks, and each mark that waits for it keeps a place at its host. */
  private static final int MOST_QUEUED_WHILE_AWAY = 2;

  private ContractCommands() {}

  static ContractState draft(ContractContext c, String requestId, Command.Open open) {
    Refusal.NOT_FOUND.unless(c.directory.listing(open.peer()) != null, "no such party");
    Refusal.INVALID.unless(
        open.reference().getBytes(StandardCharsets.UTF_8).length <= Command.Open.MAX_REFERENCE,
        "a reference is at most 120 bytes");
    return ContractState.unopened(
        open.terms(c.account, requestId), Side.FIRST, open.reference(), open.route().stay());
  }

  static @Nullable Reply open(
      ContractContext c, long id, Command.Open open, ContractState fresh, TokenDeals deals) {
    ContractState known = c.contracts.get(fresh.address);
    if (known == null) {
      c.requests.beginOpen(id, open, fresh.address);
      Step step = ContractMoves.plainMove(Side.FIRST, id);
      ContractAsks.tryOut(c, fresh, step);
      if (open.limit() != 0) {
        Portfolios.checkLimit(c, fresh, open.limit(), deals.limit());
        fresh.margining.setLimit(open.limit());
      }
      new ContractSteps(c, fresh).requireWithin(open.limit(), step);
      String doubt =
          open.confirmed() ? "" : c.rulesOf(fresh).doubt(open.params(), c.directory.fixings());
      Refusal.INVALID.unless(
          doubt.isEmpty(),
          doubt + ". If the terms are right, confirm them (--confirm on the command line)");
      deals.make(
          fresh,
          step,
          open.scope().ratePpm(),
          () -> {
            References.claim(c, fresh);
            c.contracts.add(fresh);
            ContractAsks.ask(c, fresh, step, open.route(), open.scope());
          });
    } else if (isRepeat(c, known, id, open)) {
      return underWay(known, id);
    } else if (known.phase() instanceof Phase.Failed failed) {
      return new Reply.Failed(failed.code(), known.reason());
    } else if (known.isOpened()) {
      ContractRepeats.repeatDone(known, id, false, Reply.Done.with(1));
    }
    return null;
  }

  static @Nullable Reply update(
      ContractContext c, long id, Command.Update update, TokenDeals deals) {
    ContractState contract = find(c, update.contract());
    ContractRules.Manner manner = c.rulesOf(contract).manner(update.operation());
    Step step = new Step(contract.side, id, Step.Kind.APPLY, update.operation(), 0, Hash.ZERO);
    boolean mark = manner == ContractRules.Manner.MARK;
    RequestState request =
        mark ? ContractRepeats.findMark(c, contract, step, update) : c.requests.tie(id, update);
    if (ContractRepeats.isRepeat(c, contract, id, mark, request)) {
      return underWay(contract, id);
    }
    Refusal.TOO_OLD.unless(
        request != null
            || !contract.recent.hasOverflowed()
            || update.ageMs() <= c.margins.oldestRepeatMs(),
        ContractRepeats.TOO_OLD);
    Refusal.TOO_OLD.unless(
        request != null
            || update.ageBy() != Command.Update.AgeBy.HOST
            || !contract.recent.mayLackAgedMarks(c.height() - c.margins.markRetention()),
        "marks on this contract have given age_ms, so one without it cannot be told from a repeat;"
            + " read the contract, and mark it with age_ms under a new id");
    // Other rules may read a forward's mark as a payment, or as any other step.
    Refusal.INVALID.unless(mark || !update.onlyAMark(), "this contract's rules have no such mark");
    requireOpen(c, contract, step);
    if (request == null && update.ageBy() == Command.Update.AgeBy.CLIENT) {
      contract.recent.noteAgedMark(c.height());
    }
    if (manner != ContractRules.Manner.NEGOTIATED) {
      boolean isAway =
          mark
              && contract.inFlight.onMark(contract.standing().number(), c.height())
                  > c.margins.window();
      Refusal.OVERLOADED.unless(
          contract.inFlight.queue.size() < (isAway ? MOST_QUEUED_WHILE_AWAY : MOST_QUEUED),
          "too many updates wait for the other end");
      deals.make(
          contract,
          step,
          null,
          () -> {
            if (update.ageBy() == Command.Update.AgeBy.HOST) {
              contract.inFlight.noteFirstTry(id, c.height() - update.ageMs() / c.params.blockMs());
            }
            contract.inFlight.queue.put(StepId.of(step), step);
            if (!mark) {
              c.proposals.keepApproval();
            }
            contract.markReady();
          });
    } else if (Portfolios.rulesOf(c, contract) instanceof MarginRules rules) {
      Step drafted = Portfolios.stepFor(c, contract, rules, id, update.operation());
      new ContractSteps(c, contract).requireWithin(contract.margining.limit(), drafted);
      ask(c, contract, drafted, Route.ANY, update.scope(), deals);
    } else if (!needsMore(c, contract, step)) {
      ask(c, contract, step, Route.ANY, update.scope(), deals);
    } else {
      ask(
          c,
          contract,
          new Step(contract.side, id, Step.Kind.MOVE, update.operation(), 0, Hash.ZERO),
          Route.ANY,
          update.scope(),
          deals);
    }
    return null;
  }

  static @Nullable Reply settle(
      ContractContext c, long id, Command.Settle settle, TokenDeals deals) {
    ContractState contract = find(c, settle.contract());
    if (isRepeat(c, contract, id, settle)) {
      return underWay(contract, id);
    }
    Refusal.WRONG_STATE.unless(!contract.standing().lease().isZero(), "the contract is not open");
    Refusal.INVALID.unless(
        settle.gain() != null || c.rulesOf(contract).settlesWithNoPrice(),
        "name the price, or the gain, to settle at: a mark never sets a payout");
    long gain =
        settle.gain() != null
            ? settle.gain()
            : Math.clamp(
                c.rulesOf(contract).value(contract.terms.params(), contract.standing().state()),
                -contract.funding.stakes().first(),
                contract.funding.stakes().second());
    ask(
        c,
        contract,
        new Step(contract.side, id, Step.Kind.SETTLE, Blob.EMPTY, gain, Hash.ZERO),
        Route.ANY,
        settle.scope(),
        deals);
    return null;
  }

  static @Nullable Reply reroute(
      ContractContext c, long id, Command.Reroute reroute, TokenDeals deals) {
    ContractState contract = find(c, reroute.contract());
    if (isRepeat(c, contract, id, reroute)) {
      return underWay(contract, id);
    }
    Step step = ContractMoves.plainMove(contract.side, id);
    requireOpen(c, contract, step);
    Refusal.WRONG_STATE.unless(
        contract.side == Side.FIRST
            || (reroute.scope().ratePpm() == null && !reroute.route().stay()),
        "the other end pays the hubs, so only it can name a price or choose to stay");
    ask(c, contract, step, reroute.route(), reroute.scope(), deals);
    return null;
  }

  static @Nullable Reply freeze(ContractContext c, long id, Command.Freeze freeze) {
    Reply.Done done = c.requests.begin(id, freeze);
    if (done != null) {
      return done;
    }
    ContractState contract = find(c, freeze.contract());
    if (c.directory.edition().hasThaws() && !contract.funding.leases().isEmpty()) {
      contract.thaws.bar();
    }
    if (ContractThaws.isOut(contract, c.height())) {
      c.requests.follow(contract.address, id);
      contract.markReady();
      return null;
    }
    Status.Contract status = contract.dispute().status();
    if (status != null) {
      done = new Reply.Done(contract.address, status.shown().number(), null);
      c.requests.succeed(id, done);
      return done;
    }
    Refusal.WRONG_STATE.unless(
        contract.isDisputed() || !contract.funding.leases().isEmpty(),
        "the contract holds no money");
    ContractClaims.claim(c, contract, ContractClaims.ALONE);
    c.requests.follow(contract.address, id);
    return null;
  }

  static Reply.Done decide(ContractContext c, Command.Decide decide, TokenDeals deals) {
    ContractState contract = find(c, decide.contract());
    Ask ask = contract.asks.get(new StepId(contract.side.other(), decide.ask()));
    Runnable decision = () -> ContractAsks.decide(c, contract, decide);
    boolean setsALimit = decide.approve() && decide.limit() != 0;
    if (setsALimit) {
      Portfolios.checkLimit(c, contract, decide.limit(), deals.limit());
      if (ask == null) {
        decision.run(); // It refuses an ask that has yet to come, which no approver could be shown.
      }
      c.proposals.admit(Proposal.UNWEIGHED);
    }
    if (decide.approve() && ask != null && ask.stage() == Ask.Stage.WAITING) {
      AskBases.requireCurrent(!AskBases.isStale(contract, ask));
      new ContractSteps(c, contract)
          .requireWithin(setsALimit ? decide.limit() : contract.margining.limit(), ask.step());
      Consents.require(c, contract, ask.step());
      deals.agree(contract, ask.step(), null, decision);
    } else {
      decision.run();
    }
    if (setsALimit) {
      contract.margining.setLimit(decide.limit());
    }
    return new Reply.Done(decide.contract(), c.height(), null);
  }

  static Reply.Done setLimit(ContractContext c, Command.SetLimit set, TokenDeals deals) {
    ContractState contract = find(c, set.contract());
    Portfolios.checkLimit(c, contract, set.limit(), deals.limit());
    c.proposals.admit(Proposal.UNWEIGHED);
    contract.margining.setLimit(set.limit());
    return new Reply.Done(contract.address, c.height(), null);
  }

  static Reply.Done acceptRate(ContractContext c, Command.AcceptRate accept, TokenDeals deals) {
    ContractState contract = find(c, accept.contract());
    deals.make(contract, null, accept.ratePpm(), () -> HubPrices.accept(c, accept));
    if (deals.limit() == null) {
      Consents.onRateAccepted(c, contract);
    }
    return new Reply.Done(contract.address, c.height(), null);
  }

  static Reply.Done withdrawAsk(ContractContext c, Command.WithdrawAsk ask) {
    ContractAsks.withdraw(c, find(c, ask.contract()), ask.ask(), ask.reason());
    return new Reply.Done(ask.contract(), c.height(), null);
  }

  static ContractState find(ContractContext c, Hash address) {
    ContractState contract = c.contracts.get(address);
    if (contract == null) {
      throw Refusal.NOT_FOUND.because("no such contract");
    }
    return contract;
  }

  private static void ask(
      ContractContext c,
      ContractState contract,
      Step step,
      Route route,
      Ask.Scope scope,
      TokenDeals deals) {
    ContractAsks.tryOut(c, contract, step);
    deals.agree(
        contract, step, scope.ratePpm(), () -> ContractAsks.ask(c, contract, step, route, scope));
  }

  /** Not measured against the lease's stakes: a move to a smaller lease may be under way. */
  private static boolean needsMore(ContractContext c, ContractState contract, Step step) {
    ContractSteps held = new ContractSteps(c, contract);
    return !held.needsAfter(ContractMoves.plainMove(contract.side, 0))
        .covers(held.needsAfter(step));
  }

  private static void requireOpen(ContractContext c, ContractState contract, Step step) {
    ContractAsks.check(c, contract, step);
    Refusal.WRONG_STATE.unless(contract.isOpened(), "the contract is not open yet");
  }

  private static boolean isRepeat(
      ContractContext c, ContractState contract, long id, Command.Once command) {
    return ContractRepeats.isRepeat(c, contract, id, false, c.requests.tie(id, command));
  }

  private static @Nullable Reply underWay(ContractState contract, long id) {
    Ask ask = contract.asks.get(new StepId(contract.side, id));
    return ask != null && ask.stage() == Ask.Stage.WAITING ? Reply.Pending.APPROVAL : null;
  }
}
