package org.keelrow.keeper.quorum;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

/**
 * A node's side of its log: fences earlier copies of the node, adopts what they left, then appends.
 * An entry is saved once a quorum of current keepers has synced it in the writer's own epoch.
 *
 * <p>One keeper may lie. The node believes a later epoch only with its own proof, and adopts only
 * what its own disk holds, so it can always refill keepers that lack it.
 *
 * <p>An entry may go at once only to the quorum that saved the last one. The other keepers get
 * theirs together within two ticks, and then race for the next. See journal/quiet-nodes.md.
 */
public final class Writer {
  /** How often a keeper is asked for its state when there is nothing to tell it. */
  private static final int IDLE_TICKS = 5;

  /** How many windows of saved entries are held for a keeper that lags. */
  private static final int HELD_WINDOWS = 8;

  /** How long keepers are left to catch up from their peers before the node helps them. */
  private static final int HELP_TICKS = 30;

  /** After this long a start begins again, since a keeper may have come by a later log. */
  private static final int ADOPTING_TICKS = 100;

  public enum Phase {
    /** Waits for the keepers to promise this epoch, and for the node to read what they hold. */
    FENCING,
    /** Waits for the adopted log and this epoch's first entry to be saved. */
    ADOPTING,
    WRITING,
    /** A later epoch exists. */
    FENCED
  }

  public interface Network {
    /** The {@link Writer#keepers} have changed. */
    void use(List<Endpoint> keepers);

    /** Delivers in order on the keeper's current connection. */
    void send(Endpoint keeper, Message message);
  }

  private final Followers followers = new Followers();
  private final Adoption adoption;
  private final Network network;
  private final LongFunction<Promise> epochAbove;
  private final Witness witness;
  private final long windowBytes;

  private Predicate<Membership> isHistoryAt = _ -> true;
  private Phase phase = Phase.FENCING;
  private Promise promise;
  private boolean late;
  private boolean yields;
  private boolean spares = true;
  private int adoptingTicks;
  private int strandedTicks;

  /** What requests carry. It grows with each new session of a keeper, and each roll call. */
  private long stamp = 1;

  private long askedAll = 1;
  private long rollCalled;

  private Backlog backlog = new Backlog(0, Position.START);
  private long saved;

  /** Those of the head, which decide. */
  private Membership members;

  private Membership savedMembers;

  /** The first entry of this epoch that names {@link #members}. */
  private long membersSince;

  /**
   * Starts fencing.
   *
   * @param epochAbove gives an epoch above its argument that no other writer will choose
   * @param windowBytes how much a keeper may be sent beyond what it has confirmed or what is saved.
   *     This bounds the keeper's memory.
   * @param wanted the keepers in the node's config
   */
  public Writer(
      Network network,
      LongFunction<Promise> epochAbove,
      Witness witness,
      long windowBytes,
      Restored disk,
      List<Endpoint> wanted) {
    this.network = network;
    this.epochAbove = epochAbove;
    this.witness = witness;
    this.windowBytes = windowBytes;
    this.adoption = new Adoption(followers, disk, wanted);
    this.members = disk.members();
    this.savedMembers = members;
    this.promise = epochAbove.apply(disk.end().epoch());
    followers.use(Membership.union(wanted, members.all()));
  }

  public Phase phase() {
    return phase;
  }

  public long epoch() {
    return promise.epoch();
  }

  /** For use while fencing. */
  public Adoption adoption() {
    return adoption;
  }

  /** The keepers to connect to: those of the log, and those that are wanted. */
  public List<Endpoint> keepers() {
    return followers.endpoints();
  }

  /** As of the last saved entry. */
  public Membership members() {
    return savedMembers;
  }

  /** The last position that is saved, once the phase has been {@link Phase#WRITING}. */
  public Position saved() {
    return new Position(epoch(), saved);
  }

  /** The config names other keepers, to which the log will move. */
  public void want(List<Endpoint> keepers) {
    adoption.update(adoption.disk(), keepers);
    findFollowers();
  }

  /** No keeper leaves the log, unless it is lost, for a list that fails this test. */
  public void guardHistory(Predicate<Membership> test) {
    isHistoryAt = test;
  }

