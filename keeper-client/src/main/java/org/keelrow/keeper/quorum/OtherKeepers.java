package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.keelrow.keeper.quorum.Holdup.Reason;

/** What a {@link Replica}'s two peers have told it since its start, taken together. */
final class OtherKeepers {
  private List<Peer> peers = List.of(new Peer(false), new Peer(false));
  private int lastSource;

  /** Whether one that was replaced may have kept our pledge. It could be put back. */
  private boolean pledgeIsAstray;

  Peer get(int peer) {
    return peers.get(peer);
  }

  void tick() {
    peers.forEach(peer -> peer.allowance.tick());
  }

  /** As {@link Replica#onPeersChanged}. */
  void change(List<Integer> formerly) {
    for (int peer = 0; peer < Replica.PEERS; peer++) {
      pledgeIsAstray |= !formerly.contains(peer) && get(peer).mayHoldOurPledge();
    }
    peers = formerly.stream().map(peer -> peer < 0 ? new Peer(pledgeIsAstray) : get(peer)).toList();
    // What one said before the change does not add up to a merge with what another says after it.
    peers.forEach(Peer::forgetAnswers);
  }

  boolean holdOurPledge() {
    return get(0).holdsOurPledge() || get(1).holdsOurPledge();
  }

  boolean cover() {
    return get(0).isCovering() || get(1).isCovering();
  }

  boolean keepUsIdle() {
    return get(0).keepsUsIdle() || get(1).keepsUsIdle();
  }

  boolean allow(long epoch) {
    return get(0).allows(epoch) && get(1).allows(epoch);
  }

  /** Whether they have told of every promise that the replica may have lost. */
  boolean haveToldAllPromises() {
    return peers.stream().anyMatch(peer -> peer.vouches)
        || peers.stream().allMatch(peer -> peer.hasAnswered);
  }

  /**
   * Whether a log that ends here holds every save. It also waits for pledges to be taken back, so
   * that once the replica counts any other may go.
   */
  boolean areMergedInto(Position head) {
    return peers.stream().allMatch(peer -> !peer.waitsForThird && peer.isMergedInto(head))
        || peers.stream().anyMatch(peer -> peer.covers && peer.isMergedInto(head));
  }

  /** Nothing proves an unsealed log, so an empty replica takes one only if both peers have one. */
  boolean haveUnsealedLog(boolean replicaIsEmpty) {
    return peers.stream()
        .map(peer -> peer.lastHead)
        .allMatch(
            head ->
                head != null
                    && !head.isSealed()
                    && !(replicaIsEmpty && head.equals(Position.START)));
  }

  /** Whether one is away and the other is not. */
  boolean missOne() {
    return get(0).isAway() != get(1).isAway();
  }

  /** Whether a log that ends here may be saved, though only the one that is away could say so. */
  boolean leaveInDoubt(Position head) {
    Position theirs = get(get(0).isAway() ? 1 : 0).lastHead;
    return missOne() && theirs != null && !theirs.isAfter(head);
  }

  /** Those whose heads will do take turns, since one may only say so. */
  OptionalInt nextSource(Predicate<Position> willDo) {
    for (int turn = 0; turn < Replica.PEERS; turn++) {
      lastSource = (lastSource + 1) % Replica.PEERS;
      Position theirs = get(lastSource).head;
      if (theirs != null && willDo.test(theirs)) {
        return OptionalInt.of(lastSource);
      }
    }
    return OptionalInt.empty();
  }

  /** Who keeps a log that ends here from being merged. */
  List<Holdup> holdingUpMerge(Position head) {
    List<Holdup> holdups = new ArrayList<>();
    for (int index = 0; index < Replica.PEERS; index++) {
      Peer peer = get(index);
      if (!peer.hasAnswered || (peer.isAway() && !peer.isMergedInto(head))) {
        holdups.add(new Holdup(index, Reason.SILENT));
      } else if (peer.claimsMoreThan(head) && haveToldAllPromises()) { // Or else it is not asked.
        holdups.add(new Holdup(index, Reason.CLAIMS_MORE));
      } else if (peer.waitsForThird) {
        holdups.add(new Holdup(index, Reason.WAITS_FOR_THIRD));
      }
    }
    return holdups;
  }

  /** Who binds a merged replica by a pledge, so that it cannot save in this epoch. */
  List<Holdup> holdingUpSaves(long epoch, boolean nodeIsSilent) {
    List<Holdup> holdups = new ArrayList<>();
    for (int index = 0; index < Replica.PEERS; index++) {
      if (!get(index).allows(epoch) || (get(index).keepsUsIdle() && !nodeIsSilent)) {
        holdups.add(new Holdup(index, Reason.HOLDS_OUR_PLEDGE));
      }
    }
    return holdups;
  }
}
