package org.keelrow.protocol.party.contract;

import java.util.List;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Approval of steps before anyone signs them, by the other end's owner or its standing policy. */
final class ContractAsks {
  private static final int MOST_WITH_REJECTED = 64;
  private static final int MOST_INVITATIONS = 100_000;

  /** Invitations that came to nothing, whose records stay as long as all history. */
  private static final int MOST_FAILED = 500_000;

  private static final int WAITING_FOR_ANYONE = 16;
  private static final int FAILED_FOR_ANYONE = 256;

  private static final String OVER = "that ask has been withdrawn or rejected";
  private static final String BEFORE_REASON = ContractView.REJECTED_HERE + ": ";

  private ContractAsks() {}

  /** The first end pays for both leases while a move lasts, so only its own moves are free. */
  static boolean needsApproval(ContractState contract, Step step) {
    return step.by() == Side.SECOND || !ContractSteps.isPlainMove(contract, step);
  }

  /** Whether it changes the contract's state, or is the second end's choice of hubs or term. */
  static boolean isMoreThanAnyPath(ContractState contract, Ask ask) {
    return !ContractSteps.isPlainMove(contract, ask.step())
        || (ask.step().by() == Side.SECOND && !ask.route().equals(Route.ANY));
  }

  static void ask(ContractContext c, ContractState contract, Step step, Route route) {
    ask(c, contract, step, route, Ask.Scope.USUAL);
  }

  static void ask(
      ContractContext c, ContractState contract, Step step, Route route, Ask.Scope scope) {
    Refusal.OVERLOADED.unless(
        c.askLimits.hasRoom(c, contract, step), "too many requests wait for the other end");
    boolean free = !needsApproval(contract, step);
    if (!free) {
      c.askLimits.makeWay(c, contract);
    }
    // A change of path alone gives nobody an option.
    long lifetimeMs = free && scope.lifetimeMs() == 0 ? Long.MAX_VALUE : scope.lifetimeMs();
    Ask ask =
        new Ask(
            step,
            route,
            Math.min(c.margins.askExpiry(c.height(), lifetimeMs), scope.until()),
            free ? Ask.Stage.GRANTED : Ask.Stage.SENT,
            AskBases.basisFor(contract, step, scope));
    contract.asks.put(ask);
    noteTheTime(c, contract, scope.until());
    if (ContractMoves.isOwnersChoice(step) && step.kind() == Step.Kind.MOVE) {
      HubPrices.onAsked(c, contract, step, scope);
    }
    contract.waits.progressed(c.height());
    if (!free) {
      send(c, contract, ask);
    }
  }

  static void onRequest(ContractContext c, int from, ContractMessage.Request request) {
    Ask ask = request.ask();
    Step step = ask.step();
    ContractTerms terms = request.terms();
    if (terms.account(step.by()) != from
        || terms.account(step.by().other()) != c.account
        || !step.lease().isZero()) {
      return;
    }
    ContractState contract = c.contracts.get(request.contract());
    StepId id = StepId.of(step);
    Ask known = contract == null ? null : contract.asks.get(id);
    if (contract != null && known != null) {
      reply(c, contract, known);
    } else if (contract == null
        || (contract.recent.get(id) == null
            && !AskBases.isEarly(contract, ask)
            && (contract.isFrozen() || !contract.isDisputed()))) {
      try {
        take(c, contract != null ? contract : invite(c, request), ask);
      } catch (Refused refused) {
        if (contract != null) {
          MarginSteps.onRefused(c, contract, step, refused);
        }
        c.outbox.send(
            from,
            contract == null
                ? new ContractMessage.Deny(request.contract(), step.by(), step.id(), refused.code())
                : denial(c, contract, step, refused.code()));
      }
    }
  }

  static void onGrant(ContractContext c, ContractState contract, long id) {
    Ask ask = contract.asks.get(new StepId(contract.side, id));
    if (ask == null) {
      repeatEnding(c, contract, id);
    } else if (ask.stage() != Ask.Stage.GRANTED && !endIfDearer(c, contract, ask)) {
      grant(c, contract, ask);
    }
  }

