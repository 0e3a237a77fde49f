package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.seam.ContractToLease;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * Puts a contract on a new lease: an open, a re-route, or a change of collateral. The first end
 * arms the lease and then proposes the version that names it; the old one is then closed at its
 * stakes.
 */
final class ContractMoves {
  /** The most leases of one contract that hold money at a time. */
  static final int MOST_LEASES = 6;

  private static final int MOST_ATTEMPTS = 4;

  /** The second end's limit on leases that back nothing. One torn try must not stop the next. */
  private static final int MOST_SPARES = 2;

  private ContractMoves() {}

  /** The move that the first end is carrying out: the first that was granted. */
  static @Nullable Ask current(ContractState contract) {
    for (Ask ask : contract.asks.all()) {
      if (ask.step().kind() == Step.Kind.MOVE && ask.stage() == Ask.Stage.GRANTED) {
        return ask;
      }
    }
    return null;
  }

  /**
   * Call it before a step's ask is removed. If that is the move under way, the next move must not
   * take over a lease whose path and price were chosen for this one.
   */
  static void onEnding(ContractState contract, StepId step) {
    Ask move = current(contract);
    if (move != null && StepId.of(move.step()).equals(step)) {
      contract.routing.finish();
      contract.inFlight.leasesBehind = true;
    }
  }

  /**
   * The contract is on a new lease. Only now does what its owner chose with a re-route apply. Call
   * it before the move's ask is removed.
   */
  static void onDone(ContractContext c, ContractState contract, Step move, boolean open) {
    contract.routing.finish();
    if (contract.side == Side.FIRST) {
      Ask ask = contract.asks.get(StepId.of(move));
      if (ask != null && isOwnersChoice(move)) {
        contract.routing.setStays(ask.route().stay());
      }
      HubPrices.onMoved(c, contract, move, open);
    }
  }

  static void advance(ContractContext c, ContractState contract) {
    Ask move = current(contract);
    if (move == null && contract.routing.candidate() != null) {
      // However its move ended, a lease must not be kept for it.
      contract.routing.finish();
      contract.inFlight.leasesBehind = true;
    }
    if (move == null || contract.side != Side.FIRST || contract.isHalted()) {
      return;
    }
    Hash trying = contract.routing.candidate();
    LeaseFacts candidate = trying == null ? null : c.port.lease(trying);
    boolean queued =
        contract.inFlight.queue.values().stream().anyMatch(step -> step.kind() == Step.Kind.MOVE);
    boolean armed = candidate != null && HeldProposals.mayName(contract, candidate);
    if (!queued
        && candidate != null
        && (candidate.isSpent() || (armed && !Pacing.lastsUntilClosed(c, contract)))) {
      c.credit.ended(Credit.Subject.contract(contract.address));
    }
    try {
      if (queued) {
        if (candidate != null) {
          watchQueued(c, contract, move.step(), candidate);
        }
      } else if (candidate != null
          && contract.routing.attempts() < MOST_ATTEMPTS
          && InterruptedOpens.wasInterrupted(c, contract, candidate)) {
        contract.routing.dropCandidate();
        contract.inFlight.leasesBehind = true;
        ContractAsks.askAgain(c, contract, move);
      } else if (candidate == null && PayingMoves.isUnderWay(c, contract)) {
        contract.wakeBy(c.margins.retry(contract.waits.since(), c.height()));
      } else if (candidate == null || candidate.isSpent()) {
        attemptOrWait(c, contract, move, candidate);
      } else if (armed) {
        c.pathFailures.clear(candidate);
        // The owner may have lowered its price since the lease was drafted.
        HubPrices.require(candidate.ratePpm(), HubPrices.limit(c, contract, move.step()));
        contract.inFlight.queue.put(StepId.of(move.step()), move.step().onto(candidate.address()));
        contract.wakeBy(candidate.terms().armBy() + c.margins.optionWait() - c.margins.window());
      } else {
        InterruptedOpens.watch(c, contract, candidate);
        goRoundSilentHub(c, contract, move, candidate);
      }
    } catch (Refused refused) {
      if (isUnprompted(move.step())) {
        HubPrices.onStuck(c, contract);
      } else if (MarginSteps.isAmongTheDue(c, contract, move.step())) {
        HubPrices.onStuck(c, contract, move.step());
      }
      ContractOutcomes.drop(c, contract, move.step(), Reply.Failed.of(refused));
    }
  }

