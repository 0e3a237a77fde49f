package org.keelrow.keeper.quorum;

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
 * and it has all that its running node has sent, or all that this peer has if the pledge was idle.
 *
 * <p>A peer may lie. Its promises, entries and copies are taken only with the node's proof, and
 * replace nothing until they reach beyond this replica's head.
 */
public final class Replica {
  /** The other keepers of the node, numbered 0 and 1. */
  public static final int PEERS = 2;

  /** A running node is heard twice as often. */
  private static final int SILENT_TICKS = 10;

  /** A copy of the node that has only paused for less than this is still taken to run. */
  private static final int RUNNING_TICKS = 30;

  /** Long enough for a peer that takes entries to have fetched the tail. */
  private static final int DOUBT_TICKS = 30;

  /** What is known of the records that the committed entries have made. */
  public enum Condition {
    SOUND,
    /** They have not been compared with their seal since the keeper's start. */
    UNCHECKED,
    /** They differ from their seal. They are kept, as they are, until a copy replaces them. */
    DAMAGED
  }

  /** Takes the changes. They must be on disk before anything returned afterwards is sent. */
  public interface Storage {
    void promise(Promise promise);

    /** Stores an entry in place of any with this or a later number. */
    void append(Entry entry, long committed);

    /** A later log has passed by these entries of the tail, which are about to be replaced. */
    default void drop(List<Entry> entries) {}

    /** The next entry that is known to be saved, and so may be applied to the records. */
    void commit(Entry entry);

    /** {@link #shown} may have grown. */
    default void share() {}
  }

  /** All that a replica has to find again after a restart. */
  public record Stored(Promise promise, Position committed, List<Entry> tail, Position fencedAt) {
    public static final Stored EMPTY = new Stored(Promise.NONE, Position.START, List.of());

    public Stored(Promise promise, Position committed, List<Entry> tail) {
      this(promise, committed, tail, Position.START);
    }
  }

  private final Storage storage;
  private Tail tail;
  private Promise promise;

  /** Fetched entries that would replace some of the tail, but do not yet reach beyond it. */
  private Tail detour = new Tail(Position.START, List.of());

  /** How far its log had come in an epoch when it first promised a later one. */
  private Position fencedAt;

  private int silentTicks;
  private long heardEpoch;
  private int unheardTicks;
  private int doubtTicks;
  private Condition condition = Condition.SOUND;
  private boolean leaving;
  private Position sharedUpTo = Position.START;
  private Position sent = Position.START;
  private long view;
  private boolean counts;
  private @Nullable Runnable whenMended;
  private boolean refusing;
  private boolean inStep;
  private long incarnation;
  private OtherKeepers peers = new OtherKeepers();

  /** Starts a replica; {@code incarnation} is a random number that is new at each start. */
  public Replica(long incarnation, Stored stored, Storage storage) {
    this.incarnation = incarnation;
    this.view = incarnation;
    this.storage = storage;
    this.promise = stored.promise();
    this.fencedAt = stored.fencedAt();
    this.tail = new Tail(stored.committed(), stored.tail());
  }

  /**
   * Begins a new life, as a restart on the same disk would. That is for a keeper that is given its
   * node again, since another may have saved in its place meanwhile.
   */
  public void rejoin(long newIncarnation) {
    incarnation = newIncarnation;
    view = newIncarnation;
    peers = new OtherKeepers();
    sent = Position.START;
    counts = false;
    inStep = false;
    silentTicks = 0;
  }

  public Stored stored() {
    return new Stored(promise, committed(), tail.all(), fencedAt);
  }

  public Promise promise() {
    return promise;
  }

  public Position committed() {
    return tail.base();
  }

  public Position head() {
    return tail.head();
  }

  /**
   * The part of the tail that another keeper is known to hold too, so that a restarted node will
   * find it. An entry may carry the node's own signature, which must not be shown before that.
   */
  public List<Entry> shared() {
    return holds(sharedUpTo) ? tail.upTo(sharedUpTo.seq()) : List.of();
  }

  /**
   * The part of the tail that a watchtower answers from. That is the {@link #shared} part, unless
   * only a keeper that is away could say whether the rest was saved, and the other knows of nothing
   * later. To hold it back then could let a stale claim stand against a confirmed version.
   */
  public List<Entry> shown() {
    return doubtTicks == DOUBT_TICKS ? tail.all() : shared();
  }