  /** The other end may be away, or no longer know an open that it has granted. */
  static void askAgain(ContractContext c, ContractState contract, Ask open) {
    contract.asks.put(open.at(Ask.Stage.SENT));
    contract.waits.progressed(c.height());
    send(c, contract, open.at(Ask.Stage.SENT));
  }

  static void onDeny(ContractContext c, ContractState contract, ContractMessage.Deny deny) {
    Ask ask = contract.asks.get(new StepId(deny.by(), deny.id()));
    if (ask == null && deny.by() == contract.side && deny.code() == Refusal.NEEDS_APPROVAL) {
      repeatEnding(c, contract, deny.id());
    }
    if (ask == null || ask.stage() == Ask.Stage.REJECTED) {
      return;
    }
    if (deny.code() != Refusal.NEEDS_APPROVAL) {
      String detail =
          whatBecameOf(contract, deny) + (deny.reason().isEmpty() ? "" : ": " + deny.reason());
      Reply.Failed failed = new Reply.Failed(deny.code(), detail);
      if (!Endings.isByRelease(contract, ask)) {
        ContractOutcomes.drop(c, contract, ask.step(), failed);
      } else if (deny.by() != contract.side) {
        // This end's release can still land, so the ask stays open until the pot has paid.
        AskBases.ended(c, contract, deny.id(), failed);
      }
    } else if (deny.by() == contract.side && ask.stage() == Ask.Stage.SENT) {
      contract.asks.put(ask.at(Ask.Stage.WAITING));
      ContractRepeats.resolve(c, contract, ask.step(), Reply.Pending.APPROVAL);
    }
  }

  /** The other end still holds an ask of this end's. If that has failed, it has missed the news. */
  private static void repeatEnding(ContractContext c, ContractState contract, long id) {
    Refusal code;
    if (contract.phase() instanceof Phase.Failed(Refusal why, _)) {
      code = why;
    } else if (c.requests.table.get(id) instanceof RequestState request
        && request.failed() instanceof Reply.Failed failed) {
      code = failed.code();
    } else {
      return;
    }
    c.outbox.send(
        contract.peer(), new ContractMessage.Deny(contract.address, contract.side, id, code));
  }

  private static String whatBecameOf(ContractState contract, ContractMessage.Deny deny) {
    if (deny.code() == Refusal.STALE) {
      return "the contract, or what this can cost the other end, has changed since it was asked;"
          + " look at it and ask again";
    } else if (deny.by() != contract.side) {
      return switch (deny.code()) {
        case REJECTED -> "the other end gave it up";
        case EXPIRED -> ContractView.EXPIRED;
        case RATE_TOO_LOW -> "the hubs ask more than the other end, which pays them, has accepted";
        case NO_PATH, NO_CAPACITY -> "no hubs were found to carry it";
        default -> "the other end could not carry it out";
      };
    }
    return deny.code() == Refusal.REJECTED && !contract.isOpened()
        ? ContractView.REJECTED
        : ContractView.REFUSED;
  }

  /** The owner's decision on what the other end asked for. */
  static void decide(ContractContext c, ContractState contract, Command.Decide decision) {
    long id = decision.ask();
    boolean approve = decision.approve();
    StepId step = new StepId(contract.side.other(), id);
    Ask ask = contract.asks.get(step);
    if (ask == null && AskBases.wasRejected(c, contract, id)) {
      Refusal.WRONG_STATE.unless(!approve, OVER);
    } else if (ask == null) {
      if (!approve || contract.recent.get(step) == null) {
        AskBases.requireUnused(c, contract, id);
        throw Refusal.NOT_FOUND.because("nothing with this id waits for approval");
      }
    } else if (ask.stage() != Ask.Stage.WAITING) {
      Refusal.WRONG_STATE.unless(
          approve == (ask.stage() == Ask.Stage.GRANTED),
          approve ? OVER : "it has been approved; withdraw the approval instead");
    } else if (approve) {
      AskBases.requireCurrent(!AskBases.isStale(contract, ask));
      if (contract.isFrozen()) {
        tryOut(c, contract, ask.step());
      }
      Refusal.EXPIRED.unless(c.height() <= decision.until(), "the time to approve it has passed");
      AskBases.spend(c, contract, id);
      noteTheTime(c, contract, decision.until());
      // The other end's ask is kept for a window after its expiry.
      grant(c, contract, ask.until(Math.max(0, decision.until() - c.margins.window())));
      reply(c, contract, ask.at(Ask.Stage.GRANTED));
    } else {
      String words =
          decision.reason().isEmpty()
              ? ContractView.REJECTED_HERE
              : BEFORE_REASON + decision.reason();
      close(c, contract, ask, new Reply.Failed(Refusal.REJECTED, words));
    }
  }

