package org.keelrow.keeper.quorum;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.State;

/**
 * A node's side of its log: fences earlier copies of the node, reads and adopts what they left,
 * then appends.
 *
 * <p>Every decision takes two keepers that count, answering in the same <em>round</em>. A new round
 * begins whenever any keeper's view changes, so an answer from a keeper that has since lost its
 * disk is never joined with one given after that keeper merged.
 *
 * <p>One keeper may lie. The node believes a later epoch only with its own proof, and adopts only
 * what its own disk holds, so it can always refill keepers that lack it.
 */
public final class Writer {
  public static final int KEEPERS = 3;
  public static final int NOBODY = -1;
  private static final int QUORUM = 2;

  /** How often a keeper is asked for its state when there is nothing to tell it. */
  private static final int IDLE_TICKS = 5;

  /** How many windows of saved entries are held for a keeper that lags. */
  private static final int HELD_WINDOWS = 8;

  /** How long a keeper is left to catch up from its peers before the node helps it. */
  private static final int HELP_TICKS = 30;

  /** After this long a start begins again, since a keeper may have come by a later log. */
  private static final int ADOPTING_TICKS = 100;

  public enum Phase {
    /** Waits for the keepers to promise this epoch, and for the node to read what they hold. */
    FENCING,
    /** Waits for the adopted log and this epoch's first entry to be on two keepers. */
    ADOPTING,
    WRITING,
    /** A later epoch exists. */
    FENCED
  }

  /** Delivers in order on the keeper's current connection. */
  public interface Network {
    void send(int keeper, Message message);
  }

  private final Keeper[] keepers = {new Keeper(), new Keeper(), new Keeper()};
  private final Allowance[] allowances = {new Allowance(), new Allowance(), new Allowance()};
  private final Hearing hearing = new Hearing();
  private final Network network;
  private final LongFunction<Promise> epochAbove;
  private final Witness witness;
  private final long windowBytes;

  private Phase phase = Phase.FENCING;
  private Promise promise;
  private int adoptingTicks;
  private boolean late;

  /** What requests carry. It grows with each round, and within one with each roll call. */
  private long stamp = 1;

  private long roundBegan = 1;
  private long rollCalled;

  /** Where the log on the node's own disk ends, which is all that it ever adopts. */
  private Position adopted;

  private Backlog backlog = new Backlog(0, Position.START);
  private long saved;
  private long furthestSent;
  private int spared = NOBODY;

  /**
   * Starts fencing.
   *
   * @param epochAbove gives an epoch above its argument that no other writer will choose
   * @param windowBytes how much a keeper may be sent beyond what it has confirmed or what is saved.
   *     This bounds the keeper's memory.
   * @param onDisk where the log on the node's own disk ends
   */
  public Writer(
      Network network,
      LongFunction<Promise> epochAbove,
      Witness witness,
      long windowBytes,
      Position onDisk) {
    this.network = network;
    this.epochAbove = epochAbove;
    this.witness = witness;
    this.windowBytes = windowBytes;
    this.adopted = onDisk;
    this.promise = epochAbove.apply(onDisk.epoch());
  }

  /** An earlier run knew its log to be saved up to here, so some keeper should show that much. */
  public void expect(Position saved) {
    hearing.expect(saved);
  }

  /** The node's disk missed its last run, so only the third keeper could show up a liar. */
  public void doubtDisk() {
    hearing.waitLonger();
  }

  public long epoch() {
    return promise.epoch();
  }

  /** What the next entry will follow. */
  public Position head() {
    return phase == Phase.FENCING ? adopted : backlog.head();
  }

  /** The keeper to read from next, while fencing: one that says that it has more than the node. */
  public OptionalInt nextSource() {
    return phase == Phase.FENCING ? hearing.nextAhead(adopted) : OptionalInt.empty();
  }

  /** Where a keeper says that its log ends, if it has promised this epoch. */
  public @Nullable Position claimOf(int index) {
    return hearing.headOf(index);
  }

  /** The node has tried to read from a keeper, or {@link #NOBODY}, and its disk now ends here. */
  public void onRead(int index, Position onDisk) {
    if (index != NOBODY) {
      hearing.onRead(index, onDisk.isAfter(adopted));
    }
    adopted = onDisk;
    if (onDisk.epoch() >= epoch()) {
      fenceAbove(onDisk.epoch());
    }
  }

  /** Whether the node's disk holds all that two keepers do, and the third has had its say. */
  public boolean mayAdopt() {
    return phase == Phase.FENCING
        && hearing.isOver(adopted)
        && isQuorum(keeper -> votes(keeper) && !keeper.state.head().isAfter(adopted));
  }

