package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Pledge;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.Sent;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Message.Summary;

/**
 * One keeper's copy of one node's log: a committed prefix, which never changes, and a tail that a
 * later epoch may replace.
 *
 * <p>A replica cannot tell whether its disk is old, so after every start it does not <em>count</em>
 * until it has merged with both other keepers, or one of them holds its pledge (see {@link Peer})
 * and it has all that its running node has sent.
 */
public final class Replica {
  /** The other keepers of the node, numbered 0 and 1. */
  public static final int PEERS = 2;

  /** Takes the changes. They must be on disk before anything returned afterwards is sent. */
  public interface Storage {
    void promise(long epoch);

    /** Stores an entry in place of any with this or a later number. */
    void append(Entry entry, long committed);

    /** The next entry that is known to be saved, and so may be applied to the records. */
    void commit(Entry entry);

    /** {@link #shared} has grown. */
    default void share() {}
  }

  /** All that a replica has to find again after a restart. */
  public record Stored(long promised, Position committed, List<Entry> tail) {
    public static final Stored EMPTY = new Stored(0, Position.START, List.of());
  }

  private final Storage storage;
  private final List<Entry> tail;
  private long promised;
  private Position committed;

  private Position sharedUpTo = Position.START;
  private Position sent = Position.START;
  private long view;
  private boolean counts;
  private boolean refusing;
  private boolean inStep;
  private final long incarnation;
  private List<Peer> peers = List.of(new Peer(), new Peer());

  /** Starts a replica; {@code incarnation} is a random number that is new at each start. */
  public Replica(long incarnation, Stored stored, Storage storage) {
    this.incarnation = incarnation;
    this.view = incarnation;
    this.storage = storage;
    this.promised = stored.promised();
    this.committed = stored.committed();
    this.tail = new ArrayList<>(stored.tail());
  }

  public Stored stored() {
    return new Stored(promised, committed, List.copyOf(tail));
  }

  public Position committed() {
    return committed;
  }

  public Position head() {
    return tail.isEmpty() ? committed : tail.getLast().position();
  }

  /**
   * The part of the tail that another keeper is known to hold too, so that a restarted node will
   * find it. An entry may carry the node's own signature, which must not be shown before that.
   */
  public List<Entry> shared() {
    return holds(sharedUpTo)
        ? List.copyOf(tail.subList(0, (int) (sharedUpTo.seq() - committed.seq())))
        : List.of();
  }

  public boolean counts() {
    return counts;
  }

  /** Whether it counts and its node, when last heard, could send it all that it lacks. */
  public boolean isInStep() {
    return votes() && inStep;
  }

  /** Whether a peer holds its pledge, so that it can restart without the third keeper. */
  public boolean isVouchedFor() {
    return peers.get(0).holdsOurPledge() || peers.get(1).holdsOurPledge();
  }

  /** Whether this is the committed position or one in the tail. */
  public boolean holds(Position position) {
    long index = position.seq() - committed.seq() - 1;
    return index < 0
        ? position.equals(committed)
        : index < tail.size() && tail.get((int) index).epoch() == position.epoch();
  }

  public State onFence(Fence fence) {
    promise(fence.epoch());
    return state(fence.round(), State.NO_MATCH);
  }

  public State onAppend(Append append) {
    promise(append.epoch());
    if (append.epoch() < promised || !takesEntries()) {
      inStep &= takesEntries();
      return state(append.round(), State.NO_MATCH);
    }
    append.entries().forEach(this::accept);
    long matched = matched(append);
    inStep = matched + 1 >= append.oldest();
    // Until an entry of its own epoch is saved, what the node adopted may still be replaced.
    if (append.saved() > append.adopted().seq()) {
      commitUpTo(Math.min(append.saved(), matched));
      counts |= isVouchedFor() && sent.epoch() == append.epoch() && matched >= sent.seq();
    }
    return state(append.round(), matched);
  }

  /** This covers all that it may have forgotten, even what it only confirmed to a peer. */
  public void onSent(Sent told) {
    if (told.last().epoch() > sent.epoch()) {
      sent = told.last();
    }
  }

  /** While it refuses, it keeps and serves what it has, and takes no more. */
  public void setRefusing(boolean refusing) {
    this.refusing = refusing;
  }

  public Summary onProbe(int peer, Probe probe) {
    // The peer may have forgotten an answer that it gave the node. If ours completed that quorum
    // only after this summary, the peer would never get it back, so the node has to ask again.
    Peer sender = peers.get(peer);
    if (sender.incarnation != probe.incarnation()) {
      sender.incarnation = probe.incarnation();
      view++;
    }
    switch (probe.pledge()) {
      case KEEP -> {}
      case GIVE -> sender.hasPledged |= counts && probe.view() == view;
      case TAKE_BACK -> {
        sender.hasPledged = false;
        view++; // So that a pledge which this overtook is void.
      }
    }
    return new Summary(
        promised,
        head(),
        confirms(probe.head()) ? probe.head() : Position.START,
        sender.hasPledged,
        peers.get(1 - peer).mayHoldOurPledge(),
        probe.pledge() == Pledge.KEEP ? 0 : view);
  }

  public void onSummary(int peer, Summary summary) {
    promise(summary.promised());
    peers.get(peer).onSummary(summary);
    Position common = summary.confirmed();
    if (confirms(common) && common.isAfter(committed) && common.isAfter(sharedUpTo)) {
      sharedUpTo = common;
      storage.share();
    }
    checkMerged();
  }

