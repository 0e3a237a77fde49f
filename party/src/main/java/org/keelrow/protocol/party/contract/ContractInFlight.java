package org.keelrow.protocol.party.contract;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.rules.ContractRules;

/** A contract's work that is kept only in memory. After a restart, repeats bring it back. */
final class ContractInFlight {
  /** A reply about the version with this number, which waits for the one then held to count. */
  record Unconfirmed(long held, long number, long id, boolean mark, Reply reply) {}

  /** Steps that this end is to propose, until they are in a complete version. */
  final Map<StepId, Step> queue = new LinkedHashMap<>();

  /** Those of them that have been given up, but are in a version that could still stand. */
  final Map<StepId, Reply.Failed> givenUp = new LinkedHashMap<>();

  final Deque<Unconfirmed> unconfirmed = new ArrayDeque<>(1);

  /** A proposal that came before its base, or before the lease that it names counts here. */
  ContractMessage.@Nullable Propose parked;

  /** Before edition 6, the last version that completed long after it was signed. */
  long undatedVersion;

  /** The batch that saves a proposal which has not left yet, or 0; see {@link HeldProposals}. */
  long heldProposalIn;

  /** The batch that saves this end's signature on a draft. */
  long draftedIn;

  /** The number of the version to countersign once that batch is saved, or 0. */
  long toCountersign;

  /** The number of a countersigned version whose acceptance has not come, or 0. */
  long unaccepted;

  /** When to ask for that acceptance. */
  long remindAt;

  /** When this end accepted a step that is worth something, until its keepers are shown that. */
  OptionalLong acceptedAt = OptionalLong.empty();

  /** The last batch in which a sign of life was read from the other end. */
  long heardIn;

  /** While a step waits for the other end to answer a ping, when to send the next. */
  OptionalLong nextPing = OptionalLong.empty();

  /** The batch whose save lets the last such ping leave. */
  long pingedAfter = Long.MAX_VALUE;

  /** The same for the ping before, if that was so recent that its reply may still be on the way. */
  long earlierPingedAfter = Long.MAX_VALUE;

  /** The height of the last such ping. */
  long pingedAt;

  /** The earliest height at which the first end asks again for an operation that is due. */
  long dueAskAt;

  /** Whether its leases must hear of a change, once that counts. */
  boolean leasesBehind;

  /** The phase under which {@link ContractTotals} has counted it. */
  ContractView.Phase counted = ContractView.Phase.OPENING;

  /** Its status while a notice's window is open. */
  Status.@Nullable Contract notice;

  /** Whether that notice may freeze it. */
  boolean isHaltedByANotice;

  /** Its rules, once they have been asked anything. */
  @Nullable ContractRules rules;

  /**
   * The version that stood when a mark was last asked for, and since when marks have waited on it.
   */
  private long markedOn;

  private long markedSince;

  /** By id, when this end's queued marks were first tried, if they may have given no age. */
  private @Nullable Map<Long, Long> firstTries;

  /** Comes before the mark is queued. The height is 0 if a restart has lost it. */
  void noteFirstTry(long id, long height) {
    if (firstTries == null || queue.isEmpty()) {
      firstTries = new HashMap<>();
    }
    firstTries.put(id, height);
  }

  /** Forgets a mark's first try, and says whether that was noted as before this height. */
  boolean takeFirstTryBefore(long id, long height) {
    return firstTries != null && firstTries.remove(id) instanceof Long first && first < height;
  }

  /** Notes a new mark, and gives the blocks for which earlier ones have made no progress. */
  long onMark(long version, long height) {
    if (queue.isEmpty() || version != markedOn) {
      markedOn = version;
      markedSince = height;
    }
    return height - markedSince;
  }

  boolean isEmpty() {
    return queue.isEmpty()
        && unconfirmed.isEmpty()
        && parked == null
        && notice == null
        && !leasesBehind
        && toCountersign == 0;
  }
}
