package org.keelrow.protocol.party.core;

import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.ledger.Capacity;

/** Every wait and deadline of a party, derived from the ledger's window and lease length. */
public record Margins(Params params) {
  private static final int FIRST_RETRY = 3;
  private static final long MARK_RETENTION_MS = 15 * 60_000;
  private static final long LEAST_WAIT_MS = 4 * 60_000;

  public int window() {
    return params.window();
  }

  public long armBy(long now) {
    return now + window();
  }

  /**
   * The last height at which a hub takes an offer. The signatures must pass through the queues that
   * the offer did, so one that is later would only lengthen them and then miss its arm-by.
   */
  public long lastOffer(LeaseTerms terms) {
    return terms.armBy() - window() + Math.max(FIRST_RETRY + 1, window() / 3);
  }

  /** When to ask a busy hub again: a hashed point in a span that grows with each try. */
  public long askAgain(long declinedAt, int tries, Hash lease) {
    return declinedAt + 1 + lease.spread((long) tries * window() / 3);
  }

  /** When an open that waits for slow hubs begins anyway, to be declined or to expire. */
  public long lastTurn(long grantedAt) {
    return grantedAt + Math.min(3L * window(), params.lease() / 8);
  }

  /**
   * From when such an open may be refused instead. On a short clock its last turn comes within
   * seconds, and a hub that is merely cold can be late for so long.
   */
  public long refusedFrom(long grantedAt) {
    return Math.max(lastTurn(grantedAt), grantedAt + Math.ceilDiv(180_000L, params.blockMs()));
  }

  /** The next of a contract's or lease's turns, which are a window apart and spread evenly. */
  public long nextTurn(long now, Hash subject) {
    int apart = window();
    return now + 1 + Math.floorMod(subject.spread(apart) - now, apart);
  }

  /** When a move begins with no credit, so as to be over before its old lease is handed off. */
  public long lastMove(long handOffSlot) {
    return handOffSlot - FIRST_RETRY - 1;
  }

  public long earliestDeadline(LeaseTerms terms) {
    return terms.armBy() + 2L * window() + 1;
  }

  /** A little under a full lease, by a hashed amount, so that leases opened together end apart. */
  public long deadline(long now, Hash lease) {
    return now
        + params.lease()
        - lease.spread(Math.min(params.lease() / 8, params.lease() - 3L * window()));
  }

  /** A renewal that started later than this, and failed, would leave no time for a hand-off. */
  public long latestRenewal(long deadline) {
    return deadline - window();
  }

  /** The earliest deadline of a renewal: its middle must not be past {@link #latestRenewal}. */
  public long shortestRenewal(long now) {
    return now + 2L * window();
  }

  /** How far a new mandate reaches: 17 days, which covers a sudden absence of 14 with slack. */
  public long mandate() {
    return 17L * params.lease() / 2;
  }

  /**
   * A record's horizon: the last height at which anything that its party signed can act, given the
   * latest deadline that those signatures allow. Keepers must hold the record until then.
   */
  public long horizon(long latestDeadline) {
    return latestDeadline + window();
  }

  /** Until when a first end keeps a lease with this horizon: a retention from its last deadline. */
  public long papersUntil(long horizon) {
    return horizon - window() + retention();
  }

  /** How far past a contract's expected maturity a mandate can reach. */
  public long mandatePastMaturity() {
    return 2L * params.lease();
  }

  /**
   * The last height of a full mandate. They stop at a hashed point after the contract's expected
   * maturity, so that a month's sleepers are handed off over two days.
   */
  public long mandateUntil(long now, long maturity, Hash lease) {
    long full = now + mandate();
    return maturity >= full
        ? full
        : Math.min(full, maturity + mandatePastMaturity() - lease.spread(params.lease()));
  }

  /** The most blocks that a mandate covers, so long before the expected maturity. */
  public long longestMandate(long blocksToMaturity) {
    return Math.min(mandate(), blocksToMaturity + mandatePastMaturity());
  }

  /** How long the first hub leaves a renewal to the first end. It outlasts the wait for credit. */
  public long extensionWait(long renewAt, long deadline) {
    return Math.max(2, (giveUp(renewAt, deadline) - renewAt) / 3);
  }

  /** The earliest deadline to which hubs extend a term. */
  public long leastExtension(long deadline) {
    return deadline + window();
  }

  /** How long a party must run on end to have asked a neighbour, and heard its answer. */
  public long shortestRun() {
    return Math.max(pingWait(), window() / 3);
  }

  /** How long an end that has woken waits for a lease's term or payout, however overdue it is. */
  public long wakingWait() {
    return Math.max(4L * window(), params.lease() / 48);
  }

  /**
   * When an end that has woken renews a mandate whose term is not due yet. Its leases take turns,
   * after it has caught up on them all.
   */
  public long wakingTurn(long wokeAt, Hash lease) {
    return wokeAt + 2L * window() + lease.spread(2L * window());
  }

  /** When a renewal that has not completed is taken to have failed. */
  public long giveUp(long renewAt, long deadline) {
    return renewAt + Math.max(2, (deadline - renewAt) / 4);
  }