  /**
   * Gives up a lease that waits for a silent hub, if the next try would have none. An open also
   * does so if the way round is too dear, so that its owner hears at once what that would cost.
   */
  private static void goRoundSilentHub(
      ContractContext c, ContractState contract, Ask move, LeaseFacts lease) {
    long limit = contract.isOpened() ? HubPrices.limit(c, contract, move.step()) : Long.MAX_VALUE;
    for (int hub : lease.hubs()) {
      if (c.credit.isSilent(hub)
          && move.route().via().isEmpty()
          && contract.routing.attempts() < MOST_ATTEMPTS
          && MovePaths.answering(c, contract, limit, lease.terms().stakes()).isPresent()) {
        c.port.send(new ContractToLease.HubSilent(lease.address(), hub));
        return;
      }
    }
  }

  /** A hub will not renew the lease. If that is the backing one, looks for a path without it. */
  static void leave(ContractContext c, ContractState contract, Hash lease, int hub) {
    if (leave(c, contract, lease)) {
      contract.routing.avoid(hub);
    }
  }

  /** Starts to move a contract off its backing lease, and says whether it could. */
  static boolean leave(ContractContext c, ContractState contract, Hash lease) {
    return mayLeave(c, contract)
        && contract.versions.held().lease().equals(lease)
        && moveUnprompted(c, contract);
  }

  static boolean mayLeave(ContractContext c, ContractState contract) {
    return !contract.routing.stays() && c.policy().trading().reroute();
  }

  /** Whether the first end's owner asked for a new path: an open, or a re-route of its own. */
  static boolean isOwnersChoice(Step move) {
    return move.by() == Side.FIRST && move.operation().size() == 0 && !isUnprompted(move);
  }

  /** Refuses a lease unless the second end has agreed to put up exactly these stakes. */
  static void onOffered(ContractContext c, ContractState contract, LeaseTerms lease) {
    if (contract.side != Side.SECOND || contract.peer() != lease.parties().getFirst()) {
      throw Refusal.NOT_FOUND.because("no such contract");
    }
    Step plain = plainMove(Side.FIRST, 0);
    ContractAsks.check(c, contract, plain);
    Refusal.OVERLOADED.unless(contract.funding.leases().size() < MOST_LEASES, "too many leases");
    Refusal.OVERLOADED.unless(!PayingMoves.isUnderWay(c, contract), PayingMoves.UNDER_WAY);
    List<Step> agreed = new ArrayList<>(contract.isOpened() ? List.of(plain) : List.of());
    for (Ask ask : contract.asks.all()) {
      if (ask.step().kind() == Step.Kind.MOVE && ContractSteps.isAgreed(c, contract, ask)) {
        agreed.add(ask.step());
      }
    }
    ContractSteps steps = new ContractSteps(c, contract);
    Refusal.OVERLOADED.unless(
        !contract.isOpened() || SpareStakes.count(c, contract) < MOST_SPARES,
        "earlier leases of this contract have not ended yet");
    agreed.removeIf(step -> !steps.needsAfter(step).equals(lease.stakes()));
    Refusal.DECLINED.unless(!agreed.isEmpty(), "not the agreed stakes");
    c.askLimits.admitLease(c, contract, agreed);
  }

  static void onBegun(ContractState contract, Hash lease) {
    contract.funding.add(lease, contract.side == Side.FIRST);
    if (contract.side == Side.FIRST) {
      contract.routing.attempt(lease);
    }
  }

  static Step plainMove(Side by, long id) {
    return new Step(by, id, Step.Kind.MOVE, Blob.EMPTY, 0, Hash.ZERO);
  }

  private static Refusal codeOf(LeaseFacts failed) {
    LeaseFacts.Decline decline = failed.decline();
    return decline == null ? Refusal.DECLINED : decline.code();
  }

  /** Says whether the contract could take such a move now. */
  static boolean moveUnprompted(ContractContext c, ContractState contract) {
    boolean may =
        current(contract) == null && contract.isLive() && !ContractSteps.isMature(c, contract);
    if (may) {
      long id =
          Requests.idOf(
                      "move", out -> out.put(contract.address).count(contract.funding.leasesMade()))
                  << Integer.SIZE
              | Step.MOVE_TAG;
      ContractAsks.ask(c, contract, plainMove(Side.FIRST, id), Route.ANY);
    }
    return may;
  }

