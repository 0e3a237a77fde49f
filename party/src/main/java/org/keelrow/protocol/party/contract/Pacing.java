package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * A step that makes work for hubs takes their credit before anything is signed: for the lease that
 * it opens, and for the one that must then close. A close has only minutes, and so cannot wait.
 */
final class Pacing {
  private static final String NO_ROOM = "a party of the path has more work than it can do";

  private Pacing() {}

  /** Whether the first try of an open or a move may begin. It may be refused instead. */
  static boolean mayMove(
      ContractContext c, ContractState contract, List<Integer> hubs, boolean chosen) {
    long latest = c.margins.lastTurn(contract.waits.since());
    List<Integer> path = through(c, contract, hubs.stream());
    if (!contract.isOpened()) {
      if (contract.funding.leasesMade() > 0) {
        return true;
      }
      long signsFrom = endOfLoneWindows(c, path, contract.waits.since());
      if (c.height() < signsFrom) {
        contract.wakeBy(signsFrom);
        return false;
      }
      // With no other path to try, it would only keep those that have credit from arming.
      Refusal.OVERLOADED.unless(
          !chosen
              || c.height() < c.margins.refusedFrom(contract.waits.since())
              || hubs.stream().noneMatch(c.credit::isOverloaded),
          NO_ROOM);
      return c.waitForCredit(contract, subject(contract), path, latest, false);
    } else if (!hasADeadline(c, contract)) {
      return waitOrRefuse(c, contract, hubs);
    }
    // That also puts a step which meets a call before those that are merely due.
    latest = Math.min(latest, c.calls.meetBy(contract.address) - c.margins.window() / 3);
    OptionalLong slot = handOffSlot(c, contract);
    if (slot.isPresent()) {
      latest = Math.min(latest, c.margins.lastMove(slot.getAsLong()));
    }
    return c.waitForCredit(contract, subject(contract), path, latest, true);
  }

  /** Whether a move keeps its place until the old lease has closed, and not only the new armed. */
  static boolean lastsUntilClosed(ContractContext c, ContractState contract) {
    return hubsToClose(c, contract).findAny().isPresent() && !hasADeadline(c, contract);
  }

  /**
   * Whether this end may sign a granted step that is no move. It may be dropped instead. One that
   * has lost its place while the other end was silent waits again.
   */
  static boolean mayPropose(ContractContext c, ContractState contract, Step step) {
    StepId id = StepId.of(step);
    if (step.kind() != Step.Kind.SETTLE
        || contract.isPending(id)
        || contract.overtaken(id) != null) {
      return true;
    }
    try {
      if (waitOrRefuse(c, contract, List.of())) {
        return true;
      }
      contract.inFlight.queue.remove(id);
    } catch (Refused refused) {
      ContractOutcomes.drop(c, contract, step, Reply.Failed.of(refused));
    }
    return false;
  }

  /** It waits only so long that the other end will not lose patience. */
  static boolean maySettleAtMaturity(ContractContext c, ContractState contract, long maturity) {
    return contract.inFlight.queue.containsKey(new StepId(contract.side, Maturities.STEP_ID))
        || c.waitForCredit(
            contract,
            subject(contract),
            through(c, contract, hubsToClose(c, contract)),
            maturity + c.margins.patience() / 2,
            false);
  }

  /** Call it before the ask is removed. */
  static void onFailed(ContractContext c, ContractState contract, Ask ask) {
    if ((ask.step().kind() == Step.Kind.SETTLE && ask.step().by() == contract.side)
        || ask.equals(ContractMoves.current(contract))) {
      c.credit.ended(subject(contract));
    }
  }

  /** One of its leases is over. */
  static void onPaid(ContractContext c, ContractState contract) {
    if (!contract.asks.hasOpen()) {
      c.credit.ended(subject(contract));
    }
  }

  /** Moves go one at a time, so one that a protective step waits behind has its deadline too. */
  private static boolean hasADeadline(ContractContext c, ContractState contract) {
    return handOffSlot(c, contract).isPresent()
        || contract.asks.all().stream()
            .map(Ask::step)
            .anyMatch(
                step ->
                    !ContractSteps.isPlainMove(contract, step)
                        && Protection.covers(c, contract, step));
  }

  private static boolean waitOrRefuse(
      ContractContext c, ContractState contract, List<Integer> newHubs) {
    Stream<Integer> hubs = Stream.concat(newHubs.stream(), hubsToClose(c, contract));
    if (c.credit.mayClose(subject(contract), hubs.distinct().toList(), contract.peer())) {
      return true;
    }
    long refusedFrom = c.margins.refusedFrom(c.height() - c.credit.blocksWaited(subject(contract)));
    Refusal.NO_CAPACITY.unless(c.height() < refusedFrom, NO_ROOM);
    contract.wakeBy(Math.min(refusedFrom, c.margins.nextTurn(c.height(), contract.address)));
    return false;
  }

  private static Stream<Integer> hubsToClose(ContractContext c, ContractState contract) {
    LeaseFacts lease = c.port.lease(contract.versions.held().lease());
    return lease == null || lease.isHandedOff() ? Stream.empty() : lease.hubs().stream();
  }

  private static OptionalLong handOffSlot(ContractContext c, ContractState contract) {
    LeaseFacts lease = c.port.lease(contract.versions.held().lease());
    return lease == null ? OptionalLong.empty() : lease.handOffSlot();
  }

  private static List<Integer> through(
      ContractContext c, ContractState contract, Stream<Integer> hubs) {
    List<Integer> path = new ArrayList<>(hubs.toList());
    path.addFirst(c.account);
    path.add(contract.peer());
    return path;
  }

  private static Credit.Subject subject(ContractState contract) {
    return Credit.Subject.contract(contract.address);
  }

  /**
   * A party signs nothing in a channel while it withdraws alone, so a lease would miss its arm-by.
   * Later windows are not waited for, or a cheat could put an open off for ever.
   */
  private static long endOfLoneWindows(ContractContext c, List<Integer> path, long openedBy) {
    long end = 0;
    for (int hop = 0; hop < path.size() - 1; hop++) {
      if (!(c.directory.neighbours(path.get(hop)).get(path.get(hop + 1)) instanceof Integer id)) {
        continue;
      }
      if (c.directory.wasJustPaidAlone(id)) {
        // What was paid counts as gone and as locked, until its proxies are removed.
        end = Math.max(end, c.height() + 1);
      } else if (c.directory.channel(id) instanceof Status.Channel channel
          && channel.lone().window() instanceof Status.Window window
          && window.opened() <= openedBy) {
        end = Math.max(end, window.end());
      }
    }
    return end;
  }
}