  public boolean counts() {
    return counts && condition == Condition.SOUND;
  }

  public Condition condition() {
    return condition;
  }

  public void setCondition(Condition found) {
    condition = found;
  }

  /**
   * Its files were set aside, and may hold saves. Until it counts again no peer may merge with it,
   * so two such replicas never take each other's word that nothing more was saved.
   *
   * @param whenMended is run when it has caught up, before it says so
   */
  public void mend(Runnable whenMended) {
    this.whenMended = whenMended;
  }

  public boolean isMending() {
    return whenMended != null;
  }

  /** Its keeper is about to stop. It takes no more entries, so that its pledge can be idle. */
  public void leave() {
    leaving = true;
  }

  /** Whether stopping now would keep it from counting again until an absent peer is back. */
  public boolean needsCover() {
    return counts && peers.missOne() && !isCovered();
  }

  /** Whether it counts and its node, when last heard, could send it all that it lacks. */
  public boolean isInStep() {
    return votes() && inStep;
  }

  /** Whether a peer holds its pledge, so that it can restart without the third keeper. */
  public boolean isVouchedFor() {
    return peers.holdOurPledge();
  }

  /**
   * Whether a peer holds all that it does and knows so, so that it can restart without its node.
   */
  public boolean isCovered() {
    return peers.cover();
  }

  /** Whether this is the committed position or one in the tail. */
  public boolean holds(Position position) {
    return tail.holds(position);
  }

  /** Whether no keeper of the node has a sealed log yet, so that an unsigned one may be fetched. */
  public boolean takesUnsealed() {
    return !head().isSealed() && peers.haveUnsealedLog(head().equals(Position.START));
  }

  /** The peers that keep it from saving for its node; none if it can. */
  public List<Holdup> holdups() {
    return counts
        ? peers.holdingUpSaves(promise.epoch(), silentTicks == SILENT_TICKS)
        : peers.holdingUpMerge(head());
  }

  /** What it holds on the heap of entries that are not known to be saved. */
  public long unsavedBytes() {
    return tail.bytes() + detour.bytes();
  }

  public State onFence(Fence fence) {
    promise(fence.promise());
    onNodeHeard(fence.promise().epoch());
    return state(fence.round(), fence.promise().epoch(), State.NO_MATCH);
  }

