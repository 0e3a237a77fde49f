package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.ledger.Capacity;
import org.keelrow.protocol.party.core.Agenda;

/**
 * Has the pots of fast hand-offs judged: at once where money waits for the verdict, and otherwise
 * at the pace of {@link JudgingPace}. Nothing here is saved, since a restart finds the pots again
 * in the leases' records and the snapshot.
 */
final class PotClaims {
  /** So that one flush stays short, however many pots others have claimed meanwhile. */
  private static final int MOST_READ = 128;

  /** By the negative of each pot's total, so that the largest comes first. */
  private final Agenda urgent = new Agenda();

  /** By the height of each hand-off. */
  private final Agenda leisurely = new Agenda();

  /** The claims that the ledger does not show yet, and when each was sent, oldest first. */
  private final SequencedMap<Hash, Long> sent = new LinkedHashMap<>();

  /** Unclaimed pots that draw on this party's channels for leases unknown to it. */
  private final Set<Hash> unknown = new HashSet<>();

  private final JudgingPace pace;

  /** How many more claims the ledger's queue has room for in this block. */
  private long room;

  PotClaims(int account) {
    pace = new JudgingPace(account);
  }

  /** Whether an end's contract is done with the lease, or has been claimed. */
  static boolean isWantedByAnEnd(LeaseState lease) {
    return !lease.isHub() && (lease.ending.isDue() || lease.ending.isClosing());
  }

  /** An end needs this lease's pot paid, if it has an unjudged one. */
  static void want(LeaseContext c, LeaseState lease) {
    if (lease.unjudged() != null && !isWantedByAnEnd(lease)) {
      lease.ending.handOffNow(c.height());
    }
  }

  /** Call it before the lease's record takes the status. */
  void onStatus(LeaseContext c, @Nullable LeaseState lease, Status.Lease status) {
    Status.Unjudged pot = status.unjudged();
    if (pot == null || status.window() != null) {
      sent.remove(status.address());
      unknown.remove(status.address());
    } else if (lease == null) {
      if (c.port.channel(pot.channel()) != null) {
        unknown.add(status.address());
        urgent.add(-pot.total(), status.address());
      }
    } else if (!isUnclaimed(lease.status())) {
      queueIfOwn(c, status);
    }
  }

  /** A pot is its sender's to claim, since that is whose bond it holds. */
  void queueIfOwn(LeaseContext c, Status.@Nullable Lease status) {
    Status.Unjudged pot = status == null || status.window() != null ? null : status.unjudged();
    if (status != null && pot != null && pot.sender() == c.account) {
      leisurely.add(requireNonNull(status.pot()).height(), status.address());
    }
  }

  /**
   * Decides how soon this party claims a lease's unjudged pot.
   *
   * @param grounds what it pays its proxies by, if anything
   */
  void advance(LeaseContext c, LeaseState lease, Status.Unjudged pot, @Nullable Verdict grounds) {
    if (lease.window() != null || !lease.isSaved() || sent.containsKey(lease.address)) {
      return;
    }
    if (isNeeded(c, lease, grounds)) {
      urgent.add(-pot.total(), lease.address);
    } else if (pot.sender() != c.account) {
      fallBack(c, lease);
    }
  }

  boolean isIdle() {
    return urgent.size() + leisurely.size() + sent.size() == 0;
  }

  void atBlock(LeaseContext c) {
    long lost = c.height() - c.margins.window() / 2;
    while (!sent.isEmpty() && sent.firstEntry().getValue() <= lost) {
      urgent.add(0, sent.pollFirstEntry().getKey());
    }
    room = 0;
    if (urgent.size() + leisurely.size() == 0) {
      return;
    }
    room = Math.max(1, 3L * Capacity.rationedClaimsPerBlock(c.params)) - sent.size();
    if (isRested(c)) {
      pace.atBlock(leisurely.size(), span(c));
    }
  }

  boolean isDue(LeaseContext c) {
    return room > 0 && (urgent.size() > 0 || isLeisurelyDue(c));
  }

  /** Sends one transaction of claims. */
  void send(LeaseContext c) {
    boolean atLeisure = urgent.size() == 0;
    Agenda pots = atLeisure ? leisurely : urgent;
    long most = Math.min(c.params.itemsPerTx(), room);
    List<Item> claims = new ArrayList<>();
    int bytes = Tx.OVERHEAD;
    for (int read = 0; read < MOST_READ && claims.size() < most && pots.size() > 0; read++) {
      long key = pots.first();
      Hash address = pots.take();
      Item claim = claimOf(c, address);
      if (claim == null) {
        continue;
      }
      bytes += claim.encode().length;
      if (bytes > Params.MAX_TX_BYTES) {
        pots.add(key, address);
        break;
      }
      claims.add(claim);
      sent.put(address, c.height());
    }
    room -= claims.size();

    if (atLeisure) {
      pace.spend(claims.size(), leisurely.size());
    }
    c.outbox.submitAll(claims, c.margins.expiry(c.height()));
  }

  private boolean isLeisurelyDue(LeaseContext c) {
    return pace.allows() && isRested(c);
  }

  /**
   * The oldest pot has had a window for its repayments, and the rush is over or has lasted long.
   */
  private boolean isRested(LeaseContext c) {
    long wait = c.isRush() ? c.margins.patience() / 2 : c.margins.window();
    return leisurely.hasDue(c.height() - wait);
  }

  private static long span(LeaseContext c) {
    return JudgingPace.span(
        c.params, c.directory.unjudgedPots(), c.directory.channelsWithUnjudgedPots());
  }

  private Item.@Nullable ClaimPot claimOf(LeaseContext c, Hash address) {
    LeaseClaims.takeStatus(c, address);
    LeaseState lease = c.leases.get(address);
    if (sent.containsKey(address)) {
      return null;
    }
    if (lease == null) {
      return unknown.contains(address) ? new Item.ClaimPot(address, null) : null;
    }
    if (lease.status() == null || !isUnclaimed(lease.status())) {
      return null;
    }
    SignedLease best = lease.best();
    return new Item.ClaimPot(
        address, best != null && best.version().rank() > lease.status().shownRank() ? best : null);
  }

  private static boolean isNeeded(LeaseContext c, LeaseState lease, @Nullable Verdict grounds) {
    if (grounds == null || Arrears.needAVerdict(c, lease, grounds)) {
      return true;
    }
    boolean stands = grounds instanceof Verdict.HandedOff;
    for (int hop : lease.hops()) {
      if (lease.proxy(hop) != null
          && !c.channelOf(lease, hop).isUsable()
          && (!stands || lease.principalDue(hop, grounds) > 0)) {
        return true;
      }
    }
    return stands ? isWantedByAnEnd(lease) : lease.isDrawnOn();
  }

  /** If the sender has gone: first its neighbour, then the ends, then a hub that still waits. */
  private void fallBack(LeaseContext c, LeaseState lease) {
    int turn = lease.isDrawnOn() ? 1 : lease.isHub() ? 3 : 2;
    long due = lease.since() + turn * c.margins.patience() + 4 * span(c);
    if (c.height() < due) {
      lease.wakeBy(due);
    } else if (turn < 3 || !Leases.areProxiesGone(c, lease)) {
      leisurely.add(lease.since(), lease.address);
    }
  }

  private static boolean isUnclaimed(Status.@Nullable Lease status) {
    return status != null && status.unjudged() != null && status.window() == null;
  }
}
