package org.keelrow.protocol.party;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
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
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * Puts a contract on a new lease: an open, a re-route, or a change of collateral. The first end
 * arms the lease and then proposes the version that names it; the old one is then closed at its
 * stakes.
 */
final class ContractMoves {
  private static final int MOST_ATTEMPTS = 4;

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
    if (move == null
        || contract.side != Side.FIRST
        || contract.isDisputed()
        || contract.queue.values().stream().anyMatch(step -> step.kind() == Step.Kind.MOVE)) {
      return;
    }
    LeaseState candidate = contract.candidate == null ? null : c.lease(contract.candidate);
    if (candidate != null && (Grounds.isSpent(candidate) || Grounds.mayBack(c, candidate))) {
      c.setup.opens().answered(contract.address, c.height);
    }
    try {
      if (candidate == null || Grounds.isSpent(candidate)) {
        attempt(c, contract, move, candidate);
      } else if (Grounds.mayBack(c, candidate)) {
        contract.queue.put(
            ContractState.StepId.of(move.step()), move.step().onto(candidate.address));
      }
    } catch (Refused refused) {
      c.setup.opens().answered(contract.address, c.height);
      ContractOutcomes.drop(c, contract, move.step(), Reply.Failed.of(refused));
    }
  }

  static void finished(ContractState contract) {
    contract.candidate = null;
    contract.attempts = 0;
    contract.avoid.clear();
  }

  /** A hub will not renew the backing lease: looks for a path without it. */
  static void leave(Context c, LeaseState lease, int hub) {
    ContractState contract = lease.collected ? null : c.contractOf(lease);
    if (contract != null
        && !contract.stay
        && c.policy().trading().reroute()
        && contract.versions.held.lease().equals(lease.address)
        && moveUnprompted(c, contract)) {
      contract.avoid.add(hub);
    }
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
  static void expect(Context c, LeaseState lease) {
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
      long id = Requests.idOf("move", out -> out.put(contract.address).count(contract.leasesMade));
      ContractAsks.ask(c, contract, plainMove(Side.FIRST, id), Route.ANY);
    }
    return may;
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
    Amounts stakes = new ContractSteps(c, contract).needsAfter(move.step());
    List<Integer> hubs = chosen ? move.route().via() : List.of();
    if (!chosen) {
      if (failed != null) {
        // With no hub to blame, the first one goes.
        int hub = failed.partyAt(Math.clamp(failed.declinedBy, 1, failed.terms.hubs()));
        if (!contract.avoid.contains(hub)) {
          contract.avoid.add(hub);
        }
      }
      hubs = findPath(c, contract, stakes);
    }
    if (failed != null && busy && (chosen || hubs.isEmpty())) {
      long at = c.margins.askAgain(failed.since, contract.attempts, failed.address);
      if (c.height < at) {
        contract.wakeBy(at);
        return;
      }
      hubs = hubsOf(failed);
    }
    Refusal.NO_PATH.unless(
        !hubs.isEmpty(),
        (failed == null || failed.reason.isEmpty() ? "" : failed.reason + "; ")
            + "no "
            + (contract.avoid.isEmpty() && !contract.isOpened() ? "" : "other ")
            + "path of hubs can carry "
            + Amounts.dollars(stakes.total()));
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

  /**
   * A resize stays on its path if it can; a re-route leaves all its hubs, or else at least one.
   * Empty if there is no path.
   */
  private static List<Integer> findPath(Context c, ContractState contract, Amounts stakes) {
    LeaseState backing = contract.isOpened() ? c.lease(contract.versions.held.lease()) : null;
    List<Integer> old = backing == null ? List.of() : hubsOf(backing);
    boolean resize = !stakes.equals(contract.stakes);
    if (backing != null && resize && contract.attempts == 0 && backing.pot() == null) {
      return old;
    }
    List<List<Integer>> shunned = new ArrayList<>();
    if (backing != null && !resize && contract.avoid.isEmpty()) {
      shunned.add(old);
      old.forEach(hub -> shunned.add(List.of(hub)));
    }
    if (shunned.isEmpty() || requireNonNull(backing).pot() != null) {
      shunned.add(List.of());
    }
    long maxRate = c.policy().trading().maxRatePpm();
    for (List<Integer> shun : shunned) {
      List<Integer> hubs =
          Paths.cheapest(
              c.directory,
              c.account,
              contract.peer(),
              stakes.total(),
              maxRate,
              hub -> shun.contains(hub) || contract.avoid.contains(hub),
              hub -> hasRoomWith(c, hub, stakes));
      if (!hubs.isEmpty()) {
        return hubs;
      }
    }
    return List.of();
  }

  private static List<Integer> hubsOf(LeaseState lease) {
    return lease.terms.parties().subList(1, lease.terms.hubs() + 1);
  }

  private static boolean hasRoomWith(Context c, int hub, Amounts stakes) {
    Integer id = c.directory.neighbours(c.account).get(hub);
    ChannelState channel = id == null ? null : c.channels.get(id);
    return channel != null
        && channel.isUsable()
        && channel
            .free(channel.versions.held)
            .covers(Amounts.seenBy(channel.side, stakes.first(), stakes.second()));
  }
}