  public State onAppend(Append append) {
    promise(Promise.unproven(append.epoch()));
    onNodeHeard(append.epoch());
    if (append.epoch() == promise.epoch()) {
      doubtTicks = 0; // A running node says what is saved.
    }
    if (append.epoch() < promise.epoch() || !takesEntries()) {
      inStep &= takesEntries();
      return state(append.round(), append.epoch(), State.NO_MATCH);
    }
    append.entries().forEach(this::acceptIfRoom);
    long matched = matched(append);
    inStep = matched + 1 >= append.oldest();
    // Until an entry of its own epoch is saved, what the node adopted may still be replaced.
    if (append.saved() > append.adopted().seq()) {
      commitUpTo(Math.min(append.saved(), matched));
      countIf(sent.epoch() == append.epoch() && matched >= sent.seq());
    }
    return state(append.round(), append.epoch(), matched);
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

  /** To be called about ten times a second. */
  public void tick() {
    silentTicks = Math.min(silentTicks + 1, SILENT_TICKS);
    unheardTicks = Math.min(unheardTicks + 1, RUNNING_TICKS);
    peers.tick();
    if (peers.leaveInDoubt(head())) {
      doubtTicks = Math.min(doubtTicks + 1, DOUBT_TICKS);
    }
    if (doubtTicks == DOUBT_TICKS) {
      storage.share();
    }
  }

  /** Returns null if the probe is to go unanswered. */
  public @Nullable Summary onProbe(int peer, Probe probe) {
    Peer sender = peers.get(peer);
    boolean restarted = sender.incarnation != probe.incarnation();
    if ((restarted || probe.pledge() == Pledge.TAKE_BACK) && !sender.allowance.take()) {
      return null;
    }
    // The peer may have forgotten an answer that it gave the node. If ours completed that quorum
    // only after this summary, the peer would never get it back, so the node has to ask again.
    if (restarted) {
      sender.onRestarted(probe.incarnation());
      view++;
    }
    switch (probe.pledge()) {
      case KEEP -> {}
      case GIVE, IDLE ->
          sender.onPledge(
              counts && probe.view() == view,
              probe.pledge() == Pledge.IDLE && !probe.head().isAfter(head()));
      case TAKE_BACK -> {
        sender.onPledgeTakenBack();
        view++; // So that a pledge which this overtook is void.
      }
    }
    return new Summary(
        promise,
        head(),
        confirms(probe.head()) ? probe.head() : Position.START,
        sender.hasPledged || sender.hadPledged,
        sender.isIdle || sender.wasIdle,
        isMending() || peers.get(1 - peer).mayHoldOurPledge(),
        probe.pledge() == Pledge.KEEP ? 0 : view);
  }

  public void onSummary(int peer, Summary summary, Witness witness) {
    if (summary.promise().epoch() > promise.epoch()
        && !(peers.get(peer).allowance.take() && witness.isGenuine(summary.promise()))) {
      return;
    }
    promise(summary.promise());
    peers.get(peer).onSummary(summary);
    if (!peers.leaveInDoubt(head())) {
      doubtTicks = 0;
    }
    Position common = summary.confirmed();
    if (confirms(common) && common.isAfter(committed()) && common.isAfter(sharedUpTo)) {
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
    peers.change(formerly);
  }

  /** The node has not been heard for a while, so only peers can bring this replica further. */
  public void onWriterSilent() {
    inStep = false;
  }

  /** The next peer to fetch from. */
  public OptionalInt nextSource() {
    if (condition == Condition.DAMAGED) {
      return peers.nextSource(theirs -> !committed().isAfter(theirs));
    }
    return takesEntries()
        ? peers.nextSource(theirs -> theirs.isAfter(head()))
        : OptionalInt.empty();
  }

  /**
   * What to ask a peer for. Our head is best, but the peer may not share our tail.
   *
   * @param fetched the last entry that this peer has sent, if any
   */
  public List<Position> fetchAfter(@Nullable Position fetched) {
    boolean goesOn = fetched != null && (holds(fetched) || fetched.equals(detour.head()));
    return List.of(head(), fetched != null && goesOn ? fetched : committed());
  }

  /**
   * Takes entries that a peer sent and the {@link Witness} proved, and says whether that peer is
   * still ahead.
   */
  public boolean onEntries(Entries fetched) {
    if (fetched.entries().isEmpty() || !takesEntries()) {
      return false;
    }
    for (Entry entry : fetched.entries()) {
      if (!holds(entry.position()) && !fetch(entry)) {
        return false;
      }
    }
    Position last = fetched.entries().getLast().position();
    if (holds(last)) {
      commitUpTo(Math.min(fetched.committed(), last.seq()));
    }
    checkMerged();
    return fetched.head().isAfter(head());
  }

  /** Whether it would take a full copy as of this position. */
  public boolean wantsCopy(Position position) {
    return !refusing && gainsBy(position) && position.epoch() <= promise.epoch();
  }

  /**
   * A full copy of the node's records is on disk, and proven to be as they were at this position.
   *
   * @return whether it replaces this replica's records; if not it is to be thrown away
   */
  public boolean onCopy(Position position) {
    if (!gainsBy(position)) {
      return false;
    }
    restartFrom(position);
    return true;
  }

  /**
   * Whether an earlier copy and the proven entries after it make a later log without this replica's
   * committed position. That was then never saved, but copied from a liar.
   */
  public boolean isPassedBy(Position copy, List<Entry> after) {
    Position last = copy;
    for (Entry entry : after) {
      if (!entry.previous().equals(last) || entry.position().equals(committed())) {
        return false;
      }
      last = entry.position();
    }
    return takesEntries() && committed().isAfter(copy) && wantsCopy(last);
  }

  /** The entries that it must be given again, by {@link #replay}, if it takes this copy. */
  public List<Entry> entriesBeyond(Position copy) {
    return holds(copy) ? tail.after(copy.seq()) : List.of();
  }

  /** Its records are now those of a copy. If it {@link #isPassedBy} that, the entries come next. */
  public void restartFrom(Position copy) {
    tail = new Tail(copy, List.of());
    condition = Condition.SOUND;
    checkMerged();
  }

  /** Repeats a {@link Storage#append} after a restart. */
  public void replay(Entry entry, long committedThen) {
    if (accept(entry)) {
      commitUpTo(committedThen);
    }
  }

  /** Repeats the {@link Storage#commit}s up to a position, after a restart. */
  public void replayCommit(Position saved) {
    if (holds(saved)) {
      commitUpTo(saved.seq());
    }
  }

  /** Raises the promise, and ignores an epoch that would not. */
  public void promise(Promise next) {
    if (next.epoch() > promise.epoch()) {
      fencedAt = confirmable();
      promise = next;
      inStep = false;
      storage.promise(next);
    }
  }

  /** A copy that mends its records need not be later, but must cost it no entry. */
  private boolean gainsBy(Position copy) {
    return copy.isAfter(head())
        ? !leaving && !peers.keepUsIdle()
        : condition == Condition.DAMAGED && holds(copy);
  }

  /** Only a later log may replace our tail, and a peer's word that its log is later won't do. */
  private boolean fetch(Entry entry) {
    if (holds(entry.previous())) {
      detour = new Tail(entry.previous(), List.of());
    }
    if (entry.epoch() > promise.epoch()
        || !detour.holds(entry.previous())
        || !detour.hasRoomFor(entry)) {
      return false;
    }
    detour.put(entry);
    if (entry.position().isAfter(head())) {
      detour.all().forEach(this::acceptIfRoom);
      detour = new Tail(Position.START, List.of());
    }
    return true;
  }

  private void acceptIfRoom(Entry entry) {
    if (tail.hasRoomFor(entry)) {
      accept(entry);
    }
  }

  private boolean accept(Entry entry) {
    if (!holds(entry.previous()) || holds(entry.position())) {
      return false;
    }
    if (entry.seq() <= head().seq()) {
      storage.drop(tail.after(entry.previous().seq()));
    }
    tail.put(entry);
    storage.append(entry, committed().seq());
    return true;
  }

  /** Whether it held the position before it promised a later epoch that could pass it by. */
  private boolean confirms(Position position) {
    Position last = confirmable();
    return last.epoch() == position.epoch() && !position.isAfter(last);
  }

  private Position confirmable() {
    if (promise.epoch() == head().epoch()) {
      return head();
    }
    return holds(fencedAt) ? fencedAt : Position.START;
  }

  private long matched(Append append) {
    if (head().epoch() == append.epoch()) {
      return head().seq();
    }
    return holds(append.adopted()) ? append.adopted().seq() : State.NO_MATCH;
  }

  private void commitUpTo(long seq) {
    if (seq > committed().seq()) {
      tail.advanceTo(seq).forEach(storage::commit);
    }
  }

  private void checkMerged() {
    countIf(peers.areMergedInto(head()));
  }

  private void countIf(boolean caughtUp) {
    counts |= caughtUp;
    if (counts && whenMended != null) {
      whenMended.run();
      whenMended = null;
    }
  }

  private void onNodeHeard(long epoch) {
    if (epoch >= promise.epoch()) {
      silentTicks = 0;
      heardEpoch = epoch;
      unheardTicks = 0;
    }
  }

  /**
   * It takes no entry until it has found again every promise that it may have lost. Otherwise it
   * could confirm one that a later epoch has passed by.
   */
  private boolean takesEntries() {
    return !refusing
        && !leaving
        && condition != Condition.DAMAGED
        && !peers.keepUsIdle()
        && (counts || peers.haveToldAllPromises());
  }

  private boolean votes() {
    return counts() && peers.allow(promise.epoch());
  }

  private Pledge pledgeDue(int peer) {
    Peer.Activity activity =
        leaving
            ? Peer.Activity.LEAVING
            : silentTicks == SILENT_TICKS ? Peer.Activity.SILENT : Peer.Activity.FED;
    Pledge due = peers.get(peer).pledgeDue(peers.get(1 - peer), promise.epoch(), head(), activity);
    return due != Pledge.TAKE_BACK && !counts ? Pledge.KEEP : due;
  }

  private State state(long round, long askersEpoch, long matched) {
    if (promise.epoch() <= askersEpoch) {
      return new State(round, view, votes(), Promise.unproven(promise.epoch()), head(), matched);
    }
    boolean runs = heardEpoch == promise.epoch() && unheardTicks < RUNNING_TICKS;
    return new State(round, view, votes(), promise, head(), runs ? State.RIVAL_RUNS : matched);
  }
}
