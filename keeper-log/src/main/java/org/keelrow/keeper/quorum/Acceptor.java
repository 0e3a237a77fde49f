package org.keelrow.keeper.quorum;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.Report;
import org.keelrow.keeper.quorum.Message.Resign;
import org.keelrow.keeper.quorum.Message.StandbySeen;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.quorum.Message.Watch;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

/**
 * A keeper's side of one node's log, for one life of the keeper: it promises epochs, takes entries,
 * and pulls what it lacks from its peers.
 *
 * <p>It cannot tell whether its disk is old, so it votes only once it is <em>current</em>. For that
 * it must reach the heads and promises of a quorum of current keepers, or of all the keepers if
 * half have their files. Each begins a new <em>session</em> before it answers, so that the node
 * never adds a vote which this keeper has forgotten to one that the answer leaves out.
 */
public final class Acceptor {
  /** A running node is heard twice as often. Peers are probed at least this often. */
  private static final int SILENT_TICKS = 10;

  /** A copy of the node that has only paused for less than this is still taken to run. */
  private static final int RUNNING_TICKS = 30;

  /** The keeper's process. */
  public interface Host {
    /** Sends once all changes so far are on disk. Returns false if the peer is not connected. */
    boolean send(Endpoint peer, Probe probe);

    /** Begins to fetch what the replica lacks from this peer, or returns false if it is busy. */
    boolean pull(Endpoint peer);

    default boolean hasFilesAside() {
      return false;
    }
  }

  private final Fingerprint self;
  private final long incarnation;
  private final Replica replica;
  private final Witness witness;
  private final Host host;
  private final NodePulse pulse;
  private final Map<Fingerprint, Peer> peers = new LinkedHashMap<>();

  private List<Endpoint> seeds = List.of();
  private List<Endpoint> hints = List.of();
  private List<Endpoint> namedByNode = List.of();
  private List<Endpoint> endpoints = List.of();
  private long session;
  private boolean current;
  private boolean fed;
  private long heardEpoch;
  private int unheardTicks = RUNNING_TICKS;
  private int graceTicks;
  private long age;
  private int lastSource;

  /**
   * @param incarnation a random number that is new at each start
   */
  public Acceptor(Fingerprint self, long incarnation, Replica replica, Witness witness, Host host) {
    this.self = self;
    this.incarnation = incarnation == Probe.CASUAL ? 1 : incarnation;
    this.session = incarnation;
    this.replica = replica;
    this.witness = witness;
    this.host = host;
    this.pulse = new NodePulse(replica);
  }

  /** The keepers in its config. It asks them until it is current, and prefers their addresses. */
  public void seed(List<Endpoint> keepers) {
    seeds = keepers;
    findPeers();
  }

  /**
   * Cards that may be out of date, and may give one keeper several addresses. It asks them until it
   * is current. If a keeper cannot be reached, its addresses here take turns with the log's.
   */
  public void hint(List<Endpoint> cards) {
    hints = cards;
    findPeers();
  }

  /** The log's other keepers that have said nothing about it for some seconds. */
  public List<Endpoint> silentPeers() {
    return peers.values().stream()
        .filter(peer -> peer.isSilent() && replica.members().includes(peer.endpoint.fingerprint()))
        .map(peer -> peer.endpoint)
        .toList();
  }

  /** The keepers that it talks to about this log. It is the same list until they change. */
  public List<Endpoint> peers() {
    return endpoints;
  }

  public Status status() {
    return replica.condition() == Replica.Condition.UNCHECKED && !replica.isBlank()
        ? Status.CATCHING_UP
        : statusOfLog();
  }

  /** The same, but for any check of its records that is still under way. */
  private Status statusOfLog() {
    if (replica.isBlank()) {
      return Status.BLANK;
    }
    return current && replica.condition() != Replica.Condition.DAMAGED
        ? Status.CURRENT
        : Status.CATCHING_UP;
  }

  /** Whether it votes, and its node runs and can send it all that it lacks. */
  public boolean isInStep() {
    return status() == Status.CURRENT && fed;
  }