  /**
   * When a renewal stops waiting for credit: after a quarter of the time that it has to complete,
   * beyond two windows. After an outage that counts from the node's start.
   */
  public long renewalUnpaced(long renewAt, long deadline, long startedAt) {
    long wait = Math.max(0, giveUp(renewAt, deadline) - renewAt - 2L * window()) / 4;
    return Math.min(Math.max(renewAt, startedAt) + wait, latestRenewal(deadline) - wait);
  }

  /**
   * A hashed point in the first half of the time left, after a pause in which to find who is silent
   * or to re-route.
   */
  public long handOffSlot(long failedAt, long deadline, Hash lease) {
    long half = Math.max(0, deadline - failedAt) / 2;
    long pause = Math.min(half / 2, Math.max(4, window() / 4));
    return failedAt + pause + lease.spread(half - pause);
  }

  /** When a party that is not first in line hands off: hubs before ends. */
  public long fallback(long slot, long deadline, boolean hub) {
    return slot + Math.max(0, deadline - slot) / (hub ? 3 : 2);
  }

  /** How long a transaction or a co-signed order stays good. */
  public long expiry(long now) {
    return now + 2L * window();
  }

  /** How long to wait for a silent party before going to the ledger without it. */
  public long patience() {
    return Math.max(leastPatience(), params.lease() / 8);
  }

  /** How long a party that has been waited for already gets, once it has all that it needs. */
  public long leastPatience() {
    return 3L * window();
  }

  /**
   * When an end that goes to the ledger alone at a height has its money. It needs a hand-off's
   * window and then a claim's. A restart just before can add one, and so can the pause between two
   * tries.
   */
  public long aloneFrom(long height) {
    return height + (Params.LONGEST_WINDOWS + 3L) * window();
  }

  /** How long a neighbour is pinged before it counts as silent. */
  public long pingWait() {
    return Math.max(2, window() / 6);
  }

  /**
   * How long a signature that is worth something may go unanswered, or a lease that backs nothing
   * unclosed. Where windows are short it still outlasts the restart of a node.
   */
  public long optionWait() {
    return Math.max(4L * window(), overloadWait());
  }

  /** How long an overload may last, which is no shorter on a fast clock. */
  public long overloadWait() {
    return Math.ceilDiv(LEAST_WAIT_MS, params.blockMs());
  }

  /**
   * How long the other end may keep a second stake locked before the contract is claimed. It gains
   * nothing by that, so it gets longer to come back.
   */
  public long stakeWait() {
    return 3 * optionWait();
  }

  /** When keepers act for an end that would by then have gone to the ledger, if it were running. */
  public long noticeDue(long ownTurn) {
    return ownTurn + pingWait();
  }

  /** How long after that they may still do so. */
  public long noticeLife() {
    return Math.max(patience(), stakeWait());
  }

  /** The latest that an ask may expire. */
  public long askExpiry(long now) {
    return now + params.lease() / 2;
  }

  /** When an ask expires whose maker chose this lifetime, or with 0 none. */
  public long askExpiry(long now, long lifetimeMs) {
    long blocks = lifetimeMs == 0 ? windows(10) : Math.ceilDiv(lifetimeMs, params.blockMs());
    return now + Math.min(blocks, params.lease() / 2);
  }

  /**
   * When an approval lapses, however long the ask was to stand, since until then the asker can
   * choose whether it is signed. A step that needs a new lease, or a pot, takes longer.
   */
  public long approvalExpiry(long now, boolean slow) {
    return now + windows(slow ? 10 : 3);
  }

  /** So many windows, and at least as many minutes, since people and restarts are no faster. */
  private long windows(int count) {
    return count * Math.max(window(), Math.ceilDiv(60_000L, params.blockMs()));
  }

  /** How long events, request ids and ended contracts are kept. */
  public long retention() {
    return 45L * params.lease();
  }

  /** How long the id of a mark is kept, once its contract's record has no room for it. */
  public long markRetention() {
    return Math.max(15L * window(), Math.ceilDiv(MARK_RETENTION_MS, params.blockMs()));
  }

  /** The age up to which a repeated mark is sure to be known. The rest is for time on the way. */
  public long oldestRepeatMs() {
    return markRetention() * params.blockMs() * 4 / 5;
  }

  /**
   * The next height at which to repeat something begun at {@code since}: doubling waits, then one a
   * window. It depends on nothing else, so that agenda entries made at different times coincide.
   */
  public long retry(long since, long now) {
    long waited = Math.max(0, now - since);
    if (waited >= window() / 2) {
      return since + (waited / window() + 1) * window();
    }
    long wait = FIRST_RETRY;
    while (wait <= waited) {
      wait *= 2;
    }
    return since + wait;
  }

  /** The next height at which to repeat a proposal, for which a client or many leases wait. */
  public long resend(long since, long now) {
    return now + (now - since < 4L * window() ? 2 : window() / 3);
  }

  /** How long a repeat waits on the mere chance that its first try or the answer is in a queue. */
  public long repeatWait() {
    return window() / 3;
  }

  /**
   * The longest that a repayment or renewal waits in a queue, here or at a peer that says it is
   * late, before it is treated as lost. Most of the patience with that peer is then still left.
   */
  public long servedWait() {
    return Math.min(2L * window(), patience() / 3);
  }

  /** How many hand-offs a block can take. */
  public long handOffsPerBlock() {
    return Capacity.handOffsPerBlock(params);
  }
}
