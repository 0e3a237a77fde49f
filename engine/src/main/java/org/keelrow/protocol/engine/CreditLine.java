package org.keelrow.protocol.engine;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.CreditMessage.Role;

/** What one peer has granted this node, what is under way through it, and what waits for it. */
final class CreditLine {
  /** What needs no grant, so that a light load never asks and a lost grant stops nobody. */
  static final int UNASKED = 64;

  /** No grant counts as less, so a peer can slow the rounds through it but not stop them. */
  static final int FEWEST = 32;

  /** For so many blocks a grant is good, counted from its ask. */
  private static final int GRANT_BLOCKS = 3;

  /**
   * @param peer an account or a node's identity
   */
  record Key(Role role, boolean bulk, Object peer) {}

  final Key key;

  /** The most urgent first. */
  final Queue<Credits.Round> waiting =
      new PriorityQueue<>(
          Comparator.comparingLong(Credits.Round::latest).thenComparingLong(Credits.Round::order));

  /** Whom to wake, once the peer has shown that it keeps up with its mail. */
  final Map<Object, Runnable> repeatsWaiting = new LinkedHashMap<>();

  int underWay;

  /** The last party to use it, and the account that it dealt with. An ask goes between them. */
  Credits.Account user;

  int peerAccount;
  long usedAt;

  private int granted = UNASKED;
  private long heardFor = Long.MIN_VALUE / 2;
  private long askedAt = Long.MIN_VALUE / 2;
  private long askedNanos;
  private boolean awaitsGrant;
  private boolean behind;
  private int endedSinceAsk;
  private int repeats;

  CreditLine(Key key, Credits.Account user) {
    this.key = key;
    this.user = user;
  }

  int room() {
    return granted - underWay;
  }

  /** A peer that has just answered an ask has read all that was sent blocks ago. */
  boolean allowsRepeat(long height) {
    return heardFor >= height - 1 || repeats < UNASKED;
  }

  /**
   * Whether this block found an ask unanswered. What was sent before that ask was then queued too,
   * or could not arrive. A grant in this block changes nothing, since it overtakes the answers.
   */
  boolean isBehind() {
    return behind;
  }

  void onRepeat() {
    repeats++;
  }

  void onEnded() {
    underWay--;
    endedSinceAsk++;
  }

  /**
   * Says whether to ask now. An ask with no reply is made again in the next block. Within a block
   * some rounds must first end, since only then has the peer felt all the work that they bring.
   */
  boolean takeAsk(long height, long nanos, long apartNanos) {
    boolean pressed = !waiting.isEmpty() || !repeatsWaiting.isEmpty() || 2 * underWay >= granted;
    boolean due =
        height > askedAt
            ? pressed || 2 * underWay >= UNASKED
            : pressed
                && !awaitsGrant
                && 4 * endedSinceAsk >= underWay
                && nanos - askedNanos >= apartNanos;
    if (due) {
      askedAt = height;
      askedNanos = nanos;
      awaitsGrant = true;
      endedSinceAsk = 0;
    }
    return due;
  }

  /** One that nobody asked for, or that a later one has overtaken, is ignored. */
  void onGrant(CreditMessage.Grant grant) {
    if (grant.askedAt() <= askedAt && grant.askedAt() >= heardFor) {
      heardFor = grant.askedAt();
      granted = Math.max(FEWEST, grant.rounds());
      awaitsGrant &= heardFor < askedAt;
    }
  }

  void onBlock(long height) {
    behind = awaitsGrant;
    repeats = awaitsGrant ? repeats : 0;
    if (height - heardFor >= GRANT_BLOCKS) {
      // A peer that is too slow to answer has not grown faster by that.
      granted = awaitsGrant ? Math.min(granted, UNASKED) : UNASKED;
    }
  }
}
