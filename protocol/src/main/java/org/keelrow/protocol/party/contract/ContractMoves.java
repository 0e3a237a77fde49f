package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.account.Requests;
import org.keelrow.protocol.party.lease.Grounds;
import org.keelrow.protocol.party.lease.LeaseChecks;
import org.keelrow.protocol.party.lease.LeaseDrafts;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.SpareLeases;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * Puts a contract on a new lease: an open, a re-route, or a change of collateral. The first end
 * arms the lease and then proposes the version that names it; the old one is then closed at its
 * stakes.
 */
public final class ContractMoves {
  private static final int MOST_ATTEMPTS = 4;

  /** The second end's limit on leases that back nothing. One torn try must not stop the next. */
  private static final int MOST_SPARES = 2;

  private static final int UNPROMPTED = 0x6d6f7665;

  private ContractMoves() {}

  /** The move that the first end is carrying out: the first that was granted. */
  static @Nullable Ask current(ContractState contract) {
    for (Ask ask : contract.asks) {
      if (ask.step().kind() == Step.Kind.MOVE && ask.stage() == Ask.Stage.GRANTED) {
        return ask;
      }
    }
    return null;
  }

  static void advance(Context c, ContractState contract) {
    Ask move = current(contract);
    if (move == null && contract.candidate != null) {
      // However its move ended, a lease must not be kept for it.
      finished(contract);
      contract.leasesBehind = true;
      c.contracts.changed(contract);
    }
    if (move == null || contract.side != Side.FIRST || contract.isDisputed()) {
      return;
    }
    LeaseState candidate = contract.candidate == null ? null : c.lease(contract.candidate);
    if (contract.queue.values().stream().anyMatch(step -> step.kind() == Step.Kind.MOVE)) {
      if (candidate != null) {
        limitTheWait(c, contract, move.step(), candidate.terms.armBy());
      }
      return;
    }
    if (candidate != null && (Grounds.isSpent(candidate) || Grounds.mayBack(c, candidate))) {
      c.setup.opens().answered(contract.address, c.height);
    }
    try {
      if (candidate == null || Grounds.isSpent(candidate)) {
        attempt(c, contract, move, candidate);
      } else if (Grounds.mayBack(c, candidate)) {
        c.pathFailures.armed(candidate);
        contract.queue.put(
            ContractState.StepId.of(move.step()), move.step().onto(candidate.address));
        contract.wakeBy(candidate.terms.armBy() + c.margins.optionWait() - c.margins.window());
      }
    } catch (Refused refused) {
      c.setup.opens().answered(contract.address, c.height);
      if (isUnprompted(move.step()) && move.step().by() == Side.FIRST) {
        HubPrices.onStuck(c, contract);
      }
      ContractOutcomes.drop(c, contract, move.step(), Reply.Failed.of(refused));
    }
  }

  static void finished(ContractState contract) {
    contract.candidate = null;
    contract.attempts = 0;
    contract.avoid.clear();
  }

  /** A hub will not renew the backing lease: looks for a path without it. */
  public static void leave(Context c, LeaseState lease, int hub) {
    if (leave(c, lease)) {
      c.contractOf(lease).avoid.add(hub);
    }
  }

  /** Starts to move a contract off its backing lease, and says whether it could. */
  static boolean leave(Context c, LeaseState lease) {
    ContractState contract = lease.collected ? null : c.contractOf(lease);
    return contract != null
        && mayLeave(c, contract)
        && contract.versions.held.lease().equals(lease.address)
        && moveUnprompted(c, contract);
  }

  static boolean mayLeave(Context c, ContractState contract) {
    return !contract.stay && c.policy().trading().reroute();
  }

  /** Whether the first end's owner asked for a new path: an open, or a re-route of its own. */
  static boolean isOwnersChoice(Step move) {
    return move.by() == Side.FIRST && move.operation().size() == 0 && !isUnprompted(move);
  }

  /** Frees collateral that the contract no longer needs. */
  static void shrink(Context c, ContractState contract) {
    Amounts needed =
        c.rulesOf(contract).stakes(contract.terms.params(), contract.versions.held.state());
    if (contract.side == Side.FIRST && needed.total() > 0 && !needed.equals(contract.stakes)) {
      moveUnprompted(c, contract);
    }
  }

  /** Refuses a lease unless the second end has agreed to put up exactly these stakes. */
  public static void expect(Context c, LeaseState lease) {
    ContractState contract = c.contract(lease.terms.contract());
    if (contract == null || contract.side != Side.SECOND || contract.peer() != lease.partyAt(0)) {
      throw Refusal.NOT_FOUND.because("no such contract");
    }
    Step plain = plainMove(Side.FIRST, 0);
    ContractAsks.check(c, contract, plain);
    Refusal.OVERLOADED.unless(
        contract.leases.size() < LeaseChecks.MOST_PER_CONTRACT, "too many leases");
    List<Step> agreed = new ArrayList<>(contract.isOpened() ? List.of(plain) : List.of());
    for (Ask ask : contract.asks) {
      if (ask.step().kind() == Step.Kind.MOVE && ContractSteps.isAgreed(contract, ask)) {
        agreed.add(ask.step());
      }
    }
    ContractSteps steps = new ContractSteps(c, contract);
    Refusal.OVERLOADED.unless(
        !contract.isOpened() || SpareLeases.count(c, contract) < MOST_SPARES,
        "earlier leases of this contract have not ended yet");
    Refusal.DECLINED.unless(
        agreed.stream().anyMatch(step -> steps.needsAfter(step).equals(lease.terms.stakes())),
        "not the agreed stakes");
  }

