package org.keelrow.ledger.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.OperatorsWord;
import org.keelrow.net.Problem;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Writable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's end of the log. Any replica may append.
 *
 * @param <R> the result of applying an entry
 */
public final class ReplicatedLog<R> implements AutoCloseable {
  /** The largest entry, well inside the 4 MB that Ratis sends to a follower at once. */
  public static final int MAX_ENTRY_BYTES = 3 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedLog.class);
  private static final long RETRY_MS = 50;
  private static final Duration STALL_LIMIT = Duration.ofSeconds(3);

  private final long started = System.nanoTime();
  private final Peers peers;
  private final Membership membership;
  private final Regrouping regrouping;
  private final GroupChanges changes;
  private final Machine<R> machine;
  private final SeatCount seats;
  private final LogFolder data;
  private final Standing standing;
  private final Digests digests = new Digests();
  private final Eras eras = new Eras();
  private final Agreement<R> agreement;
  private final Applier<R> applier;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Delays delays = new Delays();
  private final DivisionInfo info;
  private final PeerService service;
  private final Scrubber scrubber;
  private final Loops loops = new Loops();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("raft-", 0).factory());

  /** When the first append began that no success has followed. */
  private volatile @Nullable Long unservedSinceNanos;

  /**
   * Recovers whatever the folder holds and joins the others.
   *
   * @param network tells this log from any other: replicas that differ refuse each other
   */
  public ReplicatedLog(
      UUID network,
      Path folder,
      int entriesPerSnapshot,
      Membership membership,
      Peers peers,
      Machine<R> machine)
      throws IOException {
    this.peers = peers;
    this.machine = machine;
    this.membership = membership;
    this.seats = new SeatCount(folder, network, membership);
    this.data = new LogFolder(folder, network, peers.others().isEmpty());
    this.standing =
        new Standing(peers.self(), () -> membership.groups().stream().map(Seats::numbers).toList());
    if (data.isMending()) {
      standing.damaged();
    }
    if (data.isBlank()) {
      standing.blank();
    }
    var rpc = new PeerRpc(peers, standing, delays, membership);
    var checkpoints = new Checkpoints(data.storage(), entriesPerSnapshot, digests, standing);
    this.agreement =
        new Agreement<>(peers, standing, machine, digests, checkpoints, data.storage());
    this.applier =
        new Applier<>(
            machine,
            standing,
            membership,
            digests,
            eras,
            checkpoints,
            agreement,
            rpc::announceCommit);
    var parameters = new Parameters();
    parameters.put(PeerRpcType.PARAMETER, rpc, PeerRpc.class);
    RaftGroup group =
        RaftGroup.valueOf(
            RaftGroupId.valueOf(network),
            membership.isSeated() ? Groups.peersOf(membership.settled()) : List.of());
    this.server =
        RaftServer.newBuilder()
            .setServerId(PeerRpc.id(peers.self()))
            .setGroup(group)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(applier)
            .setProperties(RatisSettings.of(folder))
            .setParameters(parameters)
            .build();
    server.start();
    this.division = server.getDivision(group.getGroupId());
    try {
      if (Groups.seatsIn(division.getRaftConf()).isEmpty()) {
        seats.require(division.getRaftConf().getCurrentPeers().size());
      }
    } catch (IOException inItsLog) {
      server.close();
      throw inItsLog;
    }
    this.info = division.getInfo();
    rpc.started(division);
    this.regrouping = new Regrouping(division, membership, standing);
    this.changes = new GroupChanges(division, membership, standing, rpc, peers, threads);
    this.service = new PeerService(division, standing, membership, regrouping);
    Background.call(threads, this::learnTerms);
    var watch = new Watch(division, standing, peers, delays, data.storage());
    this.scrubber = new Scrubber(division, standing, checkpoints, new StoredLog(data.storage()));
    loops.repeat("agreement", agreement::compareNext);
    loops.repeat("disk", watch::glance);
    loops.repeat("pulse", watch::takePulse);
    loops.repeat("scrub", scrubber::scrub);
    loops.repeat("greetings", this::greetAll);
  }

  /** Lets a replica on an empty disk begin a new log, if no other has one. None does so unasked. */
  public void begin() {
    standing.begin();
  }

  /** Times a round trip to each replica, and hears of any change that this one has missed. */
  private void greetAll() throws InterruptedException {
    for (int peer : membership.contacts().keySet()) {
      var _ =
          delays
              .timed(peers, peer, Call.TERM.with(new byte[0]))
              .thenApplyAsync(this::hear, threads);
    }
    Thread.sleep(Watch.PULSE);
  }

  private Greeting hear(byte[] reply) {
    Greeting greeting = In.decode(reply, Greeting::read);
    regrouping.hear(greeting);
    return greeting;
  }

  private boolean learnTerms() throws InterruptedException {
    Thread.sleep(
        Duration.ofMillis(RatisSettings.ELECTION_MAX_MS).minusNanos(System.nanoTime() - started));
    while (!standing.knowsTerms()) {
      boolean early = isEarly();
      membership
          .contacts()
          .keySet()
          .forEach(peer -> askTerm(peer, early ? standing::heardEarly : standing::heard));
      Thread.sleep(RETRY_MS);
    }
    if (!standing.isDamaged()) {
      data.mended();
      data.noLongerBlank();
    }
    return true;
  }

  private void askTerm(int peer, BiConsumer<Integer, Long> heard) {
    peers
        .call(peer, Call.TERM.with(new byte[0]))
        .thenApplyAsync(this::hear, threads)
        .thenAccept(
            greeting -> {
              Seats theirs = greeting.settled();
              if (theirs != null
                  && seats.agrees(peer, theirs)
                  && greeting.seat() == peer
                  && !membership.isOustedIn(theirs)) {
                heard.accept(peer, greeting.term());
              }
            });
  }

  /** The seat that a replica takes for its own, by its reply to {@link Call#TERM}. */
  public static int seatClaimedIn(byte[] greeting) {
    return In.decode(greeting, Greeting::read).seat();
  }

  /** Asks the leader to move to these seats, and does not wait for that. A repeat does no harm. */
  public CompletableFuture<byte[]> propose(Seats next) {
    RaftPeerId leader = info.getLeaderId();
    return leader == null
        ? CompletableFuture.failedFuture(new IOException("there is no leader"))
        : callOrServe(leader, Call.CHANGE.with(next.encode()));
  }

  private CompletableFuture<byte[]> callOrServe(RaftPeerId replica, byte[] request) {
    int number = PeerRpc.number(replica);
    return number == peers.self() ? serve(request) : peers.call(number, request);
  }

  /** How long the log may stand still before something is wrong. It is longer on slow disks. */
  public Duration patience() {
    return Duration.ofMillis(
        Math.max(STALL_LIMIT.toMillis(), division.properties().maxRpcTimeoutMs()));
  }

  /**
   * Appends an entry and waits until this replica has applied it, with the same outcomes as a
   * majority. The machine then reflects all that any replica had committed when the call began. An
   * entry may be applied more than once.
   *
   * @return nothing if the log stood still for too long or jumped ahead; the entry may yet be in it
   */
  public Optional<R> append(byte[] payload) throws InterruptedException {
    if (payload.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException("an entry of " + payload.length + " bytes is too large");
    }
    Applier.Awaited<R> awaited = applier.await(payload);
    byte[] request = Call.PROPOSE.with(awaited.entry());
    long applied = info.getLastAppliedIndex();
    long progressed = System.nanoTime();
    if (unservedSinceNanos == null) {
      unservedSinceNanos = progressed;
    }
    Proposal last = null;
    try {
      while (System.nanoTime() - progressed < patience().toNanos()) {
        if (standing.halted() != null || !membership.isSeated()) {
          Thread.sleep(RETRY_MS); // Callers try again at once.
          break;
        }
        last = proposeUnlessUnderWay(request, last);
        try {
          Applier.Applied<R> own = awaited.result().get(RETRY_MS, MILLISECONDS);
          unservedSinceNanos = null;
          noteCaughtUp();
          agreement.on(own.index()).get();
          return Optional.of(own.result());
        } catch (TimeoutException notYet) {
          if (applied != info.getLastAppliedIndex()) {
            applied = info.getLastAppliedIndex();
            progressed = System.nanoTime();
          }
        }
      }
      return Optional.empty();
    } catch (ExecutionException skippedOrNotAgreed) {
      return Optional.empty();
    } finally {
      awaited.result().cancel(false);
    }
  }

  private synchronized void noteCaughtUp() {
    if (standing.inDoubt()) {
      seats.confirmed();
      data.mended();
      data.noLongerBlank();
      standing.caughtUp();
      LOG.info("Replica {} has caught up", peers.self());
    }
  }

  /** Completes when a majority shares all that can have been read from the machine so far. */
  public CompletableFuture<Void> agreedSoFar() {
    return agreement.on(applier.begun());
  }

  /** Stands for all that clients can have been shown. An {@link #append} must have succeeded. */
  public Bookmark bookmark() {
    long last = agreement.last().index();
    return new Bookmark(last, eras.of(last).orElse(Bookmark.UNKNOWN), false);
  }

  /** Whether this log can be the one that gave a bookmark before the last {@link #append} began. */
  public boolean mayHold(Bookmark seen) {
    return seen.era().equals(Bookmark.UNKNOWN)
        || eras.of(seen.entry()).map(seen.era()::equals).orElse(!seen.denied());
  }

  private record Proposal(long term, CompletableFuture<byte[]> reply) {}

  private @Nullable Proposal proposeUnlessUnderWay(byte[] request, @Nullable Proposal last) {
    long term = info.getCurrentTerm();
    RaftPeerId leader = info.getLeaderId();
    boolean underWay =
        last != null && last.term() == term && !last.reply().isCompletedExceptionally();
    if (leader == null || underWay) {
      return last;
    }
    return new Proposal(term, callOrServe(leader, request));
  }

  /** Answers another replica's {@link Peers#call}. */
  public CompletableFuture<byte[]> serve(byte[] request) {
    return switch (Call.of(request)) {
      case DIGEST ->
          digests.at(In.decode(Call.body(request), In::count)).thenApply(Writable::encode);
      case CHANGE ->
          Background.call(
              threads,
              () -> {
                changes.request(In.decode(Call.body(request), Seats::read));
                return new byte[0];
              });
      case PROGRESS -> Background.call(threads, () -> progress().encode());
      default -> Background.call(threads, () -> service.serve(request));
    };
  }

  /** While its folder is marked as blank, a restart would take its vote away. */
  private Progress progress() {
    // In this order, since an entry counts as applied even if the replica halts at it.
    long applied = applier.getLastAppliedTermIndex().getIndex();
    boolean whole = machine.isWhole() && !data.isBlank() && !data.isMending();
    return new Progress(whole ? applied : -1, troubleAsNewcomer());
  }

  private String troubleAsNewcomer() {
    if (standing.halted() != null) {
      return "has halted, since " + standing.halted();
    }
    return standing.knowsTerms() || isEarly()
        ? ""
        : "gets no answer to its calls from enough of the replicas. Let it dial them";
  }

  /** An election that holds a vote from before this start is over after the longest timeout. */
  private boolean isEarly() {
    return System.nanoTime() - started < ElectionTimeout.LONGEST.toNanos();
  }

  /** Whether this replica believes that it leads. One that is cut off finds out within seconds. */
  public boolean leads() {
    return info.isLeaderReady() && standing.halted() == null && !standing.hasResigned();
  }

  /** Gives up the lead, and does not stand for a while. */
  public void resign(String cause) {
    standing.resign(cause);
  }

  /** Whether the replica in this seat has answered nothing for some seconds. */
  public boolean isAway(int seat) {
    return delays.isAway(seat);
  }

  /** Names a disk or a link that slows this replica down. */
  public @Nullable Problem slowness() {
    return delays.warning();
  }

  /** Whether it has given up its state. Only a new start brings it back. */
  public boolean halted() {
    return standing.halted() != null;
  }

  /** Whether an {@link #append} has succeeded since this replica started. */
  public boolean caughtUp() {
    return !standing.inDoubt();
  }

  /** What keeps this replica from serving, as far as it knows. */
  public @Nullable Problem problem() {
    if (membership.wasRemoved()) {
      return Problem.warning(
          Seats.NO_SEAT,
          "was removed from the ledger, and only tells clients who its replicas are now");
    }
    if (standing.halted() != null) {
      return Problem.fault("halted", "has halted, since " + standing.halted());
    }
    if (!membership.isSeated() && standing.knowsTerms()) {
      return Problem.warning(Seats.NO_SEAT, "waits for 'keelrow replica admit' to give it a seat");
    }

    if (standing.isDiskStalled()) {
      return Problem.fault("disk_stalled", "has waited too long for its disk to sync the log");
    }
    if (!standing.knowsTerms() && seats.problem() != null) {
      return seats.problem();
    }
    if (standing.waitsToBegin()) {
      return OperatorsWord.awaited("has no ledger, and nor have the replicas that it hears");
    }
    if (standing.isDamaged()) {
      return Problem.waitingFor(
          "mending", "a quorum to copy from, since its files were damaged or lost");
    }
    if (standing.inDoubt()) {
      return Problem.waitingFor("replicas", "a quorum, to catch up from");
    }
    if (info.getLeaderId() == null) {
      return Problem.waitingFor("replicas", "a quorum, to elect a leader");
    }
    Long unserved = unservedSinceNanos;
    if (unserved != null && System.nanoTime() - unserved > 2 * patience().toNanos()) {
      return Problem.waitingFor("replicas", "the leader to take its clients' requests");
    }
    String differing = agreement.deadlock();
    return differing == null
        ? scrubber.problem()
        : Problem.fault(
            "state_differs",
            "has another state than replicas " + differing + ", and neither has a majority");
  }

  /** False once the disk has failed, or Ratis has shut itself down after another error. */
  public boolean alive() {
    return info.isAlive() && !standing.hasDiskFailed();
  }

  @Override
  public void close() throws IOException {
    loops.close();
    server.close();
    threads.shutdownNow();
  }
}