  /** The node's disk has changed while it is fencing. */
  public void onRestored(Restored disk) {
    adoption.update(disk, adoption.wanted());
    members = disk.members();
    findFollowers();
    if (yields && disk.end().epoch() > epoch()) {
      phase = Phase.FENCED;
    } else if (disk.end().epoch() >= epoch()) {
      fenceAbove(disk.end().epoch());
    }
  }

  /**
   * The start has taken so long that a later epoch may be that of a copy which replaced this one.
   */
  public void onLate() {
    late = true;
  }

  /** Any later epoch is now taken for that of a copy which has replaced this one. */
  public void yieldToLaterEpochs() {
    yields = true;
  }

  /** Describes the next entry. */
  public Draft draft() {
    return phase == Phase.FENCING
        ? new Draft(adopted(), epoch(), 0, adoption.firstMembers())
        : new Draft(backlog.head(), epoch(), saved, nextMembers());
  }

  /** Continues the log on the node's disk with this entry, once the {@link Adoption} allows it. */
  public void adopt(Draft draft, byte[] writes) {
    boolean reinstate = adoption.verdict() == Adoption.Verdict.REINSTATE;
    followers
        .all()
        .forEach(
            each ->
                each.reinstate =
                    reinstate
                        && each.isReachedBy(adopted())
                        && draft.members().includes(each.endpoint.fingerprint())
                        && !adoption.disk().lost().contains(each.endpoint.fingerprint()));
    phase = Phase.ADOPTING;
    adoptingTicks = 0;
    saved = adopted().seq();
    members = draft.members();
    membersSince = saved + 1;
    backlog = new Backlog(epoch(), adopted());
    backlog.add(writes);
    askAll();
  }

  /** Adds the entry that was last drafted. */
  public void append(Draft draft, byte[] writes) {
    if (phase != Phase.WRITING || !draft.previous().equals(backlog.head())) {
      throw new IllegalStateException("cannot append " + draft + " while " + phase);
    }
    backlog.add(writes);
    if (!draft.members().equals(members)) {
      members = draft.members();
      membersSince = backlog.head().seq();
      findFollowers();
      hurry();
    }
    followers.all().forEach(this::stream);
  }

  /** Whether to spare the keepers that a save did without. If not, all race for every entry. */
  public void spareKeepers(boolean wanted) {
    spares = wanted;
  }

  public boolean isSparing() {
    return followers.all().stream().anyMatch(each -> each.isSpare);
  }

  /** A save is late, or there will be no other, so every keeper is sent what it lacks. */
  public void hurry() {
    for (Follower keeper : followers.all()) {
      keeper.isSpare = false;
      stream(keeper);
    }
  }

  /** Whether the next entry would change the keepers, so that one is due even with no writes. */
  public boolean isChangeDue() {
    return phase == Phase.WRITING && !nextMembers().equals(members);
  }

  /** The keepers to which the node is to send a full copy of what it adopted. */
  public List<Endpoint> toRefill() {
    boolean helps =
        phase == Phase.ADOPTING
            && (adoptingTicks >= HELP_TICKS
                || followers.all().stream().noneMatch(each -> each.reaches(adopted())));
    return select(each -> helps && each.answers() && !each.reaches(adopted()));
  }

  /** Whether the keepers have lost so much that only a new start can refill them. */
  public boolean isStranded() {
    return strandedTicks >= HELP_TICKS;
  }

  /** The keepers that answer, vote, and can be sent all that they lack. */
  public List<Endpoint> inStep() {
    return select(this::isInStep);
  }

  public boolean canSave() {
    return members.isQuorum(followers.that(this::isInStep));
  }

  /** Whether a quorum of current keepers has been answering. */
  public boolean hearsAQuorum() {
    return members.isQuorum(followers.that(each -> each.answers() && each.isCurrent()));
  }

  /** Asks each keeper whether this is still the epoch that it has promised. */
  public void callRoll() {
    rollCalled = ++stamp;
    askAll();
  }

