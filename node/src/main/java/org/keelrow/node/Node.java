package org.keelrow.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.client.StandbyState;
import org.keelrow.keeper.client.Takeover;
import org.keelrow.keeper.quorum.Standby;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.seen.SeenBlocks;
import org.keelrow.net.EditionInForce;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Problem;
import org.keelrow.net.Problems;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Standing;
import org.keelrow.net.Transport;
import org.keelrow.node.history.History;
import org.keelrow.node.history.Packer;
import org.keelrow.node.history.SavedTrail;
import org.keelrow.node.store.DefendedRecords;
import org.keelrow.node.store.LateSaves;
import org.keelrow.node.store.RocksCache;
import org.keelrow.node.store.WithArchive;
import org.keelrow.node.store.WriteBehindStore;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.crypto.CheckedOnce;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.engine.Credits;
import org.keelrow.protocol.engine.Sentry;
import org.keelrow.protocol.party.Preload;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.party.core.InvitationRoom;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.StandardRules;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node: its parties, and their ways to the keepers, the ledger and other nodes. */
public final class Node implements Host, AutoCloseable {
  /** How long a read waits for the save that lets a version count. */
  private static final Duration READ_PATIENCE = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration WRITE_BEHIND = Duration.ofMillis(250);

  /** A stall of two seconds at either copy makes the standby seem away until it is heard again. */
  private static final Duration STANDBY_PATIENCE = Duration.ofSeconds(10);

  private static final Duration SWITCHOVER_PATIENCE = Duration.ofSeconds(3);
  private static final long TICK_MS = 10;

  /** A node that has saved nothing for so many ticks takes them slowly, to spare a laptop. */
  private static final int TICKS_BEFORE_IDLE = 1000;

  private static final long IDLE_TICK_MS = 250;

  private final ProcessConfig config;
  private final Problems problems = new Problems().watch(this::whyNotServing);

  private final Network network;
  private final Duration staleAfter;
  private final Set<Integer> followed = ConcurrentHashMap.newKeySet();
  private final Directory directory =
      new Directory(new CheckedOnce(Ed25519.SCHEME), followed::contains);
  private final Tally tally = new Tally();
  private final List<Shard> shards = new ArrayList<>();

  /** The shard of each party that is loaded. */
  private final Map<Integer, Shard> hosted = new ConcurrentHashMap<>();

  private final Map<Integer, Long> lastEvents = new ConcurrentHashMap<>();
  private final AtomicReference<State> state = new AtomicReference<>(State.RESTORING);
  private final CompletableFuture<Void> fenced = new CompletableFuture<>();
  private final NodeData data;
  private final LogKey logKey;
  private final RocksCache cache;
  private final FirstStart firstStart;
  private final Permissions permissions;
  private final LastRecovery lastRecovery;
  private final StartAttempts attempts;
  private final WriteBehindStore store;
  private final History history;
  private final SavedTrail trail;
  private final Packer packer;
  private final Store books;
  private final Saver saver;
  private final Credits credits;
  private final LedgerClient ledger;
  private final Bookmarks bookmarks;
  private final LedgerFeed feed;
  private final WindowWatch windowWatch;

  private final Transport transport;
  private final Peers peers;
  private final Crew crew;
  private final KeepersCheck keepersCheck;
  private final Checkup checkup;
  private final NodeVitals vitals;
  private final StandbyView standbyView;
  private final StandingBy standingBy;
  private final GivingWay givingWay;
  private final Pairing pairing;
  private volatile ProcessConfig.@Nullable OtherCopy otherCopy;
  private volatile boolean resigned;
  private volatile Runnable configReader = () -> {};

  private volatile List<Endpoint> keepers;

  /** As of the last tick, so that parties take no lock for it. */
  private volatile boolean overQuota;

  private volatile long room = Long.MAX_VALUE;
  private final InvitationRoom invitations = new InvitationRoom(() -> room);

  /** Reads the node's files and opens its disk. It answers {@code OVERLOADED} until started. */
  public Node(ProcessConfig config) {
    this(config, Tenure.first());
  }