  /**
   * Only a signature binds, so until this end has given one it may change its mind. The other end
   * chooses its own ids and could copy one of this end's, so an id may stand for two.
   */
  static void withdraw(ContractContext c, ContractState contract, long id, String reason) {
    List<Ask> asks =
        contract.asks.all().stream()
            .filter(ask -> ask.step().id() == id)
            .filter(ask -> ask.step().by() == contract.side || ask.stage() == Ask.Stage.GRANTED)
            .toList();
    Refusal.NOT_FOUND.unless(!asks.isEmpty(), "this end has no open ask or approval with this id");
    for (Ask ask : asks) {
      StepId step = StepId.of(ask.step());
      Refusal.WRONG_STATE.unless(
          !contract.isPending(step)
              && contract.overtaken(step) == null
              && !Endings.isByRelease(contract, ask),
          "too late: this end has signed it");
    }
    asks.forEach(ask -> withdraw(c, contract, ask, reason));
  }

  private static void withdraw(ContractContext c, ContractState contract, Ask ask, String reason) {
    if (ask.step().by() != contract.side) {
      // The ask can outlast its approval, and trust would approve a repeat of it.
      AskBases.shown(c, contract, ask.step().id());
    } else if (contract.isOpened() && ContractMoves.isUnprompted(ask.step())) {
      // The node's next move would otherwise have the same id, unless this one had a lease.
      contract.funding.skipALease();
    }
    Reply.Failed withdrawn = new Reply.Failed(Refusal.REJECTED, reason);
    if (ask.step().by() == contract.side
        && !c.lacksRules(contract)
        && DueOperations.isDue(c, contract, ask.step())) {
      // The node would otherwise ask again in this block, under the same id.
      AskBases.spend(c, contract, ask.step().id());
      AskBases.ended(c, contract, ask.step().id(), withdrawn);
    }
    ContractOutcomes.drop(c, contract, ask.step(), withdrawn);
  }

  /** The last height at which this end holds to an ask. */
  static long lastHeight(ContractContext c, ContractState contract, Ask ask) {
    long last =
        (Endings.isByRelease(contract, ask) ? c.margins.expiry(ask.expiry() + 1) : ask.expiry())
            + (ask.step().by() == contract.side ? 0 : c.margins.window());
    long untilMs = contract.isOpened() ? 0 : contract.asks.openUntilMs();
    return untilMs == 0
        ? last
        : Math.min(last, c.directory.times().heightAt(untilMs, c.params.blockMs()).orElse(last));
  }

  /**
   * An owner's end for an open stands for a time, which comes no later if the ledger stands still.
   */
  private static void noteTheTime(ContractContext c, ContractState contract, long until) {
    if (until != Long.MAX_VALUE && !contract.isOpened()) {
      c.directory
          .times()
          .of(until, c.params.blockMs())
          .ifPresent(ms -> contract.asks.openUntil(Math.max(1, ms)));
    }
  }

