package org.keelrow.ledger.client;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.ArchiveQuery;
import org.keelrow.ledger.wire.Request;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.net.Causes;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.IssuerBook;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.NamedIssuer;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger, through whichever of its replicas works. Any identity may connect.
 *
 * <p>Any thread may call any method, and none blocks. Futures may complete on an I/O thread. A
 * question is answered from all that was committed before it was asked; if no replica can do that
 * for 15 seconds, it fails with a {@link Refused} whose code is {@code OVERLOADED}.
 */
public final class LedgerClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerClient.class);
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().daemon().name("ledger").factory();
  private static final Duration DESCRIBE_LIMIT = Duration.ofSeconds(1);

  /** As objects and then as events, postings take about twenty times their bytes. */
  private static final long MAX_POSTINGS_BYTES = Runtime.getRuntime().maxMemory() / 128;

  private final Transport transport;
  private final Network network;
  private final Replicas replicas;
  private final @Nullable KnownSeats known;
  private final ThreadFactory threads;
  private final List<Outbox> outboxes;
  private final Broadcast broadcast;
  private final List<Following> followings = new CopyOnWriteArrayList<>();

  /** Starts to connect, and keeps to these replicas. The transport stays the caller's to close. */
  public LedgerClient(Transport transport, List<Endpoint> endpoints, Network network) {
    this(transport, endpoints, null, network, THREADS);
  }

  /**
   * The same, for a node or a keeper, of which there are very many. It connects only to the replica
   * that it uses, learns of replicas that come and go, and keeps the directory on disk.
   */
  public LedgerClient(Transport transport, KnownSeats known, Network network) {
    this(transport, known, network, THREADS);
  }

  /** The same, with each follower on one of these threads. */
  public LedgerClient(
      Transport transport, KnownSeats known, Network network, ThreadFactory threads) {
    this(transport, known.seats().replicas(), known, network, threads);
  }

  private LedgerClient(
      Transport transport,
      List<Endpoint> endpoints,
      @Nullable KnownSeats known,
      Network network,
      ThreadFactory threads) {
    this.threads = threads;
    this.known = known;
    this.transport = transport;
    this.network = network;
    this.replicas = new Replicas(transport, endpoints, network, known == null);
    this.broadcast = new Broadcast(replicas);
    this.outboxes = Stream.of(Traffic.values()).map(kind -> new Outbox(replicas, kind)).toList();
  }

  /** Follows the public statuses and those that concern these accounts. */
  public Following follow(Collection<Integer> accounts, Follower follower) {
    return start(accounts, follower);
  }

  /**
   * The same, for a follower that has all of their statuses up to a height, and needs no snapshot.
   */
  public Following followAfter(long height, Collection<Integer> accounts, Follower follower) {
    return start(accounts, OptionalLong.of(height), follower);
  }

  /**
   * Follows only the windows of these accounts, and of those that are {@linkplain Following#add
   * added}. A snapshot has the open ones, first those on channels and then the soonest to end. Its
   * alarms may be of later blocks. A block has those that open or change a window, or end it early.
   * Nothing is sent when a window runs to its end.
   */
  public Following followWindows(Collection<Integer> accounts, Follower follower) {
    return start(
        Stream.concat(accounts.stream(), Stream.of(Request.Follow.ONLY_WINDOWS)).toList(),
        follower);
  }

  /** As {@link #follow}, for a node that has not opened its log. */
  public Following followAsStandby(Collection<Integer> accounts, Follower follower) {
    return start(
        Stream.concat(accounts.stream(), Stream.of(Request.Follow.STANDING_BY)).toList(), follower);
  }

  /** Follows every status. */
  public Following followAll(Follower follower) {
    return start(null, follower);
  }

  private Following start(@Nullable Collection<Integer> accounts, Follower follower) {
    return start(accounts, OptionalLong.empty(), follower);
  }

  private Following start(
      @Nullable Collection<Integer> accounts, OptionalLong after, Follower follower) {
    var following =
        new Following(
            transport,
            replicas,
            network,
            accounts,
            after,
            follower,
            this::hear,
            known == null || (accounts != null && accounts.contains(Request.Follow.ONLY_WINDOWS))
                ? null
                : known.beside("directory"),
            threads);
    followings.removeIf(Following::isClosed);
    followings.add(following);
    return following;
  }

  /**
   * One replica's config can name any holders, so others are asked before new keys are believed.
   */
  private void hear(Seats told) {
    Refusal.DECLINED.unless(
        replicas.haveKeysOf(told) || !replicas.deny(told).join(),
        "it names other replicas than most of them do");
    learn(told);
  }

  private synchronized void learn(Seats told) {
    if (known != null) {
      try {
        known.learn(told);
      } catch (UncheckedIOException e) {
        LOG.warn("Cannot note the ledger's replicas on disk: {}", Causes.inWords(e));
      }
      replicas.use(known.seats().replicas());
    }
  }

  /** Which releases follow the ledger. Only an operator may ask. */
  public CompletableFuture<Census> census() {
    return replicas.call(new Request.TakeCensus(), Census::read);
  }

  /** Takes the replicas of a config that has been edited. */
  public synchronized void configure(List<Endpoint> listed) {
    requireNonNull(known).configure(listed);
    replicas.use(known.seats().replicas());
  }

  /**
   * Sends a transaction or an answer. Calls are batched, and may overtake each other. The future
   * never fails, and may be ignored.
   */
  public CompletableFuture<Receipt> submit(Submission submission) {
    Outbox outbox = outboxes.get(Traffic.of(submission).ordinal());
    CompletableFuture<Receipt> receipt = outbox.add(new Blob(submission.encode()));
    outbox.flush();
    return receipt;
  }

  /**
   * Tries once at each replica that has replied to the last such call. It gives the receipts of
   * each that replies within a few seconds, and never fails.
   */
  public CompletableFuture<List<List<Receipt>>> submitToEach(List<Blob> transactions) {
    return broadcast.send(new Request.Submit(Traffic.TRANSACTIONS, transactions));
  }

  /** Whether anything that was given to {@link #submit} still lacks its receipt. */
  public boolean isSubmitting() {
    return !outboxes.stream().allMatch(Outbox::isEmpty);
  }

  /** One object, unless the ledger has never heard of it. */
  public CompletableFuture<Optional<Held>> lookUp(Subject subject) {
    return replicas.call(
        new Request.LookUp(subject), in -> Optional.ofNullable(in.maybe(Held::read)));
  }

  /** The height now. It is answered only once the ledger has a quorum. */
  public CompletableFuture<Long> height() {
    return replicas.call(new Request.Probe(), ReplicaState::read).thenApply(ReplicaState::height);
  }

  /**
   * Asks every replica at once, and uses the first to answer. Trying them in turn loses seconds at
   * each that is cut off, but this costs the ledger more.
   */
  public CompletableFuture<Void> useQuickestReplica() {
    return replicas.chooseQuickest();
  }

  public CompletableFuture<Overview> overview() {
    return replicas.call(new Request.Survey(), Overview::read);
  }

  /** Where all the money is, for an audit of conservation. */
  public CompletableFuture<Holdings> totals() {
    return replicas.call(new Request.AddUp(), Holdings::read);
  }

  public CompletableFuture<BlockSizes> sizes() {
    return replicas.call(new Request.AskSizes(), BlockSizes::read);
  }

  /**
   * The postings of the first few of these accounts, and at least of one, oldest first. A list
   * starts with a {@link Posting#gap} if there were more than the archive has or this heap can
   * take. It fails with {@code NOT_READY} if some are only at replicas that are away.
   */
  public CompletableFuture<List<List<Posting>>> postings(List<Request.AskPostings.After> accounts) {
    int count = Math.min(accounts.size(), Request.AskPostings.MAX_COUNT);
    List<Request.AskPostings.After> some = List.copyOf(accounts.subList(0, count));
    return new PostingPages(replicas, some, _ -> true, MAX_POSTINGS_BYTES).gather();
  }

  /** The same for one account's whole life. Only those that are wanted count against the heap. */
  public CompletableFuture<List<Posting>> postings(int account, Predicate<Posting> isWanted) {
    var all = List.of(new Request.AskPostings.After(account, 0));
    return new PostingPages(replicas, all, isWanted, MAX_POSTINGS_BYTES)
        .gather()
        .thenApply(List::getFirst);
  }

  public <T> CompletableFuture<T> askArchive(ArchiveQuery query, Function<In, T> reader) {
    return replicas.call(new Request.AskArchive(query), reader);
  }

  /** One replica's reply, unless it refuses or is silent for a second. */
  public <T> CompletableFuture<Optional<T>> askArchive(
      int replica, ArchiveQuery query, Function<In, T> reader) {
    return askOne(replica, new Request.AskArchive(query), reader, System.nanoTime());
  }

  /** What one replica says of itself, unless it is silent for a second. */
  public CompletableFuture<Optional<ReplicaState>> describe(int replica) {
    return askOne(replica, new Request.Describe(), ReplicaState::read, System.nanoTime());
  }

  /** The rules that one replica follows and has, unless it is silent for a second. */
  public CompletableFuture<Optional<Editions>> editions(int replica) {
    return askOne(replica, new Request.AskEditions(), Editions::read, System.nanoTime());
  }

  /** The seats as one replica knows them, unless it is silent for a second. */
  public CompletableFuture<Optional<Seats>> seats(int replica) {
    return askOne(replica, new Request.WatchSeats(), Seats::read, System.nanoTime());
  }

  /** Who the replicas are now. */
  public CompletableFuture<Seats> seats() {
    return replicas.call(new Request.AskSeats(), Seats::read);
  }

  /**
   * Puts the latest edition of a replica's program in force, if all replicas have it. This client
   * must know only that replica, and have its identity.
   */
  public CompletableFuture<Status.Rules> upgrade() {
    return upgrade(List.of());
  }

  /** The same, and names, changes or retires these issuers. */
  CompletableFuture<Status.Rules> upgrade(List<NamedIssuer> issuers) {
    return replicas.call(new Request.Upgrade(issuers), in -> (Status.Rules) Status.read(in));
  }

  /** The issuers' business that concerns an account, and what has used a bank reference. */
  public CompletableFuture<IssuerBook> issuerBook(int account, String bankReference) {
    return replicas.call(new Request.AskIssuers(account, bankReference), IssuerBook::read);
  }

  /** Fails with the reason if an item for an issuer would do nothing now. */
  public CompletableFuture<?> rehearse(int sender, Item item) {
    return replicas.call(new Request.Rehearse(sender, item), In::isDone);
  }

  CompletableFuture<Boolean> changeSeats(Seats next) {
    return replicas.call(new Request.ChangeSeats(next), In::isDone);
  }

  private <T> CompletableFuture<Optional<T>> askOne(
      int replica, Request request, Function<In, T> reader, long started) {
    return replicas
        .get(replica)
        .call(request, reader.andThen(Optional::of), DESCRIBE_LIMIT)
        .exceptionallyCompose(
            _ ->
                System.nanoTime() - started < DESCRIBE_LIMIT.toNanos()
                    ? Replicas.afterPause(() -> askOne(replica, request, reader, started))
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  @Override
  public void close() {
    followings.forEach(Following::close);
    replicas.close();
  }
}