  Node(ProcessConfig config, Tenure tenure) {
    this.config = config;
    this.keepers = config.keepers();
    Genesis genesis = GenesisFile.read(config.genesis());
    this.network = genesis.network();
    this.staleAfter = Duration.ofMillis(network.params().staleAfterMs());
    Policy policy = NodeFiles.policy(config.nodeSettings().policy());
    PartyKeys keys = PartyKeys.read(config.nodeSettings().keys());
    Map<Blob, Signer> signers = keys.signers();
    Identity identity = Identity.read(config.identity());
    this.logKey = new LogKey(keys.logKeysUnder(identity), Signatures.ECDSA);

    this.data = new NodeData(config.data());
    this.cache = new RocksCache(data.records());
    cache.note().amend(logKey.id(), LastSave::withoutPermission);
    this.attempts = new StartAttempts(cache);
    this.store = new WriteBehindStore(cache, WRITE_BEHIND, Runtime.getRuntime().maxMemory() / 4);
    this.transport = new Transport(identity, config.proxy(), 1);
    this.saver =
        new Saver(
            store,
            tally,
            this::onSaved,
            this::onFenced,
            this::startTurns,
            this::seesLedger,
            new LateSaves(this::mayMissAWindow));

    this.history =
        new History(
            config.data(),
            logKey,
            store,
            new HistoryLog(saver, () -> keepers),
            transport,
            this::height);
    this.trail =
        new SavedTrail(history, config.nodeSettings().tokens().resolveSibling("audit-unsaved"));
    this.packer = new Packer(this, history, trail);
    this.books = new WithArchive(store, history.archive(), true);
    Store forParties = new WithArchive(store, history.archive(), false);
    this.crew = new Crew(config.threads(), this::afterTurn);
    this.ledger = new LedgerClient(transport, KnownSeats.of(config), network);
    this.firstStart =
        new FirstStart(config, logKey.id(), cache, new LedgerWitness(ledger, signers.keySet()));
    this.permissions = new Permissions(firstStart, cache.note(), attempts::tryAgain);
    this.lastRecovery =
        new LastRecovery(
            ledger,
            network,
            logKey,
            identity.fingerprint(),
            signers,
            this::hasFreshView,
            data::wasRestored,
            permissions::outranksTheLedger,
            this::onFenced);

    credits = new Credits(network.params(), directory, System::nanoTime);
    SignaturesAhead ahead = new SignaturesAhead();
    Inbound inbound =
        new Inbound(
            network.id(), directory, hosted, credits, ahead, tally, this::isOverrun, this::onInput);
    this.peers =
        new Peers(transport, config.proxy() == null, RelayChoice.from(directory)::of, inbound);
    Outbound outbound = new Outbound(peers, directory, tally);
    Silences silences = new Silences(directory, outbound::ping, System::nanoTime);
    peers.tellOfMail(silences::onHeard);
    this.vitals = new NodeVitals(tally, shards, silences, peers);
    var outlets = new Shard.Outlets(saver, outbound, this::toLedger, lastEvents);
    for (int i = 0; i < Math.clamp(signers.size(), 1, config.threads()); i++) {
      shards.add(new Shard(crew, outlets, tally, network.params(), credits));
    }
    this.keepersCheck = new KeepersCheck(saver, this::keepersInConfig, store, hosted.keySet());
    this.checkup = new Checkup(this, this::submitOwn, keepersCheck, vitals, signers.size());
    this.bookmarks = new Bookmarks(config.data(), saver::append);
    problems.watch(cache.damage()::problem).watch(bookmarks::problem).watch(history::problem);

    this.feed =
        new LedgerFeed(
            identity.fingerprint(),
            directory,
            shards,
            hosted,
            followed,
            store,
            new Sentry(store, this::toLedger),
            lastRecovery::onBlock,
            bookmarks,
            new SeenBlocks(SeenBlocks.folderOf(config)),
            new MissedPostings(ledger),
            signers,
            (account, signer) ->
                new Setup(
                        account,
                        ahead.signerOf(account, signer),
                        network,
                        directory,
                        StandardRules.BOOK,
                        forParties,
                        policy,
                        () -> overQuota)
                    .with(invitations)
                    .keptBy(keepersCheck::voters)
                    .reportingTo((record, invariant) -> onBreach(account, record, invariant))
                    .from(preloadOf(account)));
    feed.followFounders(genesis);
    this.windowWatch =
        new WindowWatch(
            cache,
            () -> state.get() == State.RESTORING ? cache : store,
            ledger,
            this::toLedger,
            () ->
                state.get() != State.SERVING || feed.lag().compareTo(staleAfter.dividedBy(3)) > 0);
    this.standbyView = new StandbyView(feed::onDirectory, staleAfter);
    this.standingBy =
        new StandingBy(
            tenure,
            config.standby() != null,
            () -> keepers,
            standbyView::isFresh,
            history::couldLead,
            new StandbyFitness(this, cache, Set.copyOf(signers.keySet())),
            () -> lastRecovery.objectionTo(cache),
            config.standby() == null ? data.toReplace() : new Relief(data, cache, peers)::isDue,
            () -> new Preload(network.params(), cache, forParties, invitations),
            System::nanoTime);
    this.givingWay = new GivingWay(this, saver, peers, tenure.backoff(), checkup::isUnfit);
    this.pairing = new Pairing(this, data, saver);
    problems.watch(pairing::problem);
    useStandby(config.standby());
  }