  /** Ends asks that are expired or stale, repeats this end's, and queues those that are granted. */
  static void advance(ContractContext c, ContractState contract, boolean repeat) {
    for (Ask ask : contract.asks.all()) {
      Step step = ask.step();
      boolean own = step.by() == contract.side;
      long expiry = lastHeight(c, contract, ask);
      if (c.height() > expiry
          && Endings.isByRelease(contract, ask)
          && c.port.hasLeaseStatusesWaiting()) {
        // One of them may say that the release has paid.
        contract.wakeBy(c.height() + 1);
        continue;
      }
      if (c.height() > expiry) {
        if (ask.stage() == Ask.Stage.REJECTED) {
          contract.asks.forget(ask);
        } else {
          ContractOutcomes.drop(
              c, contract, step, new Reply.Failed(Refusal.EXPIRED, ContractView.EXPIRED));
        }
        continue;
      }
      contract.wakeBy(expiry + 1);
      if (ask.stage() != Ask.Stage.REJECTED
          && !Endings.isByRelease(contract, ask)
          && AskBases.isStale(contract, ask)) {
        ContractOutcomes.drop(c, contract, step, AskBases.STALE);
        continue;
      }
      if (!own && ask.stage() == Ask.Stage.WAITING) {
        if (approveIfNowDue(c, contract, ask)) {
          continue;
        }
        // Its withdrawal may have been lost, and the asker answers this by repeating that.
        if (repeat) {
          reply(c, contract, ask);
        }
        contract.wakeBy(c.margins.retry(contract.waits.since(), c.height() + c.margins.window()));
        if (contract.asks.consentTo(StepId.of(step)) == null) {
          Consents.note(c, contract, step, Consent.By.PERSON); // Releases up to 0.6.0 saved none.
        } else {
          endIfDearer(c, contract, ask);
        }
        continue;
      }
      boolean move = step.kind() == Step.Kind.MOVE;
      if (own && (ask.stage() != Ask.Stage.GRANTED || (move && contract.side == Side.SECOND))) {
        if (repeat) {
          send(c, contract, ask);
        }
        contract.wakeBy(c.margins.retry(contract.waits.since(), c.height()));
      } else if (own && !move && !contract.isDisputed() && Pacing.mayPropose(c, contract, step)) {
        contract.inFlight.queue.putIfAbsent(StepId.of(step), step);
      }
    }
  }

  /**
   * Whether the other end's ask needs no person, because the rules make its step due. A route is
   * somebody's choice. The step must have been tried out.
   */
  private static boolean isDue(ContractContext c, ContractState contract, Ask ask) {
    return ask.route().equals(Route.ANY)
        && (DueOperations.isDue(c, contract, ask.step())
            || MarginSteps.isDue(c, contract, ask.step()));
  }

  /** The limit may have been raised, or a month have matured, while a margin step has waited. */
  private static boolean approveIfNowDue(ContractContext c, ContractState contract, Ask ask) {
    if (!MarginSteps.isNobodysTrade(c, contract, ask.step())) {
      return false;
    }
    try {
      tryOut(c, contract, ask.step());
    } catch (Refused _) {
      return false; // It is dropped as outdated, or waits for a thaw.
    }
    boolean due = isDue(c, contract, ask);
    if (due) {
      decide(c, contract, new Command.Decide(contract.address, ask.step().id(), true));
    }
    return due;
  }

  private static boolean endIfDearer(ContractContext c, ContractState contract, Ask ask) {
    try {
      Consents.require(c, contract, ask.step());
      return false;
    } catch (Refused refused) {
      ContractOutcomes.drop(c, contract, ask.step(), Reply.Failed.of(refused));
      return true;
    }
  }

  /** Ends an ask that will not be carried out. If it was the open, the contract has failed. */
  static void close(ContractContext c, ContractState contract, Ask ask, Reply.Failed failed) {
    if (ask.stage() == Ask.Stage.REJECTED) {
      return;
    }
    Step step = ask.step();
    Pacing.onFailed(c, contract, ask);
    ContractMoves.onEnding(contract, StepId.of(step));
    if (ContractMoves.isUnprompted(step)) {
      Resizes.onFailed(c, contract, failed);
    }
    MarginSteps.onFailed(c, contract, step, failed);
    if (step.by() != contract.side) {
      if (ask.stage() == Ask.Stage.WAITING
          || (failed.code() == Refusal.REJECTED && needsApproval(contract, step))) {
        // 0.4.0 kept no record of what it showed, and trust would approve a repeat of a withdrawn
        // ask.
        AskBases.shown(c, contract, step.id());
      }
      AskBases.ended(c, contract, step.id(), failed);
    }
    // One that the owner has rejected stays in view until it expires. A withdrawn one does not.
    if (step.by() == contract.side
        || !failed.detail().startsWith(ContractView.REJECTED_HERE)
        || contract.asks.all().size() >= MOST_WITH_REJECTED) {
      contract.asks.remove(StepId.of(step));
    } else {
      contract.asks.put(ask.at(Ask.Stage.REJECTED));
    }
    if (!contract.isOpened() && !(contract.phase() instanceof Phase.Failed)) {
      contract.fail(failed);
      StepEvents.openFailed(c, contract, failed);
    } else if (contract.isOpened()) {
      AskOutcomes.failed(c, contract, ask, failed);
    }
    c.outbox.send(contract.peer(), denial(c, contract, step, failed.code()));
  }