  /** Whether its peers seem to be no quorum without it. That is a hint, and decides no vote. */
  public boolean isNeededForQuorum() {
    return !replica.members().isQuorum(among(false, Peer::seemsToVote));
  }

  /**
   * The peers that keep it from becoming current. A log with no list waits for its node, but a
   * blank keeper must first know that no peer has one.
   */
  public List<Holdup> holdups() {
    Membership members = replica.members();
    return peers.values().stream()
        .filter(
            peer ->
                members.isNone()
                    ? replica.isBlank()
                        && !peer.isReached(new Position(Position.FIRST_SEALED_EPOCH, 0))
                        && !peer.isReached(replica.head())
                    : !current
                        && members.includes(peer.endpoint.fingerprint())
                        && !peer.isReachedWithFiles(replica.head()))
        .map(peer -> peer.holdup(replica.head()))
        .toList();
  }

  /** Returns null if the node never signed the epoch. */
  public @Nullable State onFence(Fence fence) {
    long epoch = fence.promise().epoch();
    if (epoch > promised() && !witness.isGenuine(fence.promise())) {
      return null;
    }
    promise(fence.promise());
    if (epoch == promised()) {
      onNodeHeard();
      namedByNode = fence.keepers();
      findPeers();
    }
    return state(fence.stamp(), epoch, State.NO_MATCH);
  }

  /** Returns null if no fence has proven the epoch. */
  public @Nullable State onAppend(Append append) {
    if (append.epoch() > promised()) {
      return null;
    }
    if (append.epoch() < promised()) {
      return state(append.stamp(), append.epoch(), State.NO_MATCH);
    }
    onNodeHeard();
    long matched = replica.append(append);
    fed = matched + 1 >= append.oldest();
    if (append.reinstate() && replica.head().epoch() == append.epoch()) {
      becomeCurrent();
    }
    return state(append.stamp(), append.epoch(), matched);
  }

  public Report onWatch(Watch watch) {
    pulse.onWatched(watch.ready());
    boolean heard = heardEpoch == promised() && unheardTicks <= SILENT_TICKS;
    return new Report(
        watch.at(),
        status(),
        replica.promise(),
        replica.head(),
        pulse.silentTicks(),
        heard,
        pulse.hasResigned());
  }

  public void onResign(Resign resign) {
    if (resign.epoch() == promised()) {
      pulse.onResigned();
    }
  }

  /** What to tell the node of its standby along with a {@link State}, if anything. */
  public @Nullable StandbySeen takeNotice() {
    return pulse.takeNotice();
  }

  public void onNodeGone() {
    fed = false;
  }

  public Summary onProbe(Fingerprint from, Probe probe) {
    Peer peer = peers.get(from);
    boolean binding = probe.incarnation() != Probe.CASUAL && peer != null && peer.takeSession();
    if (binding) {
      session++;
    }
    return new Summary(
        binding ? probe.incarnation() : Probe.CASUAL,
        status(),
        replica.promise(),
        replica.head(),
        replica.members(),
        host.hasFilesAside(),
        replica.condition() == Replica.Condition.DAMAGED);
  }

  public void onSummary(Fingerprint from, Summary summary) {
    Peer peer = peers.get(from);
    if (peer == null
        || (summary.promise().epoch() > promised() && !peer.proves(summary.promise(), witness))) {
      return;
    }
    promise(summary.promise());
    peer.onSummary(summary, summary.incarnation() == incarnation);
    becomeCurrentIfDue();
  }

  /** To be called about ten times a second. */
  public void tick() {
    pulse.tick();
    unheardTicks = Math.min(unheardTicks + 1, RUNNING_TICKS);
    boolean nodeRuns = unheardTicks <= SILENT_TICKS;
    fed &= nodeRuns;
    findPeers();
    peers.values().forEach(Peer::tick);
    if (!current && hasCaughtUp()) {
      graceTicks++;
      becomeCurrentIfDue();
    }
    boolean everySecond = age++ % SILENT_TICKS == 0;
    // Peers have nothing to add while only the check of its own records is left.
    boolean needsPeers = statusOfLog() != Status.CURRENT;
    if ((needsPeers || !fed) && (replica.takesEntries() || everySecond)) {
      pull();
    }
    if (everySecond || needsPeers || (nodeRuns && !fed)) {
      peers.values().forEach(this::probe);
    }
  }