  /** The id of a move that the node began by itself ends in a tag. */
  static boolean isUnprompted(Step move) {
    return move.by() == Side.FIRST && (int) move.id() == Step.MOVE_TAG;
  }

  /**
   * The new lease holds a stake until a version names it. Once signed, only a claim can end that.
   * Until then its owner can still lower the price.
   */
  private static void watchQueued(
      ContractContext c, ContractState contract, Step move, LeaseFacts candidate) {
    long armBy = candidate.terms().armBy();
    if (!contract.isPending(StepId.of(move))) {
      HubPrices.require(candidate.ratePpm(), HubPrices.limit(c, contract, move));
      if (c.waitUntil(contract, armBy + c.margins.optionWait())) {
        ContractOutcomes.drop(
            c, contract, move, new Reply.Failed(Refusal.EXPIRED, "the other end did not answer"));
      }
    } else if (c.waitUntil(contract, armBy - c.margins.window() + c.margins.stakeWait())) {
      ContractClaims.claim(c, contract, "the other end never answered a change of path");
    }
  }

  /** The directory takes each block first, and a path that mixes two blocks may fail wrongly. */
  private static void attemptOrWait(
      ContractContext c, ContractState contract, Ask move, @Nullable LeaseFacts failed) {
    try {
      attempt(c, contract, move, failed);
    } catch (Refused refused) {
      if (!c.directory.hasAChannelNewerThan(c.height())) {
        throw refused;
      }
      contract.wakeBy(c.height() + 1);
    }
  }

  /**
   * Whether the second end could have one such move follow another with no person's word at the
   * first, and leave each unfinished. None begins while a spare lease holds the first end's stake.
   */
  private static boolean mayComeAgainAndAgain(ContractContext c, ContractState contract, Ask move) {
    return MarginSteps.mayBeUnbidden(c, contract, move.step())
        || (move.step().by() == Side.SECOND && !ContractAsks.isMoreThanAnyPath(contract, move));
  }