  /**
   * Its reason is read from what was saved, so the answer to a repeat says all that the first did.
   */
  private static ContractMessage.Deny denial(
      ContractContext c, ContractState contract, Step step, Refusal code) {
    String words =
        code == Refusal.REJECTED && step.by() != contract.side
            ? AskBases.ending(c, contract, step.id())
            : "";
    String reason = words.startsWith(BEFORE_REASON) ? words.substring(BEFORE_REASON.length()) : "";
    return new ContractMessage.Deny(contract.address, step.by(), step.id(), code, reason);
  }

  /**
   * A frozen contract's pot has paid: this end's request to settle it is done, if it was by that.
   */
  static void onPaid(ContractContext c, ContractState contract, LeaseTerms lease) {
    for (Ask ask : contract.asks.all()) {
      if (ask.step().kind() == Step.Kind.SETTLE
          && lease.splitByGain(ask.step().gain()).of(contract.side) == contract.funding.payout()
          && !wasCollectedAfterItsEnd(c, contract, ask)) {
        contract.asks.remove(StepId.of(ask.step()));
        if (Endings.isByRelease(contract, ask)
            && !contract.reason().equals(ContractView.BY_AGREEMENT)) {
          ContractOutcomes.noteSettled(c, contract, ContractView.BY_AGREEMENT, ask.step().gain());
        }
        var done = new Reply.Done(contract.address, contract.standing().number(), null);
        if (ask.step().by() == contract.side) {
          c.requests.succeed(ask.step().id(), done);
        } else if (ask.stage() != Ask.Stage.REJECTED) {
          AskOutcomes.signed(c, contract, ask, ask.step(), done);
        }
      }
    }
    ContractOutcomes.dropAll(
        c, contract, new Reply.Failed(Refusal.CONTRACT_ENDED, "the contract has paid out"));
  }

  /** A matured contract's pot may be collected at the split of an ask that its maker gave up. */
  private static boolean wasCollectedAfterItsEnd(
      ContractContext c, ContractState contract, Ask ask) {
    return ask.step().by() != contract.side
        && !AskBases.ending(c, contract, ask.step().id()).isEmpty()
        && !c.lacksRules(contract)
        && ContractSteps.isMature(c, contract);
  }

  /** Refuses a step that the contract cannot take, whoever asks for it. */
  static void check(ContractContext c, ContractState contract, Step step) {
    Refusal.CONTRACT_ENDED.unless(
        !contract.phase().isOver() && !contract.standing().settled(), "the contract has ended");
    if (contract.isFrozen() && step.kind() == Step.Kind.SETTLE) {
      return;
    }
    // A record that is newer than a window has not heard of it, and would sign until it ends.
    Refusal.DISPUTED.unless(
        !contract.isDisputed()
            && (contract.isOpened() || !c.directory.hasAWindow(contract.address))
            && !c.directory.isClaimed(contract.address),
        "the contract is claimed on the ledger");
    Refusal.CONTRACT_ENDED.unless(
        !Refused.ifMalformed(() -> ContractSteps.isMature(c, contract)),
        "the contract has matured");
  }

  /** The same, and a trial of the step on the held state. */
  static void tryOut(ContractContext c, ContractState contract, Step step) {
    check(c, contract, step);
    new ContractSteps(c, contract).tryOut(step);
    Refusal.INVALID.unless(
        contract.isOpened()
            || c.rulesOf(contract).longestState(contract.terms.params())
                <= ContractVersion.MAX_STATE,
        "its state could grow too long to take an unwind; open it as several smaller contracts");
  }