  private void probe(Peer peer) {
    boolean binding = !current && peer.hasBetterAnswer();
    peer.connected = host.send(peer.endpoint, new Probe(binding ? incarnation : Probe.CASUAL));
    peer.offered = null;
  }

  /** Those that offer more take turns, since one may only say so. */
  private void pull() {
    List<Peer> all = List.copyOf(peers.values());
    for (int turn = 1; turn <= all.size(); turn++) {
      int source = (lastSource + turn) % all.size();
      Peer peer = all.get(source);
      Position head = peer.offered;
      if (head != null && head.isSealed() && replica.wantsCopy(head, List.of())) {
        lastSource = host.pull(peer.endpoint) ? source : lastSource;
        return;
      }
    }
  }

  private boolean hasCaughtUp() {
    Membership members = replica.members();
    Position head = replica.head();
    boolean hasFiles = !replica.isBlank();
    return members.isQuorum(among(hasFiles, peer -> peer.isReachedAs(Status.CURRENT, head)))
        || (members.isAll(among(true, peer -> peer.isReached(head)))
            && members.isHalf(among(hasFiles, peer -> peer.isReachedWithFiles(head))));
  }

  private Predicate<Fingerprint> among(boolean itself, Predicate<Peer> test) {
    return keeper -> {
      Peer peer = peers.get(keeper);
      return keeper.equals(self) ? itself : peer != null && test.test(peer);
    };
  }

  private void becomeCurrentIfDue() {
    if (!current
        && hasCaughtUp()
        && (graceTicks >= Adoption.GRACE_TICKS
            || peers.values().stream()
                .allMatch(peer -> !peer.connected || peer.isReached(replica.head())))) {
      becomeCurrent();
    }
  }

  private void becomeCurrent() {
    current = true;
    replica.setBlank(false);
  }

  private void findPeers() {
    List<Endpoint> named = Membership.union(namedByNode, replica.members().all());
    Membership known = new Membership(named);
    List<Endpoint> found =
        Membership.union(seeds, Membership.union(named, hints)).stream()
            .filter(keeper -> !keeper.fingerprint().equals(self))
            .filter(keeper -> !current || known.includes(keeper.fingerprint()))
            .map(this::cardToDial)
            .toList();
    if (!found.equals(endpoints)) {
      endpoints = found;
      peers.keySet().retainAll(found.stream().map(Endpoint::fingerprint).toList());
      for (Endpoint keeper : found) {
        peers.computeIfAbsent(keeper.fingerprint(), _ -> new Peer(keeper)).endpoint = keeper;
      }
    }
  }

  private Endpoint cardToDial(Endpoint first) {
    Peer peer = peers.get(first.fingerprint());
    if (peer == null || seeds.contains(first)) {
      return first;
    }
    List<Endpoint> cards =
        Stream.of(namedByNode, replica.members().all(), hints)
            .flatMap(List::stream)
            .filter(card -> card.fingerprint().equals(first.fingerprint()))
            .distinct()
            .toList();
    int dialled = cards.indexOf(peer.endpoint);
    return dialled < 0 ? first : cards.get((dialled + (peer.takeFailure() ? 1 : 0)) % cards.size());
  }

  private long promised() {
    return replica.promise().epoch();
  }

  private void promise(Promise next) {
    fed &= next.epoch() <= promised();
    replica.promise(next);
  }

  private void onNodeHeard() {
    pulse.onNodeHeard();
    heardEpoch = promised();
    unheardTicks = 0;
  }

  private State state(long stamp, long askersEpoch, long matched) {
    boolean fenced = askersEpoch < promised();
    boolean rivalRuns = fenced && heardEpoch == promised() && unheardTicks < RUNNING_TICKS;
    return new State(
        stamp,
        session,
        status(),
        fenced ? replica.promise() : Promise.unproven(askersEpoch),
        replica.head(),
        rivalRuns ? State.RIVAL_RUNS : matched,
        replica.isBlank() && host.hasFilesAside());
  }
}
