package org.keelrow.keeper.quorum;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.State;

/**
 * One keeper's copy of one node's log: a committed prefix, and a tail that a later epoch may
 * replace. It is what the keeper stores, and an {@link Acceptor} votes with it.
 *
 * <p>What a peer sends replaces nothing until it reaches beyond this replica's head.
 */
public final class Replica {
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

    void blank(boolean blank);

    /** Takes on the defence of the accounts that an entry names, or says that it cannot. */
    default boolean defend(Entry entry) {
      return true;
    }

    /** Whether it lately could not. The node then sees no match, and so sends again later. */
    default boolean hasJustRefused() {
      return false;
    }

    /** Stores an entry in place of any with this or a later number. */
    void append(Entry entry, long committed);

    /** A later log has passed by these entries of the tail, which are about to be replaced. */
    default void drop(List<Entry> entries) {}

    /** The next entry that is known to be saved, and so may be applied to the records. */
    void commit(Entry entry);

    /** Reads them from the entry's seal. */
    Membership membersIn(Entry entry);
  }

  /**
   * All that a replica has to find again after a restart.
   *
   * @param members as of the committed position
   */
  public record Stored(
      Promise promise, Position committed, Membership members, List<Entry> tail, boolean blank) {
    public static final Stored EMPTY =
        new Stored(Promise.NONE, Position.START, Membership.NONE, List.of(), true);
  }

  private final Storage storage;
  private Promise promise;
  private Tail tail;
  private Membership committedMembers;

  /** A later entry than those members are of. Its seal is read only when they are asked for. */
  private @Nullable Entry lastCommitted;

  private boolean blank;

  /** Null until they are asked for. */
  private @Nullable Membership headMembers;

  /** Fetched entries that would replace some of the tail, but do not yet reach beyond it. */
  private Tail detour = new Tail(Position.START, List.of());

  private Condition condition = Condition.SOUND;
  private boolean refusing;

  public Replica(Stored stored, Storage storage) {
    this.storage = storage;
    this.promise = stored.promise();
    this.tail = new Tail(stored.committed(), stored.tail());
    this.committedMembers = stored.members();
    this.blank = stored.blank();
  }

  public Stored stored() {
    return new Stored(promise, committed(), committedMembers(), tail(), blank);
  }

  public Promise promise() {
    return promise;
  }

  /** Raises the promise, and ignores an epoch that would not. */
  public void promise(Promise next) {
    if (next.epoch() > promise.epoch()) {
      promise = next;
      storage.promise(next);
    }
  }

  public Position committed() {
    return tail.base();
  }

  public Position head() {
    return tail.head();
  }

  /** The entries that are not known to be saved. */
  public List<Entry> tail() {
    return tail.all();
  }

  /** Whether this is the committed position or one in the tail. */
  public boolean holds(Position position) {
    return tail.holds(position);
  }

  /** As of the head. */
  public Membership members() {
    Membership committed = committedMembers(); // So the entry is not held for longer than a tick.
    Entry last = tail.last();
    if (last == null) {
      return committed;
    }
    if (headMembers == null) {
      headMembers = storage.membersIn(last);
    }
    return headMembers;
  }

  public boolean isBlank() {
    return blank;
  }

  public void setBlank(boolean now) {
    if (blank != now) {
      blank = now;
      storage.blank(now);
    }
  }

  public Condition condition() {
    return condition;
  }

  public void setCondition(Condition found) {
    condition = found;
  }

  /** While it refuses, it keeps and serves what it has, and takes no more. */
  public void setRefusing(boolean refusing) {
    this.refusing = refusing;
  }

  /** What it holds on the heap of entries that are not known to be saved. */
  public long unsavedBytes() {
    return tail.bytes() + detour.bytes();
  }

  public boolean hasRoomFor(List<Entry> entries) {
    return unsavedBytes() + entries.stream().mapToLong(Entry::heapBytes).sum() <= Tail.MOST_BYTES;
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
    return fetched.head().isAfter(head());
  }

  /**
   * Whether it would take a full copy as of a position, with these proven entries after it. A copy
   * that mends its records need not be later, but must cost it no entry.
   *
   * <p>An earlier copy will do if the entries make a later log without the committed position. That
   * was then never saved, but copied from a liar.
   */
  public boolean wantsCopy(Position copy, List<Entry> after) {
    boolean mends = condition == Condition.DAMAGED;
    Position last = copy;
    for (Entry entry : after) {
      if (!entry.previous().equals(last) || (!mends && entry.position().equals(committed()))) {
        return false;
      }
      last = entry.position();
    }
    return !isRefusing()
        && last.epoch() <= promise.epoch()
        && (last.isAfter(head())
            || (mends && (after.isEmpty() ? holds(copy) : last.equals(head()))));
  }

  /**
   * Goes on from a copy that is on disk and proven, if it still {@link #wantsCopy wants} it.
   *
   * @param useRecords makes the copy's records this replica's
   */
  public boolean install(
      Position copy, Membership members, List<Entry> after, Runnable useRecords) {
    if (!wantsCopy(copy, after)) {
      return false;
    }
    List<Entry> entries = after.isEmpty() && holds(copy) ? tail.after(copy.seq()) : after;
    boolean wasBlank = blank;
    setBlank(blank || !entries.isEmpty()); // A crash before the entries are stored loses them.
    restartFrom(copy, members);
    useRecords.run();
    entries.forEach(this::accept);
    setBlank(wasBlank);
    return true;
  }

  /** Has the storage keep the tail, which a copy is about to replace by another log. */
  public void keepTail() {
    storage.drop(tail());
  }

  /** Its records are now those of a copy. */
  public void restartFrom(Position copy, Membership members) {
    tail = new Tail(copy, List.of());
    committedMembers = members;
    lastCommitted = null;
    condition = Condition.SOUND;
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

  boolean takesEntries() {
    return !isRefusing() && condition != Condition.DAMAGED;
  }

  private boolean isRefusing() {
    return refusing || storage.hasJustRefused();
  }

  /** Takes entries of the promised epoch, and returns the last that it shares with their sender. */
  long append(Append append) {
    if (!takesEntries()) {
      return State.NO_MATCH;
    }
    append.entries().forEach(this::acceptIfRoom);
    long matched =
        head().epoch() == append.epoch()
            ? head().seq()
            : holds(append.adopted()) ? append.adopted().seq() : State.NO_MATCH;
    // Until an entry of its own epoch is saved, what the node adopted may still be replaced.
    if (append.saved() > append.adopted().seq()) {
      commitUpTo(Math.min(append.saved(), matched));
    }
    return isRefusing() ? State.NO_MATCH : matched;
  }

  /** Only a later log may replace our tail, and a peer's word that its log is later won't do. */
  private boolean fetch(Entry entry) {
    if (holds(entry.previous())) {
      detour = new Tail(entry.previous(), List.of());
    }
    if (entry.epoch() > promise.epoch()
        || !detour.holds(entry.previous())
        || !detour.hasRoomFor(entry)
        || !storage.defend(entry)) {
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
    if (isNext(entry) && tail.hasRoomFor(entry) && storage.defend(entry)) {
      accept(entry);
    }
  }

  private boolean isNext(Entry entry) {
    return holds(entry.previous()) && !holds(entry.position());
  }

  private boolean accept(Entry entry) {
    if (!isNext(entry)) {
      return false;
    }
    if (entry.seq() <= head().seq()) {
      storage.drop(tail.after(entry.previous().seq()));
    }
    tail.put(entry);
    headMembers = null;
    storage.append(entry, committed().seq());
    return true;
  }

  private Membership committedMembers() {
    if (lastCommitted != null) {
      committedMembers = storage.membersIn(lastCommitted);
      lastCommitted = null;
    }
    return committedMembers;
  }

  private void commitUpTo(long seq) {
    if (seq > committed().seq()) {
      List<Entry> saved = tail.advanceTo(seq);
      lastCommitted = saved.getLast();
      saved.forEach(storage::commit);
    }
  }
}