  private static ContractState invite(ContractContext c, ContractMessage.Request request) {
    Step step = request.ask().step();
    Refusal.NOT_FOUND.unless(
        step.by() == Side.FIRST && step.kind() == Step.Kind.MOVE, "no such contract");
    int sender = request.terms().first();
    Refusal.OVERLOADED.unless(
        c.totals.invitations.hasRoomFor(sender, MOST_INVITATIONS, WAITING_FOR_ANYONE)
            && c.totals.failedInvitations.hasRoomFor(sender, MOST_FAILED, FAILED_FOR_ANYONE),
        "too many invitations");
    Refusal.NO_CAPACITY.unless(!c.overQuota.getAsBoolean(), "over the keepers' quota");
    Refusal.OVERLOADED.unless(
        c.policy().trading().trusted().contains(sender) || c.totals.nodeHasRoomFor(sender),
        "the keepers have no room for more invitations");
    return ContractState.unopened(request.terms(), Side.SECOND, request.reference(), false);
  }

  private static void take(ContractContext c, ContractState contract, Ask asked) {
    Step step = asked.step();
    Refusal.REJECTED.unless(!AskBases.wasRejected(c, contract, step.id()), OVER);
    Refusal.EXPIRED.unless(
        asked.expiry() >= c.height()
            && asked.expiry() <= c.margins.askExpiry(c.height()) + c.margins.window(),
        "bad expiry");
    Refusal.WRONG_STATE.unless(
        contract.isOpened() || contract.asks.isEmpty(), "the contract is not open yet");
    check(c, contract, step);
    AskBases.requireUnused(c, contract, step.id());
    AskBases.requireCurrent(!AskBases.isStale(contract, asked));
    tryOut(c, contract, step);
    MarginSteps.requireDueIfRoutine(c, contract, step);
    Refusal.OVERLOADED.unless(c.askLimits.hasRoom(c, contract, step), "too many asks");
    boolean free = !needsApproval(contract, step);
    if (!free) {
      c.askLimits.admitAsk(c, contract, step);
    }
    if (c.contracts.get(contract.address) == null) {
      c.contracts.add(contract);
      contract.waits.progressed(c.height());
    }
    Ask ask = asked.at(Ask.Stage.WAITING);
    contract.asks.put(ask);
    boolean due = isDue(c, contract, ask);
    boolean granted =
        free || due || (!References.isSpokenFor(c, contract) && Trust.approve(c, contract, step));
    if (!due) {
      Consents.note(c, contract, step, granted ? Consent.By.POLICY : Consent.By.PERSON);
    }
    if (granted) {
      grant(c, contract, ask);
      ask = ask.at(Ask.Stage.GRANTED);
    } else {
      if (!contract.isOpened()) {
        // The next in this batch must find it counted.
        c.totals.update(contract);
      }
      AskBases.shown(c, contract, step.id());
      c.journal.note(Event.Kind.APPROVAL_NEEDED, contract.address, step.id(), contract.reference);
    }
    if (granted && !contract.isOpened()) {
      // If a crash undoes this, the lease is declined and the first end asks again.
      c.outbox.send(contract.peer(), new ContractMessage.Grant(contract.address, step.id()), true);
    } else {
      reply(c, contract, ask);
    }
  }

  private static void grant(ContractContext c, ContractState contract, Ask ask) {
    long expiry = ask.expiry();
    if (ask.step().by() != contract.side) {
      References.claim(c, contract);
      if (needsApproval(contract, ask.step())) {
        boolean slow = ask.step().kind() == Step.Kind.MOVE || contract.isFrozen();
        expiry = c.margins.approvalExpiry(c.height(), slow);
      }
    }
    contract.asks.put(ask.until(expiry).at(Ask.Stage.GRANTED));
    contract.waits.progressed(c.height());
    contract.inFlight.leasesBehind |= contract.isFrozen();
  }

  private static void reply(ContractContext c, ContractState contract, Ask ask) {
    Step step = ask.step();
    Refusal code = ask.stage() == Ask.Stage.WAITING ? Refusal.NEEDS_APPROVAL : Refusal.REJECTED;
    c.outbox.send(
        contract.peer(),
        ask.stage() == Ask.Stage.GRANTED
            ? new ContractMessage.Grant(contract.address, step.id())
            : denial(c, contract, step, code));
  }

  private static void send(ContractContext c, ContractState contract, Ask ask) {
    // Asking to open binds nobody. If it is never saved, it is repeated or it expires.
    c.outbox.send(
        contract.peer(),
        new ContractMessage.Request(contract.terms, contract.reference, ask),
        !contract.isOpened());
  }
}