  private boolean hasFreshView() {
    return standbyView.isFresh();
  }

  private boolean isOverrun() {
    return shards.stream().mapToLong(Shard::mailBytes).sum() > Runtime.getRuntime().maxMemory() / 4;
  }

  /** Takes the other copy that its config names now. */
  public synchronized void useStandby(ProcessConfig.@Nullable OtherCopy other) {
    if (other != null) {
      data.notePaired();
      cache.note().amend(logKey.id(), LastSave::besideAnotherCopy);
    }
    otherCopy = other;
    checkup.useStandby(other == null ? null : other.address());
    if (other != null && state.get() == State.SERVING) {
      peers.announce(saver.epoch());
    }
  }

  public Permissions permissions() {
    return permissions;
  }

  void readConfigWith(Runnable reader) {
    configReader = reader;
  }

  /** Whoever has just edited the list must not be told that the change is over. */
  private List<Endpoint> keepersInConfig() {
    configReader.run();
    return keepers;
  }

  /** Changes to these keepers, also while it starts. */
  public void useKeepers(List<Endpoint> next) {
    keepers = KeeperLog.checked(next);
  }

  /**
   * Stands by for as long as another copy serves. It then catches up from the keepers and the
   * ledger, and starts to serve.
   */
  public void start() throws InterruptedException, ExecutionException {
    data.forgetFenced();
    history.follow();

    // A restored copy shows that it could work, as a standby does, before it replaces one that
    // does.
    boolean standsBy = standingBy.isPaired() || data.wasRestored();
    if (standsBy) {
      standbyView.start(ledger, followed);
      listen();
    }
    windowWatch.start();
    try (standbyView) {
      attempts.untilAccepted(this::openLog);
    }
    permissions.end();
    firstStart.noteBegun();
    data.forgetRestored();
    pairing.read(store);
    bookmarks.restore(store);
    long restored = System.nanoTime();
    if (!state.compareAndSet(State.RESTORING, State.LOADING)) {
      return;
    }
    history.lead(saver.epoch());
    crew.start();
    tickLater(0);
    peers.everySecond(givingWay::turn);
    peers.everySecond(pairing::turn);
    if (standsBy && !standbyView.isCurrent()) {
      // Its replica may have been lost with the other copy. A longer wait would look like silence.
      ledger.useQuickestReplica().completeOnTimeout(null, 1, TimeUnit.SECONDS).get();
    }
    lastRecovery.publish(store, () -> state.get() == State.LOADING);
    if (state.get() != State.LOADING) {
      return;
    }
    CompletableFuture.anyOf(feed.start(ledger, standbyView.snapshot()), fenced).get();
    if (fenced.isDone()) {
      return;
    }
    peers.serve();
    if (!standsBy) {
      listen();
    }
    checkup.start(store);
    if (state.compareAndSet(State.LOADING, State.SERVING)) {
      useStandby(otherCopy);
      problems.watch(this::standbyProblem);
      packer.start();
      LOG.info(
          "Serving {} parties at height {}, after {} ms for the keepers and {} ms to load",
          accounts().size(),
          feed.height(),
          Duration.ofNanos(restored - standingBy.endedNanos()).toMillis(),
          Duration.ofNanos(System.nanoTime() - restored).toMillis());
    }
  }