  static Step plainMove(Side by, long id) {
    return new Step(by, id, Step.Kind.MOVE, Blob.EMPTY, 0, Hash.ZERO);
  }

  private static boolean moveUnprompted(Context c, ContractState contract) {
    boolean may =
        current(contract) == null
            && contract.phase() == ContractView.Phase.LIVE
            && !ContractSteps.isMature(c, contract)
            && ContractAsks.hasRoom(contract, Side.FIRST);
    if (may) {
      long id =
          Requests.idOf("move", out -> out.put(contract.address).count(contract.leasesMade))
                  << Integer.SIZE
              | UNPROMPTED;
      ContractAsks.ask(c, contract, plainMove(Side.FIRST, id), Route.ANY);
    }
    return may;
  }

  /** The id of a move that the node began by itself ends in a tag. */
  private static boolean isUnprompted(Step move) {
    return (int) move.id() == UNPROMPTED;
  }

  /**
   * The new lease holds a stake until a version names it. Once signed, only a claim can end that.
   */
  private static void limitTheWait(Context c, ContractState contract, Step move, long armBy) {
    if (!contract.isPending(ContractState.StepId.of(move))) {
      if (c.hasWaited(contract, armBy + c.margins.optionWait())) {
        ContractOutcomes.drop(
            c, contract, move, new Reply.Failed(Refusal.EXPIRED, "the other end did not answer"));
      }
    } else if (c.hasWaited(contract, armBy - c.margins.window() + c.margins.stakeWait())) {
      ContractClaims.claim(c, contract, "the other end never answered a change of path");
    }
  }

  private static void attempt(
      Context c, ContractState contract, Ask move, @Nullable LeaseState failed) {
    boolean chosen = !move.route().via().isEmpty();
    boolean busy = failed != null && failed.declinedFor == Refusal.OVERLOADED;
    if (contract.candidate != null) {
      Refusal code = failed == null ? Refusal.EXPIRED : failed.declinedFor;
      code.unless(
          (busy || !chosen) && contract.attempts < MOST_ATTEMPTS,
          failed == null || failed.reason.isEmpty() ? "the lease did not arm" : failed.reason);
    }
    Refusal.OVERLOADED.unless(
        move.step().by() == Side.FIRST
            || contract.attempts > 0
            || ContractAsks.needsApproval(contract, move)
            || SpareLeases.count(c, contract) == 0,
        "an earlier lease of this contract has not ended yet");
    Amounts stakes = new ContractSteps(c, contract).needsAfter(move.step());
    long limit = HubPrices.limit(c, contract, move.step());
    IntPredicate risen = hub -> HubPrices.hasRisen(c, contract, move.step(), hub);
    List<Integer> hubs = chosen ? move.route().via() : List.of();
    if (!chosen) {
      if (failed != null) {
        c.pathFailures.failed(c, failed);
      } else if (contract.attempts == 0) {
        c.pathFailures.forget(contract.address);
      }
      hubs =
          MovePaths.find(c, contract, stakes, risen)
              .filter(path -> HubPrices.published(c, path) <= limit)
              .findFirst()
              .or(() -> MovePaths.find(c, contract, stakes).findFirst())
              .orElse(List.of());
    }
    if (failed != null
        && busy
        && (chosen || hubs.isEmpty() || hubs.contains(PathFailures.blamedFor(failed)))) {
      long at = c.margins.askAgain(failed.since, contract.attempts, failed.address);
      if (c.height < at) {
        contract.wakeBy(at);
        return;
      }
      // Another path through the busy hub helps only if it was named falsely.
      hubs = hubs.isEmpty() || contract.attempts == 1 ? MovePaths.hubsOf(failed) : hubs;
    }
    Refusal.NO_PATH.unless(
        !hubs.isEmpty(),
        (failed == null || failed.reason.isEmpty() ? "" : failed.reason + "; ")
            + "no "
            + (failed == null && !contract.isOpened() ? "" : "other ")
            + "path of hubs can carry "
            + Amounts.dollars(stakes.total()));
    long price = HubPrices.published(c, hubs);
    if (hubs.stream().anyMatch(risen::test)) {
      throw Refusal.RATE_TOO_LOW.because(
          "a hub has raised its rate since this was asked, and the path now costs %s a year"
              .formatted(HubPrices.percent(price)));
    }
    if (price > limit) {
      throw Refusal.RATE_TOO_LOW.because(
          "the hubs ask %s a year, and the first end has accepted %s"
              .formatted(HubPrices.percent(price), HubPrices.percent(limit)));
    }
    Refusal.OVERLOADED.unless(
        contract.leases.size() < LeaseChecks.MOST_PER_CONTRACT,
        "earlier leases of this contract have not ended yet");
    if (waitsForItsTurn(c, contract, hubs)) {
      contract.wakeBy(c.height + 1);
      return;
    }
    List<Integer> via = hubs;
    contract.candidate =
        ContractSteps.guarded(() -> LeaseDrafts.open(c, contract, via, stakes, move.route()))
            .address;
    contract.attempts++;
    c.changed(contract);
  }

  /** Only the first try of an open waits: any other move may have a deadline to meet. */
  private static boolean waitsForItsTurn(Context c, ContractState contract, List<Integer> hubs) {
    return contract.leasesMade == 0
        && c.height < c.margins.lastTurn(contract.since)
        && !c.setup.opens().tryBegin(contract.address, hubs, c.height);
  }
}
