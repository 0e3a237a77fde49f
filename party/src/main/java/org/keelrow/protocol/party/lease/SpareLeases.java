package org.keelrow.protocol.party.lease;

import java.util.List;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.seam.ContractFacts;
import org.keelrow.protocol.party.seam.LeaseToContract;

/**
 * An end's leases that hold its stake and back nothing: one that a move or a settlement has left,
 * or that was armed and never named. Each is closed, or else handed off and released, or else freed
 * by a claim.
 */
final class SpareLeases {
  private SpareLeases() {}

  /** Whether an end is waiting to be rid of it. A renewal must not start that wait anew. */
  static boolean isWaitedOut(LeaseContext c, LeaseState lease) {
    return lease.ending.isClosing()
        && !lease.isHub()
        && !lease.isCollected()
        && (!c.contractOf(lease).standsOn(lease.address) || c.contractOf(lease).isSettled());
  }

  static void onNeverNamed(LeaseContext c, LeaseState lease) {
    if (!lease.ending.isClosing()) {
      // Not by the lease's own visit, which leaves the contract unread while a pot is unjudged.
      advance(c, lease, c.contractOf(lease));
    }
  }

  static void advance(LeaseContext c, LeaseState lease, ContractFacts contract) {
    // A close that has lost to a hand-off pays nobody.
    boolean paidByItsClose = lease.isClosed() && !(lease.verdict() instanceof Verdict.HandedOff);
    if (!lease.isArmed() || paidByItsClose || contract.isMovingTo(lease.address)) {
      return;
    }
    boolean backs = contract.standsOn(lease.address);
    if (backs && !contract.isSettled()) {
      return;
    }
    // Only the first end drafts a close, and the second must not depend on that.
    if (backs || c.height() > lease.terms.armBy()) {
      lease.ending.startClosing(c.height());
    }
    if (!lease.ending.isClosing()) {
      return;
    }
    long closingSince = lease.ending.closingSince().orElseThrow();
    boolean matured = hasMatured(lease, contract);
    if (lease.pot() == null) {
      long since = waitsSince(c, lease);
      long due =
          endOfWait(c, lease, contract, since + c.margins.window(), since + c.margins.optionWait());
      if (matured ? c.waitForATurn(lease, lease.address, since) : c.waitUntil(lease, due)) {
        LeaseExit.now(c, lease, "it backs no contract, and was not closed");
      }
    } else if (lease.verdict() instanceof Verdict.HandedOff && !contract.isDisputed()) {
      long least = closingSince + c.margins.optionWait();
      long due =
          Math.max(
              backs
                  ? least
                  : endOfWait(c, lease, contract, least, closingSince + c.margins.stakeWait()),
              lease.since() + c.margins.optionWait());
      long since = Math.max(closingSince, lease.since());
      if (matured ? c.waitForATurn(lease, lease.address, since) : c.waitUntil(lease, due)) {
        c.port.send(new LeaseToContract.ReleaseOverdue(lease.terms.contract(), lease.address));
      }
    }
  }

  /**
   * The other end has held the stake of a failed move since its lease began. That time counts, or
   * it could have one wait for the move and another for the lease.
   */
  private static long endOfWait(
      LeaseContext c, LeaseState lease, ContractFacts contract, long earliest, long usual) {
    long inAll = lease.terms.armBy() + c.margins.stakeWait();
    return inAll < usual && lease.isFirst() && contract.standsOnOneBefore(lease.terms)
        ? Math.max(earliest, inAll)
        : usual;
  }

  private static boolean mayNeedANotice(LeaseState lease) {
    return !lease.isHub()
        && lease.ending.isClosing()
        && lease.pot() == null
        && lease.verdict() == null
        && !(lease.isClosed() && lease.isSaved());
  }

  /**
   * Has keepers hand the lease off if this end goes away before it is rid of it. At maturity, when
   * a whole month settles and mandates are about to end, only the end that pays the interest does.
   */
  static void leaveNotice(LeaseContext c, LeaseState lease) {
    List<Item.Notice> notices = List.of();
    if (mayNeedANotice(lease) && isWaitedOut(c, lease)) {
      boolean matured = hasMatured(lease, c.contractOf(lease));
      if (lease.isFirst() || !matured) {
        long wait = Math.max(matured ? c.margins.patience() : 0, c.margins.optionWait());
        var due = c.outbox.notices.dueAfter(waitsSince(c, lease) + wait);
        notices = List.of(new Item.LeaseNotice(lease.terms, 0, due));
      }
    }
    c.outbox.notices.leave(lease.address, notices);
  }

  private static boolean hasMatured(LeaseState lease, ContractFacts contract) {
    return contract.standsOn(lease.address)
        && contract.wasDueBy(lease.ending.closingSince().orElseThrow());
  }

  /** One hand-off is enough, so the second end goes later. */
  private static long waitsSince(LeaseContext c, LeaseState lease) {
    return lease.ending.closingSince().orElseThrow()
        + (lease.isLast() ? c.margins.window() / 3 : 0);
  }

  /** With the other end's release in hand, only a full ledger is in the way. */
  static void onRelease(LeaseContext c, LeaseState lease, Release release) {
    if (lease.ending.isClosing() && release.expiry() >= c.height() + c.margins.window()) {
      lease.ending.restartClosing(c.height());
    }
  }
}