  /** What to send to each peer, to hear from it again. */
  public List<Probe> probes() {
    List<Pledge> pledges = List.of(pledgeDue(0), pledgeDue(1));
    return IntStream.range(0, PEERS)
        .mapToObj(peer -> peers.get(peer).probe(incarnation, head(), pledges.get(peer)))
        .toList();
  }

  /** Whether a peer may have gone or come back, so that probes should not wait. */
  public boolean isUnsureOfPeers() {
    return IntStream.range(0, PEERS)
        .anyMatch(peer -> peers.get(peer).isInDoubt() || pledgeDue(peer) != Pledge.KEEP);
  }

  /**
   * The node has other keepers now.
   *
   * @param formerly the number that each peer had until now, or a negative one if it is new
   */
  public void onPeersChanged(List<Integer> formerly) {
    peers = formerly.stream().map(peer -> peer < 0 ? new Peer() : peers.get(peer)).toList();
    // What one said before the change does not add up to a merge with what another says after it.
    peers.forEach(peer -> peer.lowestHead = null);
  }

  /** The node has not been heard for a while, so only peers can bring this replica further. */
  public void onWriterSilent() {
    inStep = false;
  }

  /** The peer to fetch from: the one that is furthest ahead of this replica, if any is. */
  public OptionalInt source() {
    OptionalInt source = OptionalInt.empty();
    Position best = head();
    for (int peer = 0; peer < PEERS && takesEntries(); peer++) {
      Position theirs = peers.get(peer).head;
      if (theirs != null && theirs.isAfter(best)) {
        best = theirs;
        source = OptionalInt.of(peer);
      }
    }
    return source;
  }

  /**
   * What to ask a peer for. Our head is best, but the peer may not share our tail.
   *
   * @param fetched the last entry that this peer has sent, if any
   */
  public List<Position> fetchAfter(@Nullable Position fetched) {
    return List.of(head(), fetched != null && holds(fetched) ? fetched : committed);
  }

  /** Takes entries fetched from a peer, and says whether that peer is still ahead. */
  public boolean onEntries(Entries fetched) {
    // Only a later log may replace our tail, and we may have overtaken it since we asked.
    if (!fetched.head().isAfter(head()) || fetched.entries().isEmpty() || !takesEntries()) {
      return false;
    }
    promise(fetched.head().epoch());
    fetched.entries().forEach(this::accept);
    Position last = fetched.entries().getLast().position();
    if (holds(last)) {
      commitUpTo(Math.min(fetched.committed(), last.seq()));
    }
    checkMerged();
    return fetched.head().isAfter(head());
  }

  /**
   * A full copy of a peer's records, as they were at a saved position, is on disk.
   *
   * @return whether it replaces this replica's records; if not it is to be thrown away
   */
  public boolean onCopy(Position position) {
    if (holds(position)) {
      commitUpTo(position.seq());
    }
    if (!position.isAfter(committed)) {
      return false;
    }
    promise(position.epoch());
    tail.clear();
    committed = position;
    checkMerged();
    return true;
  }

  /** Repeats a {@link Storage#append} after a restart. */
  public void replay(Entry entry, long committedThen) {
    if (accept(entry)) {
      commitUpTo(committedThen);
    }
  }

  /** Raises the promise, and ignores an epoch that would not. */
  public void promise(long epoch) {
    if (epoch > promised) {
      promised = epoch;
      inStep = false;
      storage.promise(epoch);
    }
  }

  private boolean accept(Entry entry) {
    if (!holds(entry.previous()) || holds(entry.position())) {
      return false;
    }
    tail.subList((int) (entry.previous().seq() - committed.seq()), tail.size()).clear();
    tail.add(entry);
    storage.append(entry, committed.seq());
    return true;
  }

  /**
   * Whether it holds the position, and has promised no later epoch that could have passed it by.
   */
  private boolean confirms(Position position) {
    return promised == position.epoch() && !position.isAfter(head());
  }

  private long matched(Append append) {
    if (head().epoch() == append.epoch()) {
      return head().seq();
    }
    return holds(append.adopted()) ? append.adopted().seq() : State.NO_MATCH;
  }

  private void commitUpTo(long seq) {
    if (seq > committed.seq()) {
      List<Entry> saved = tail.subList(0, (int) (seq - committed.seq()));
      committed = saved.getLast().position();
      saved.forEach(storage::commit);
      saved.clear();
    }
  }

  /** It also waits for pledges to be taken back, so that once it counts any other may go. */
  private void checkMerged() {
    counts |=
        peers.stream()
            .allMatch(
                peer ->
                    !peer.pledgedToThird
                        && peer.lowestHead != null
                        && !peer.lowestHead.isAfter(head()));
  }

  /**
   * It takes no entry until it has found again every promise that it may have lost. Otherwise it
   * could confirm one that a later epoch has passed by.
   */
  private boolean takesEntries() {
    return !refusing
        && (counts || isVouchedFor() || peers.stream().allMatch(peer -> peer.lowestHead != null));
  }

  private boolean votes() {
    return counts && peers.get(0).allows(promised) && peers.get(1).allows(promised);
  }

  private Pledge pledgeDue(int peer) {
    Pledge due = peers.get(peer).pledgeDue(peers.get(1 - peer), promised);
    return due == Pledge.GIVE && !counts ? Pledge.KEEP : due;
  }

  private State state(long round, long matched) {
    return new State(round, view, votes(), promised, head(), matched);
  }
}
