package org.keelrow.keeper.quorum;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.State;

/**
 * A node's side of its log: fences earlier copies of the node, adopts what they left, then appends.
 *
 * <p>Every decision takes two keepers that count, answering in the same <em>round</em>. A new round
 * begins whenever any keeper's view changes, so an answer from a keeper that has since lost its
 * disk is never joined with one given after that keeper merged.
 */
public final class Writer {
  public static final int KEEPERS = 3;
  public static final int NOBODY = -1;
  private static final int QUORUM = 2;

  /** How often a keeper is asked for its state when there is nothing to tell it. */
  private static final int IDLE_TICKS = 5;

  /** After this many ticks without an answer a keeper is taken to be away. */
  private static final int SILENT_TICKS = 20;

  /** How many windows of saved entries are held for a keeper that lags. */
  private static final int HELD_WINDOWS = 8;

  public enum Phase {
    /** Waits for two keepers to promise this epoch. */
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

  /** What is known of a keeper on its current connection. */
  private static final class Keeper {
    boolean connected;
    State state = new State(0, 0, false, 0, Position.START, State.NO_MATCH);
    long sent = State.NO_MATCH;
    long toldSaved;
    int silentTicks;
  }

  private final Keeper[] keepers = {new Keeper(), new Keeper(), new Keeper()};
  private final Network network;
  private final LongUnaryOperator epochAbove;
  private final long windowBytes;

  private Phase phase = Phase.FENCING;
  private long epoch;
  private long round = 1;
  private Position adopted = Position.START;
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
   */
  public Writer(Network network, LongUnaryOperator epochAbove, long windowBytes) {
    this.network = network;
    this.epochAbove = epochAbove;
    this.windowBytes = windowBytes;
    this.epoch = epochAbove.applyAsLong(0);
  }

  public Phase phase() {
    return phase;
  }

  /** The last position that is saved, once the phase has been {@link Phase#WRITING}. */
  public Position saved() {
    return new Position(epoch, saved);
  }

  public long unsavedBytes() {
    return backlog.bytesAfter(saved);
  }

  /** Whether the keeper answers, counts, and can be sent all that it lacks. */
  public boolean isInStep(int index) {
    return keepers[index].state.counts() && canFollow(keepers[index]);
  }

  /** Whether the keeper answers and holds all that is saved. */
  public boolean holdsSaved(int index) {
    return keepers[index].silentTicks < SILENT_TICKS && keepers[index].state.matched() >= saved;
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
    boolean sameView = state.view() == keeper.state.view();
    keeper.silentTicks = 0;
    if (state.promised() > epoch) {
      if (phase == Phase.WRITING) {
        phase = Phase.FENCED;
      } else {
        fenceAbove(state.promised());
      }
      return;
    }
    if (state.promised() < epoch) {
      return; // It answers an earlier attempt to fence.
    }
    keeper.state = state;
    // A keeper can lose its match, by fetching from a peer before this epoch has an entry there.
    keeper.sent =
        state.matched() == State.NO_MATCH ? State.NO_MATCH : Math.max(keeper.sent, state.matched());
    if (!sameView) {
      newRound();
    } else if (phase == Phase.FENCING) {
      adopt();
    } else {
      advance();
      streamToAll();
    }
  }

  /** To be called about ten times a second. */
  public void tick() {
    spareNobody();
    for (int index = 0; index < KEEPERS; index++) {
      Keeper keeper = keepers[index];
      int silent = ++keeper.silentTicks;
      boolean settled = phase == Phase.WRITING && isInStep(index) && keeper.toldSaved == saved;
      // The first tick is skipped since under load the next entry carries the news anyway.
      if (silent % IDLE_TICKS == 0 || (!settled && silent > 1 && silent < IDLE_TICKS)) {
        ask(index);
      }
    }
    // All who held the adopted log may be gone, while two others hold all that was ever saved.
    if (phase == Phase.ADOPTING && Arrays.stream(keepers).noneMatch(this::holdsAdopted)) {
      fenceAbove(epoch);
    }
  }

  private void fenceAbove(long floor) {
    phase = Phase.FENCING;
    epoch = epochAbove.applyAsLong(floor);
    for (Keeper keeper : keepers) {
      keeper.sent = State.NO_MATCH;
    }
    newRound();
  }

  private void newRound() {
    round++;
    for (int index = 0; index < KEEPERS; index++) {
      ask(index);
    }
  }

  private void adopt() {
    List<Position> heads =
        Arrays.stream(keepers).filter(this::votes).map(keeper -> keeper.state.head()).toList();
    if (heads.size() >= QUORUM) {
      phase = Phase.ADOPTING;
      adopted = heads.stream().max(Position::compareTo).orElseThrow();
      saved = adopted.seq();
      furthestSent = saved;
      backlog = new Backlog(epoch, adopted);
      backlog.add(new byte[0]);
      newRound();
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
    return keeper.state.counts() && keeper.state.round() == round;
  }

  private boolean canFollow(Keeper keeper) {
    return keeper.silentTicks < SILENT_TICKS && keeper.sent + 1 >= backlog.oldest();
  }

  private boolean holdsAdopted(Keeper keeper) {
    return keeper.silentTicks < SILENT_TICKS
        && (keeper.sent >= adopted.seq() || keeper.state.head().equals(adopted));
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
      network.send(index, new Fence(round, epoch));
      return;
    }
    boolean isNeeded = !isInStep((index + 1) % KEEPERS) || !isInStep((index + 2) % KEEPERS);
    if (phase == Phase.WRITING && isNeeded && !keepers[index].state.counts()) {
      network.send(index, new Message.Sent(new Position(epoch, furthestSent)));
    }
    send(index, List.of());
  }

  private void send(int index, List<Entry> entries) {
    keepers[index].toldSaved = saved;
    network.send(index, new Append(round, epoch, adopted, backlog.oldest(), saved, entries));
  }
}