  /** Continues the log on the node's disk with this entry, once {@link #mayAdopt}. */
  public void adopt(byte[] writes) {
    phase = Phase.ADOPTING;
    adoptingTicks = 0;
    saved = adopted.seq();
    furthestSent = saved;
    backlog = new Backlog(epoch(), adopted);
    backlog.add(writes);
    newRound();
  }

  /** Whether the node is to send this keeper a full copy of what it adopted. */
  public boolean needsRefill(int index) {
    Keeper keeper = keepers[index];
    return phase == Phase.ADOPTING
        && keeper.answers()
        && keeper.state.promise().epoch() == epoch()
        && adopted.isAfter(keeper.state.head())
        && (adoptingTicks >= HELP_TICKS
            || Arrays.stream(keepers).allMatch(each -> adopted.isAfter(each.state.head())));
  }

  public Phase phase() {
    return phase;
  }

  /** The last position that is saved, once the phase has been {@link Phase#WRITING}. */
  public Position saved() {
    return new Position(epoch(), saved);
  }

  /** The last saved position that all three keepers hold, so that no one of them can hide it. */
  public Position heldByAll() {
    return new Position(
        epoch(),
        Arrays.stream(keepers)
            .mapToLong(keeper -> keeper.state.matched())
            .reduce(saved, Math::min));
  }

  public long unsavedBytes() {
    return backlog.bytesAfter(saved);
  }

  /** Whether the keeper answers, counts, and can be sent all that it lacks. */
  public boolean isInStep(int index) {
    return keepers[index].isInStep(backlog.oldest());
  }

  /**
   * The start has taken so long that a later epoch may be that of a copy which replaced this one.
   */
  public void onLate() {
    late = true;
  }

  /** Whether two keepers that count have been answering. */
  public boolean hearsAQuorum() {
    return isQuorum(keeper -> keeper.answers() && counts(keeper));
  }

  /** Asks each keeper whether this is still the epoch that it has promised. */
  public void callRoll() {
    rollCalled = ++stamp;
    for (int index = 0; index < KEEPERS; index++) {
      ask(index);
    }
  }

  /** Whether two have said so since, so that no later epoch had saved anything at the call. */
  public boolean isRollCallAnswered() {
    return phase == Phase.WRITING
        && isQuorum(keeper -> votes(keeper) && keeper.state.round() >= rollCalled);
  }

  /** Whether the keeper answers and holds all that is saved. */
  private boolean holdsSaved(int index) {
    return keepers[index].answers() && keepers[index].state.matched() >= saved;
  }

  /** The number that the next entry will get. */
  public long next() {
    return backlog.head().seq() + 1;
  }

  /** Adds an entry and returns its number. */
  public long append(byte[] writes) {
    return append(writes, NOBODY);
  }

  /**
   * The same, but while the other two keep up, one keeper is sent nothing until the next entry, the
   * next tick or {@link #spareNobody}.
   */
  public long append(byte[] writes, int toSpare) {
    if (phase != Phase.WRITING) {
      throw new IllegalStateException("cannot append while " + phase);
    }
    backlog.add(writes);
    spared = toSpare;
    streamToAll();
    return backlog.head().seq();
  }

  public void spareNobody() {
    if (spared != NOBODY && phase == Phase.WRITING) {
      spared = NOBODY;
      streamToAll();
    }
  }

  public void onConnected(int index) {
    keepers[index] = new Keeper();
    keepers[index].connected = true;
    if (phase == Phase.ADOPTING || phase == Phase.WRITING) {
      network.send(index, new Fence(stamp, promise)); // For its proof.
    }
    ask(index);
  }

  public void onDisconnected(int index) {
    keepers[index] = new Keeper();
  }

  public void onState(int index, State state) {
    if (phase == Phase.FENCED) {
      return;
    }
    Keeper keeper = keepers[index];
    if (isImpossible(index, state)) {
      return; // It is as if the keeper had said nothing.
    }
    keeper.silentTicks = 0;
    if (state.promise().epoch() > epoch()) {
      onLaterEpoch(keeper, state);
      return;
    }
    if (state.promise().epoch() < epoch()) {
      return; // It answers an earlier attempt to fence.
    }
    keeper.onState(state);
    if (phase == Phase.FENCING) {
      hearing.onHead(index, state.head());
    }
    if (keeper.needsRound && allowances[index].take()) {
      newRound();
    } else if (phase != Phase.FENCING) {
      advance();
      streamToAll();
    }
  }

  /** To be called about ten times a second. */
  public void tick() {
    spareNobody();
    for (int index = 0; index < KEEPERS; index++) {
      Keeper keeper = keepers[index];
      allowances[index].tick();
      keeper.ticks++;
      int silent = ++keeper.silentTicks;
      boolean settled = phase == Phase.WRITING && isInStep(index) && keeper.toldSaved == saved;
      // The first tick is skipped since under load the next entry carries the news anyway.
      if (silent % IDLE_TICKS == 0 || (!settled && silent > 1 && silent < IDLE_TICKS)) {
        ask(index);
      }
    }
    if (phase == Phase.FENCING && isQuorum(this::counts)) {
      hearing.tick();
    }
    if (phase == Phase.ADOPTING && ++adoptingTicks >= ADOPTING_TICKS) {
      fenceAbove(epoch());
    }
  }