  /** Whether a quorum has said so since, so that no later epoch had saved anything at the call. */
  public boolean isRollCallAnswered() {
    return phase == Phase.WRITING && isVoted(each -> each.state.stamp() >= rollCalled);
  }

  public void onConnected(Endpoint keeper) {
    if (followers.get(keeper) != null) {
      greet(followers.reset(keeper, true));
    }
  }

  public void onDisconnected(Endpoint keeper) {
    if (followers.get(keeper) != null) {
      followers.reset(keeper, false);
      hurry();
    }
  }

  public void onState(Endpoint from, State state) {
    Follower keeper = followers.get(from);
    if (phase == Phase.FENCED || keeper == null || isImpossible(keeper, state)) {
      return;
    }
    keeper.silentTicks = 0;
    if (state.promise().epoch() > epoch()) {
      onLaterEpoch(keeper, state);
    } else if (state.promise().epoch() == epoch()) {
      boolean newSession = !keeper.hasPromised() || state.session() != keeper.state.session();
      keeper.onState(state);
      if (newSession) {
        onNewSession(keeper);
      }
      if (phase != Phase.FENCING) {
        advance();
        followers.all().forEach(this::stream);
      }
    }
  }

  /** To be called about ten times a second. */
  public void tick() {

    if (askedAll < stamp) {
      askAll();
    }
    for (Follower keeper : followers.all()) {
      keeper.hasCausedWork = false;
      int silent = ++keeper.silentTicks;
      boolean settled = phase == Phase.WRITING && isInStep(keeper) && keeper.toldSaved == saved;
      // The first tick is skipped since under load the next entry carries the news anyway.
      if (silent % IDLE_TICKS == 0 || (!settled && silent > 1 && silent < IDLE_TICKS)) {
        ask(keeper);
      }
    }
    strandedTicks = phase == Phase.WRITING && haveLostTheLog() ? strandedTicks + 1 : 0;
    if (phase == Phase.FENCING) {
      adoption.tick();
    } else if (phase == Phase.ADOPTING && ++adoptingTicks >= ADOPTING_TICKS) {
      fenceAbove(epoch());
    }
  }

  /** New keepers first copy with no vote. Then both lists are saved, and then the new one alone. */
  private Membership nextMembers() {
    if (saved < membersSince) {
      return members;
    }
    if (members.isJoint()) {
      Membership next = new Membership(members.next());
      return mayMoveTo(next) ? next : members;
    }
    Membership target = new Membership(adoption.wanted());
    if (target.isAll(members::includes) && members.isAll(target::includes)) {
      return target; // At most their addresses differ.
    }
    Predicate<Fingerprint> ready = followers.that(this::isInStep);
    return target.isQuorum(ready) && target.isAll(ready.or(members::includes)) && mayMoveTo(target)
        ? new Membership(members.keepers(), target.keepers())
        : members;
  }

  private boolean mayMoveTo(Membership target) {
    return members.isAll(target::includes) || isHistoryAt.test(target);
  }

  private boolean haveLostTheLog() {
    return members.isAll(followers.that(Follower::answers))
        && (!members.isHalf(followers.that(Follower::hasFiles))
            || followers.all().stream().noneMatch(each -> each.reaches(saved())));
  }

  /** A copy that runs is heard by a quorum, so of any half one would say so. */
  private void onLaterEpoch(Follower keeper, State state) {
    keeper.overtaken = true;

    if (phase == Phase.WRITING || yields || (late && state.matched() == State.RIVAL_RUNS)) {
      phase = Phase.FENCED;
    } else if (!late
        || adoption
            .firstMembers()
            .isHalf(followers.that(each -> each.overtaken || each.hasPromised()))) {
      fenceAbove(state.promise().epoch());
    }
  }

  /** Earlier votes no longer add up with this keeper's, so all are asked again. */
  private void onNewSession(Follower keeper) {
    keeper.sessionSeenAt = ++stamp;
    if (!keeper.hasCausedWork) {
      keeper.hasCausedWork = true;
      askAll();
    }
  }