  private void openLog() throws InterruptedException {
    firstStart.await(transport, () -> keepers);
    Takeover due = standingBy.untilDue(transport, logKey, cache);
    if (due.why() == Standby.Verdict.GIVE_UP) {
      onFenced();
      return;
    }
    try {
      if (saver.open(
          transport, logKey, history, cache, due.under(permissions.consent(), lastRecovery))) {
        standingBy.onReplaced();
      }
    } catch (IllegalStateException e) {
      if (state.get() != State.FENCED) {
        throw e;
      }
    }
  }

  private void listen() {
    peers.listen(config.listen(), feed::isListed);
  }

  @Override
  public ProcessConfig.@Nullable OtherCopy otherCopy() {
    return otherCopy;
  }

  @Override
  public long epoch() {
    return state.get() == State.SERVING ? saver.epoch() : 0;
  }

  @Override
  public long othersEpoch() {
    return standingBy.othersEpoch().orElse(0);
  }

  Standing standing() {
    if (state.get() == State.SERVING && saver.hasQuorum()) {
      return new Standing(
          Standing.Duty.SERVING,
          saver.epoch(),
          peers.self(),
          keepersCheck.settled().stream().map(Endpoint::fingerprint).toList());
    }
    OptionalLong others = standingBy.othersEpoch();
    Standing.Duty duty = others.isPresent() ? Standing.Duty.STANDBY : Standing.Duty.NONE;
    return new Standing(duty, others.orElse(0), peers.self(), List.of());
  }