  /** A copy that runs is heard by two keepers, so of any two one would say so. */
  private void onLaterEpoch(Keeper keeper, State state) {
    keeper.overtaken = true;
    if (phase == Phase.WRITING || (late && state.matched() == State.RIVAL_RUNS)) {
      phase = Phase.FENCED;
    } else if (!late
        || isQuorum(each -> each.overtaken || each.state.promise().epoch() == epoch())) {
      fenceAbove(state.promise().epoch());
    }
  }

  private boolean isQuorum(Predicate<Keeper> test) {
    return Arrays.stream(keepers).filter(test).count() >= QUORUM;
  }

  private boolean isImpossible(int index, State state) {
    if (state.promise().epoch() > epoch()) {
      return !(allowances[index].take() && witness.isGenuine(state.promise()));
    }
    return state.promise().epoch() == epoch()
        && (state.matched() < State.NO_MATCH
            || state.matched() > (phase == Phase.FENCING ? State.NO_MATCH : head().seq()));
  }

  private void fenceAbove(long floor) {
    phase = Phase.FENCING;
    promise = epochAbove.apply(Math.max(floor, epoch()));
    hearing.onNewEpoch();
    for (Keeper keeper : keepers) {
      keeper.sent = State.NO_MATCH;
      keeper.overtaken = false;
    }
    newRound();
  }

  private void newRound() {
    roundBegan = ++stamp;
    for (int index = 0; index < KEEPERS; index++) {
      keepers[index].needsRound = false;
      ask(index);
    }
  }

  private void advance() {
    long[] voted = new long[KEEPERS];
    long needed = backlog.head().seq();
    for (int index = 0; index < KEEPERS; index++) {
      Keeper keeper = keepers[index];
      voted[index] = votes(keeper) ? keeper.state.matched() : State.NO_MATCH;
      needed = Math.min(needed, keeper.state.matched());
    }
    Arrays.sort(voted);
    if (voted[KEEPERS - QUORUM] > saved) {
      saved = voted[KEEPERS - QUORUM];
      phase = Phase.WRITING;
    }
    long droppable = Math.max(Math.min(needed, saved), backlog.oldest() - 1);
    while (backlog.bytesAfter(droppable) - unsavedBytes() > HELD_WINDOWS * windowBytes) {
      droppable++;
    }
    backlog.dropUpTo(droppable);
  }

  private boolean votes(Keeper keeper) {
    return counts(keeper) && keeper.state.round() >= roundBegan && !keeper.needsRound;
  }

  private boolean counts(Keeper keeper) {
    return keeper.state.counts() && keeper.state.promise().epoch() == epoch();
  }

  private void streamToAll() {
    for (int index = 0; index < KEEPERS; index++) {
      if (index != spared || !keepsUp((index + 1) % KEEPERS) || !keepsUp((index + 2) % KEEPERS)) {
        stream(index);
      }
    }
  }

  private boolean keepsUp(int index) {
    return isInStep(index) && holdsSaved(index);
  }

  /** Sends a keeper what it lacks, as far as its window allows. */
  private void stream(int index) {
    Keeper keeper = keepers[index];
    if (keeper.sent + 1 < backlog.oldest()) {
      return;
    }
    long unanswered = backlog.bytesAfter(Math.min(keeper.state.matched(), saved));
    while (keeper.sent < backlog.head().seq()
        && unanswered - backlog.bytesAfter(keeper.sent) < windowBytes) {
      send(index, List.of(backlog.get(++keeper.sent)));
      furthestSent = Math.max(furthestSent, keeper.sent);
    }
  }

  private void ask(int index) {
    if (!keepers[index].connected || phase == Phase.FENCED) {
      return;
    }
    if (phase == Phase.FENCING) {
      network.send(index, new Fence(stamp, promise));
      return;
    }
    // A keeper that lies about its head would keep this one from ever merging.
    boolean isNeeded =
        !isInStep((index + 1) % KEEPERS)
            || !isInStep((index + 2) % KEEPERS)
            || keepers[index].ticks >= HELP_TICKS;
    if (phase == Phase.WRITING && isNeeded && !keepers[index].state.counts()) {
      network.send(index, new Message.Sent(new Position(epoch(), furthestSent)));
    }
    send(index, List.of());
  }

  private void send(int index, List<Entry> entries) {
    keepers[index].toldSaved = saved;
    network.send(index, new Append(stamp, epoch(), adopted, backlog.oldest(), saved, entries));
  }
}