  private boolean isImpossible(Follower keeper, State state) {
    if (state.promise().epoch() > epoch()) {
      boolean mayCheck = !keeper.hasCausedWork;
      keeper.hasCausedWork = true;
      return !(mayCheck && witness.isGenuine(state.promise()));
    }
    return state.promise().epoch() == epoch()
        && (state.matched() < State.NO_MATCH
            || state.matched() > (phase == Phase.FENCING ? State.NO_MATCH : backlog.head().seq()));
  }

  private void fenceAbove(long floor) {
    phase = Phase.FENCING;
    promise = epochAbove.apply(Math.max(floor, epoch()));
    members = adoption.disk().members();
    List.copyOf(followers.all()).forEach(each -> followers.reset(each.endpoint, each.connected));
    findFollowers();
    askAll();
  }

  private void findFollowers() {
    if (followers.use(Membership.union(adoption.wanted(), members.all()))) {
      network.use(keepers());
      followers.all().forEach(this::greet);
    }
  }

  private void advance() {
    long needed = backlog.head().seq();
    for (Follower keeper : followers.all()) {
      long matched = keeper.state.matched();
      needed = Math.min(needed, matched);
      if (matched > saved && isVoted(each -> each.state.matched() >= matched)) {
        saved = matched;
        savedMembers = saved >= membersSince ? members : savedMembers;
        phase = Phase.WRITING;
        followers.all().forEach(each -> each.isSpare = isDispensable(each));
      }
    }
    long droppable = Math.max(Math.min(needed, saved), backlog.oldest() - 1);
    while (backlog.bytesAfter(droppable) - backlog.bytesAfter(saved) > HELD_WINDOWS * windowBytes) {
      droppable++;
    }
    backlog.dropUpTo(droppable);
  }

  private boolean isDispensable(Follower keeper) {
    return spares && saved > membersSince && keeper.state.matched() < saved;
  }

  private boolean isVoted(Predicate<Follower> votes) {
    return followers.agree(members::isQuorum, each -> each.isCurrent() && votes.test(each));
  }

  private boolean isInStep(Follower keeper) {
    return keeper.isInStep(backlog.oldest());
  }

  private List<Endpoint> select(Predicate<Follower> test) {
    return followers.all().stream().filter(test).map(each -> each.endpoint).toList();
  }

  private Position adopted() {
    return adoption.disk().end();
  }

  /**
   * Sends a keeper what it lacks, as far as its window allows. A spare one's entries gather to half
   * a window at most, or under load it would fall ever further behind.
   */
  private void stream(Follower keeper) {
    if (keeper.sent + 1 < backlog.oldest()
        || (keeper.isSpare && backlog.bytesAfter(keeper.sent) < windowBytes / 2)) {
      return;
    }
    long unanswered = backlog.bytesAfter(Math.min(keeper.state.matched(), saved));
    while (keeper.sent < backlog.head().seq()
        && unanswered - backlog.bytesAfter(keeper.sent) < windowBytes) {
      send(keeper, List.of(backlog.get(++keeper.sent)));
    }
  }

  /** Gives it the epoch's proof and the list of its peers. */
  private void greet(Follower keeper) {
    if (keeper.connected && (phase == Phase.ADOPTING || phase == Phase.WRITING)) {
      network.send(keeper.endpoint, new Fence(stamp, promise, keepers()));
    }
    ask(keeper);
  }

  private void askAll() {
    askedAll = stamp;
    followers.all().forEach(this::ask);
  }

  private void ask(Follower keeper) {
    if (keeper.connected && phase == Phase.FENCING) {
      network.send(keeper.endpoint, new Fence(stamp, promise, keepers()));
    } else if (keeper.connected && phase != Phase.FENCED) {
      long sent = keeper.sent;
      if (keeper.isSpare) {
        keeper.isSpare = false;
        stream(keeper);
      }
      if (keeper.sent == sent) {
        send(keeper, List.of());
      }
    }
  }

  private void send(Follower keeper, List<Entry> entries) {
    keeper.toldSaved = saved;
    network.send(
        keeper.endpoint,
        new Append(stamp, epoch(), adopted(), backlog.oldest(), saved, keeper.reinstate, entries));
  }
}