  @Override
  public boolean switchOver() {
    Refusal.WRONG_STATE.unless(otherCopy != null, "this node has no standby");
    long end = System.nanoTime() + STANDBY_PATIENCE.toNanos();
    while (state.get() == State.SERVING
        && standbyProblem() != null
        && System.nanoTime() - end < 0) {
      Uninterruptibles.sleepUninterruptibly(TICK_MS, TimeUnit.MILLISECONDS);
    }
    if (standbyProblem() instanceof Problem problem) {
      throw Refusal.WRONG_STATE.because("this node " + problem.detail());
    }
    Refusal.WRONG_STATE.unless(
        state.compareAndSet(State.SERVING, State.FENCED), "this copy of the node does not serve");
    trail.stop();
    resigned = true;
    crew.stop();
    saver.resign();
    boolean replaced =
        fenced
            .thenApply(_ -> true)
            .completeOnTimeout(false, SWITCHOVER_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    fenced.complete(null);
    return replaced;
  }

  boolean hasResigned() {
    return resigned;
  }

  /** Done when a newer copy of this node has started, and this one has stopped for good. */
  public CompletableFuture<Void> fenced() {
    return fenced.copy();
  }

  /** Done when the keepers have lost its log. A stop in good order and a start refill them. */
  public CompletableFuture<Void> keepersLost() {
    return saver.keepersLost();
  }

  @Override
  public ProcessConfig config() {
    return config;
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public Directory directory() {
    return directory;
  }

  @Override
  public LedgerClient ledger() {
    return ledger;
  }

  @Override
  public Set<Integer> accounts() {
    return Collections.unmodifiableSet(hosted.keySet());
  }

  @Override
  public void submit(int account, String requestId, Command command, Consumer<Reply> callback) {
    give(
        account,
        command,
        false,
        callback,
        shard -> shard.submit(account, requestId, command, callback));
  }

  @Override
  public void offer(
      int account, String requestId, Command command, Urgency urgency, Consumer<Reply> callback) {
    give(
        account,
        command,
        urgency == Urgency.PROTECTIVE,
        callback,
        shard -> shard.offer(account, requestId, command, urgency, callback));
  }

  private void give(
      int account,
      Command command,
      boolean protects,
      Consumer<Reply> callback,
      Consumer<Shard> to) {
    tally.commands.increment();
    Shard shard;
    try {
      if (EditionInForce.problem() instanceof Problem tooOld) {
        throw Refusal.NOT_READY.because("the node " + tooOld.detail());
      }
      shard = shardOf(account);
      Refusal.OVERLOADED.unless(
          protects || !(saver.isFull() || shard.isFull()),
          "the node waits for its keepers or its disk");
      Refusal.OVERLOADED.unless(
          !(command.asGiven() instanceof Command.Open && saver.isOverQuota()),
          "the node is over its quota at its keepers");
    } catch (Refused refused) {
      if (refused.code() == Refusal.OVERLOADED) {
        tally.commandsOverloaded.increment();
      }
      callback.accept(Reply.Failed.of(refused));
      return;
    }
    to.accept(shard);
    onInput();
  }

  @Override
  public CompletableFuture<?> save(Write write) {
    requireServing();
    Refusal.OVERLOADED.unless(!saver.isFull(), "the node waits for its keepers or its disk");
    return saver.save(write);
  }

  @Override
  public Store store() {
    requireServing();
    return books;
  }

  @Override
  public Views views(int account) {
    shardOf(account);
    Store shown =
        saver.lateSaves.guard(new DefendedRecords(books, READ_PATIENCE), () -> awaitNews(account));
    return new Views(account, network, shown, saver.references);
  }

  /**
   * Parties stop signing a third of a window after the last news, and keepers need the last third.
   */
  private boolean mayMissAWindow() {
    return state.get() == State.SERVING && feed.lag().compareTo(staleAfter.multipliedBy(2)) >= 0;
  }

  /** A party gives its summary only once it has saved what the ledger has told it. */
  private void awaitNews(int account) {
    var told = new CompletableFuture<Boolean>();
    if (health().fresh()) {
      submitOwn(
          account,
          "summary",
          new Command.Summarise(true),
          reply -> told.complete(!(reply instanceof Reply.Failed)));
    } else {
      told.complete(false);
    }
    Refusal.NOT_READY.unless(
        told.completeOnTimeout(false, READ_PATIENCE.toMillis(), TimeUnit.MILLISECONDS).join(),
        "the node waits for news from the ledger");
  }

  @Override
  public boolean isOverQuota() {
    return saver.isOverQuota();
  }

  @Override
  public AuditTrail trail() {
    return trail;
  }

  @Override
  public long lastEvent(int account) {
    return lastEvents.getOrDefault(account, 0L);
  }

  @Override
  public State state() {
    return Objects.requireNonNull(state.get());
  }

  @Override
  public Health health() {
    State now = state();
    Duration lag = feed.lag();
    boolean fresh = now == State.SERVING && lag.compareTo(staleAfter) < 0;
    var kept = new Keepers(keepers.size(), saver.keepersInStep(), saver.hasQuorum());
    return new Health(now, feed.height(), lag, fresh, kept);
  }

  @Override
  public boolean isLatestCopy() {
    try {
      return saver.isLatestCopy();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public CompletableFuture<Boolean> answers(int account, int hub) {
    var answer = new CompletableFuture<Boolean>();
    credits.probe(account, hub, answer::complete);
    return answer.completeOnTimeout(false, Credits.PING_WAIT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public Problems problems() {
    return problems;
  }

  @Override
  public Vitals vitals() {
    return vitals;
  }

  @Override
  public Counters counters() {
    return tally.read(shards.stream().mapToLong(Shard::commandsWaiting).sum());
  }

  @Override
  public synchronized void close() throws InterruptedException {
    State was = state.getAndSet(State.STOPPED);
    if (was == State.STOPPED) {
      return;
    }
    packer.stop();
    checkup.close();
    windowWatch.close();
    ledger.close();
    stopShards();
    trail.stop();
    history.close();
    // Another copy may save more, or may have while this one hung.
    boolean isLast = (was == State.LOADING || was == State.SERVING) && pairing.isOnlyCopy();
    saver.close();
    transport.close();
    store.close();
    if (isLast) {
      saver.noteClosed();
    }
    cache.close();
  }

  private long height() {
    return feed.height();
  }

  private void submitOwn(int account, String requestId, Command command, Consumer<Reply> callback) {
    Objects.requireNonNull(hosted.get(account)).submit(account, requestId, command, callback);
    onInput();
  }

  private void stopShards() throws InterruptedException {
    crew.stop();
    crew.join();
    shards.forEach(Shard::abandon);
  }

  private void onSaved(long ticket) {
    boolean work = false;
    for (Shard shard : shards) {
      work |= shard.onSaved(ticket);
    }
    if (work) {
      // Replies must not wait for the next commit. The task is behind the writing of the mail.
      transport.execute(this::startTurns);
    }
  }

  private void onInput() {
    saver.expectWrites();
    crew.onInput();
  }

  private void startTurns() {
    if (!crew.help()) {
      saver.onTurnsEnded();
    }
  }

  private void afterTurn(boolean last) {
    if (last) {
      saver.onTurnsEnded();
    }
  }

  /** Bounds the wait of work that was held back, or is behind a long turn. */
  private void tickLater(int quietTicks) {
    long ms = quietTicks < TICKS_BEFORE_IDLE ? TICK_MS : IDLE_TICK_MS;
    var _ = transport.scheduler().schedule(() -> tick(quietTicks), ms, TimeUnit.MILLISECONDS);
  }

  private void tick(int quietTicks) {
    overQuota = saver.isOverQuota();
    room = saver.room();
    boolean active = false;
    for (Shard shard : shards) {
      active |= shard.onTick();
    }
    tickLater(active ? 0 : Math.min(quietTicks + 1, TICKS_BEFORE_IDLE));
    if (crew.isAtWork()) {
      crew.call();
    }
  }

  private @Nullable Problem whyNotServing() {
    Problem refusal = attempts.refusal();
    if (refusal != null) {
      return refusal;
    }
    if (firstStart.problem() instanceof Problem unbegun) {
      return unbegun;
    }
    if (lastRecovery.problem() instanceof Problem uncleared) {
      return uncleared;
    }
    if (standingBy.problem() instanceof Problem standby) {
      return standby;
    }
    String awaited = saver.waitingFor();
    return awaited == null ? health().problem() : Problem.waitingFor("keepers", awaited);
  }

  private @Nullable Problem standbyProblem() {
    ProcessConfig.OtherCopy other = otherCopy;
    StandbyState standby = saver.standby();
    return other == null || standby == StandbyState.READY
        ? null
        : Problem.warning(
            "standby_away",
            "has a standby, at %s, that %s"
                .formatted(
                    other.address(),
                    standby == StandbyState.ABSENT
                        ? "its keepers do not hear"
                        : "is not ready to take over"));
  }

  private Preload.@Nullable Indexes preloadOf(int account) {
    return standingBy.takePreload(account);
  }

  private boolean seesLedger() {
    return !resigned && (feed.hasBlockInHand() || feed.lag().compareTo(staleAfter) < 0);
  }

  private void requireServing() {
    Refusal.OVERLOADED.unless(state.get() == State.SERVING, "the node is starting or stopping");
  }

  private Shard shardOf(int account) {
    requireServing();
    Shard shard = hosted.get(account);
    if (shard == null) {
      throw Refusal.NOT_FOUND.because("this node does not host account " + account);
    }
    return shard;
  }

  /** Parties repeat a submission until they see its effect, so a refusal is only counted. */
  private void toLedger(Submission submission) {
    tally.submissions.increment();
    // Many thousands may wait at once, so the callback does not keep the submission itself.
    String kind = submission.getClass().getSimpleName();
    ledger
        .submit(submission)
        .thenAccept(
            receipt -> {
              Refused why = receipt.refusal();
              if (why != null) {
                tally.submissionsRefused.increment();
                LOG.debug("The ledger refused {}: {}, {}", kind, why.code(), why.detail());
              }
            });
  }

  private void onBreach(int account, String record, String invariant) {
    String what =
        "%s of account %d, which breaks an invariant (%s)".formatted(record, account, invariant);
    LOG.error("Sending nothing about {}", what);
    problems.raise(Problem.warning("invariant", "has held back its mail about " + what));
  }

  private void onFenced() {

    state.set(State.FENCED);
    crew.stop();
    try {
      if (otherCopy == null) {
        LOG.error("A newer copy of this node has started, so this one stops for good");
        data.noteFenced();
      } else {
        LOG.info("The other copy of this node has taken over, so this one becomes the standby");
      }
    } finally {
      fenced.complete(null);
    }
  }
}