  private static void attempt(
      ContractContext c, ContractState contract, Ask move, @Nullable LeaseFacts failed) {
    boolean chosen = !move.route().via().isEmpty();
    boolean busy = failed != null && PathFailures.isBusy(failed);
    if (contract.routing.candidate() != null) {
      Refusal code = failed == null ? Refusal.EXPIRED : codeOf(failed);
      code.unless(
          (busy || !chosen) && contract.routing.attempts() < MOST_ATTEMPTS,
          failed == null || failed.reason().isEmpty() ? "the lease did not arm" : failed.reason());
    }
    Refusal.OVERLOADED.unless(
        contract.routing.attempts() > 0
            || !mayComeAgainAndAgain(c, contract, move)
            || SpareStakes.count(c, contract) == 0,
        "an earlier lease of this contract has not ended yet");
    Consents.require(c, contract, move.step());
    Amounts stakes = new ContractSteps(c, contract).needsAfter(move.step());
    HubPrices.priceLate(c, contract, move.route().via(), stakes);
    long limit = HubPrices.limit(c, contract, move.step());
    List<Integer> hubs = chosen ? move.route().via() : List.of();
    if (!chosen) {
      if (failed != null) {
        c.pathFailures.failed(c.height(), c.margins.window(), failed);
        if (hasSilent(c, failed.hubs())) {
          c.pathFailures.clear(failed);
        }
      } else if (contract.routing.attempts() == 0
          && (contract.margining.failures() == 0
              || !MovePaths.hasUntried(c, contract, limit, stakes))) {
        // The tries of a margin step that has failed go on to other paths, while there are any.
        c.pathFailures.forget(contract.address);
      }
      hubs = MovePaths.best(c, contract, limit, stakes);
      if (!contract.isOpened()
          && (hasSilent(c, hubs) || (failed != null && hasSilent(c, failed.hubs())))) {
        requireWayRoundIsAffordable(c, contract, limit, stakes);
      }
    }
    if (failed != null
        && (hubs.isEmpty() || c.publishedRate(hubs) > limit)
        && contract.isOpened()
        && contract.funding.has(failed.address())
        && c.height() < failed.since() + c.margins.window()) {
      // Its proxy may be what leaves this end's channel too little for another path.
      contract.wakeBy(c.height() + 1);
      return;
    }
    List<List<Integer>> again =
        chosen ? List.of() : worthWaitingFor(c, contract, hubs, limit, stakes);
    if (failed != null
        && (!again.isEmpty()
            || (busy
                && (chosen || hubs.isEmpty() || hubs.contains(PathFailures.blamedFor(failed)))))) {
      long at = c.margins.askAgain(failed.since(), contract.routing.attempts(), failed.address());
      if (c.height() < at) {
        contract.wakeBy(at);
        return;
      }
      if (hubs.isEmpty() || !again.isEmpty()) {
        hubs =
            again.stream()
                .filter(path -> MovePaths.isOpen(c, contract, path, stakes))
                .findFirst()
                .orElse(busy ? failed.hubs() : hubs);
      } else if (contract.routing.attempts() == 1
          && MovePaths.isOpen(c, contract, failed.hubs(), stakes)) {
        // Another path through the busy hub helps only if it was named falsely.
        hubs = failed.hubs();
      }
    }
    String before = failed == null || failed.reason().isEmpty() ? "" : failed.reason() + "; ";
    if (hubs.isEmpty()) {
      throw Refusal.NO_PATH.because(
          "%sno %spath of hubs can carry %s"
              .formatted(
                  before,
                  failed == null && !contract.isOpened() ? "" : "other ",
                  Amounts.dollars(stakes.total())));
    }
    long price = c.publishedRate(hubs);
    HubPrices.require(price, limit, before);
    Refusal.OVERLOADED.unless(
        contract.funding.leases().size() < MOST_LEASES,
        "earlier leases of this contract have not ended yet");
    if (!chosen) {
      c.credit.watch(Credit.Subject.contract(contract.address), hubs);
    }
    if (failed == null && !Pacing.mayMove(c, contract, hubs, chosen)) {
      return;
    }
    c.port.send(
        new ContractToLease.LeaseWanted(
            contract.address,
            contract.peer(),
            hubs,
            stakes,
            move.route(),
            contract.funding.leasesMade()));
    if (move.step().by() == contract.side) {
      // From here on the lease may arm and earn interest, however the request ends.
      c.requests.uses.sink(
          contract.address,
          move.step().id(),
          StepCost.interestOfSpareLease(stakes.total(), price, c.params));
    }
  }

  /**
   * The paths that were only busy, and are better than the next one, which may be empty. An open
   * would pay a dearer path for life, so it takes one only on its last try. A move may have a
   * deadline, and takes any within its limit.
   */
  private static List<List<Integer>> worthWaitingFor(
      ContractContext c, ContractState contract, List<Integer> next, long limit, Amounts stakes) {
    List<List<Integer>> busy =
        c.pathFailures.onlyBusy(c.height(), c.margins.window(), contract.address);
    if (next.isEmpty()) {
      return busy;
    }
    long price = c.publishedRate(next);
    if (price <= limit
        && (contract.isOpened() || contract.routing.attempts() >= MOST_ATTEMPTS - 1)) {
      return List.of();
    }
    return busy.stream()
        .filter(hubs -> c.publishedRate(hubs) <= Math.min(limit, price - 1))
        .filter(hubs -> !hasSilent(c, hubs) && MovePaths.isOpen(c, contract, hubs, stakes))
        .toList();
  }

  private static boolean hasSilent(ContractContext c, List<Integer> hubs) {
    return hubs.stream().anyMatch(c.credit::isSilent);
  }

  /** With no way round a silent hub at any price, an open waits for it. */
  private static void requireWayRoundIsAffordable(
      ContractContext c, ContractState contract, long limit, Amounts stakes) {
    if (MovePaths.answering(c, contract, limit, stakes).isEmpty()) {
      MovePaths.answering(c, contract, Long.MAX_VALUE, stakes)
          .ifPresent(
              dearer ->
                  HubPrices.require(
                      c.publishedRate(dearer),
                      limit,
                      "a hub of the cheapest path does not answer; without it "));
    }
  }
}
