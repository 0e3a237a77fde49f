package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Message.Summary;

/**
 * One keeper's copy of one node's log: a committed prefix, which never changes, and a tail that a
 * later epoch may replace.
 *
 * <p>A replica cannot tell whether its disk is old, so after every start it does not <em>count</em>
 * until it has merged with both other keepers or holds all that its running node has saved.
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
  private long view;
  private boolean counts;
  private boolean waitedForPeers;
  private boolean inStep;
  private final long[] peerIncarnations = new long[PEERS];
  private final @Nullable Position[] peerHeads = new Position[PEERS];
  private final @Nullable Position[] lowestPeerHeads = new Position[PEERS];

  /** Starts a replica; {@code incarnation} is a random number that is new at each start. */
  public Replica(long incarnation, Stored stored, Storage storage) {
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
    return counts && inStep;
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
    if (append.epoch() < promised) {
      return state(append.round(), State.NO_MATCH);
    }
    append.entries().forEach(this::accept);
    long matched = matched(append);
    inStep = matched + 1 >= append.oldest();
    // Until an entry of its own epoch is saved, what the node adopted may still be replaced.
    if (append.saved() > append.adopted().seq()) {
      commitUpTo(Math.min(append.saved(), matched));
      counts |= waitedForPeers && matched >= append.saved();
    }
    return state(append.round(), matched);
  }

  /**
   * The peers have had time to answer. Only now is the node's word taken for being caught up, so
   * that a peer can first tell of a newer copy of the node that this disk has forgotten.
   */
  public void onWaitedForPeers() {
    waitedForPeers = true;
  }

  public Summary onProbe(int peer, Probe probe) {
    // The peer may have forgotten an answer that it gave the node. If ours completed that quorum
    // only after this summary, the peer would never get it back, so the node has to ask again.
    if (peerIncarnations[peer] != probe.incarnation()) {
      peerIncarnations[peer] = probe.incarnation();
      view++;
    }
    return new Summary(promised, head(), confirms(probe.head()) ? probe.head() : Position.START);
  }

  public void onSummary(int peer, Summary summary) {
    promise(summary.promised());
    peerHeads[peer] = summary.head();
    Position common = summary.confirmed();
    if (confirms(common) && common.isAfter(committed) && common.isAfter(sharedUpTo)) {
      sharedUpTo = common;
      storage.share();
    }
    // Any answer since our start covers what we may have lost. The lowest is a target that stands
    // still under load, and that drops if the peer loses a tail that was never saved.
    Position lowest = lowestPeerHeads[peer];
    if (lowest == null || lowest.isAfter(summary.head())) {
      lowestPeerHeads[peer] = summary.head();
    }
    checkMerged();
  }

  /** The peers are being probed again. One that no longer answers is no source. */
  public void onProbing() {
    Arrays.fill(peerHeads, null);
  }

  /** One of the other keepers was replaced, so what they said no longer adds up to a merge. */
  public void onPeersChanged() {
    Arrays.fill(peerHeads, null);
    Arrays.fill(lowestPeerHeads, null);
    Arrays.fill(peerIncarnations, 0);
  }

  /** The node has not been heard for a while, so only peers can bring this replica further. */
  public void onWriterSilent() {
    inStep = false;
  }

  /** The peer to fetch from: the one that is furthest ahead of this replica, if any is. */
  public OptionalInt source() {
    OptionalInt source = OptionalInt.empty();
    Position best = head();
    for (int peer = 0; peer < PEERS; peer++) {
      Position theirs = peerHeads[peer];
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
    if (!fetched.head().isAfter(head()) || fetched.entries().isEmpty()) {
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

  private void checkMerged() {
    counts |=
        Arrays.stream(lowestPeerHeads).allMatch(peer -> peer != null && !peer.isAfter(head()));
  }

  private State state(long round, long matched) {
    return new State(round, view, counts, promised, head(), matched);
  }
}
