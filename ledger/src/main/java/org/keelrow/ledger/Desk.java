package org.keelrow.ledger;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.ledger.client.BlockHeader;
import org.keelrow.ledger.client.BlockSizes;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.ledger.client.Held;
import org.keelrow.ledger.client.Holdings;
import org.keelrow.ledger.client.Overview;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.ledger.client.ReplicaState.Role;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.client.Subject;
import org.keelrow.ledger.cold.DiskColdStore;
import org.keelrow.ledger.feed.Feed;
import org.keelrow.ledger.feed.Snapshots;
import org.keelrow.ledger.feed.Subscription;
import org.keelrow.ledger.raft.Call;
import org.keelrow.ledger.raft.Membership;
import org.keelrow.ledger.raft.ReplicatedLog;
import org.keelrow.ledger.share.Client;
import org.keelrow.ledger.wire.ArchiveQuery;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.PostingsPage;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Connection;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.rules.Refusal;

/** Works out the reply to each kind of request. */
final class Desk implements AutoCloseable {
  final Followers followers;
  final InstantSource clock;

  private final ReplicatedLog<?> log;
  private final Batcher batcher;
  private final Intake intake;
  private final Chain chain;
  private final Archive archive;
  private final DiskColdStore cold;
  private final Feed feed;
  private final Upgrades upgrades;
  private final SeatChanges seats;
  private final Snapshots snapshots;
  private final Duration probePace;
  private final ExecutorService reader =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("reader").factory());

  /** Adding up visits every object, so it is done once a block at most. */
  private @Nullable Holdings holdings;

  Desk(
      Params params,
      InstantSource clock,
      ReplicatedLog<?> log,
      Batcher batcher,
      Intake in,
      Chain chain,
      Archive archive,
      DiskColdStore cold,
      Feed feed,
      Followers followers,
      Upgrades upgrades,
      SeatChanges seats) {
    this.clock = clock;
    this.seats = seats;
    this.followers = followers;
    this.upgrades = upgrades;
    this.log = log;
    this.batcher = batcher;
    this.intake = in;
    this.chain = chain;
    this.archive = archive;
    this.cold = cold;
    this.feed = feed;
    this.snapshots = new Snapshots(chain::snapshot);
    // However many clients probe, they share a few entries a second. Each block waits for one.
    long paceMs = Math.min(params.staleAfterMs() / 20, params.blockMs() / 4);
    this.probePace = Duration.ofMillis(Math.min(paceMs, 200));
  }

  CompletableFuture<? extends Writable> answer(Client client, Request request) {
    return switch (request) {
      case Request.Greet _ -> serveReplica(Call.TERM.with(new byte[0])).thenApply(Blob::new);
      case Request.Submit submit ->
          intake.take(client, submit).<Writable>thenApply(receipts -> out -> out.list(receipts));
      case Request.Describe _ -> CompletableFuture.completedFuture(state());
      case Request.AskEditions _ -> CompletableFuture.completedFuture(chain.editions());
      case Request.AskSeats _ -> confirmedSeats();
      case Request.ChangeSeats(Seats next) ->
          probe().thenCompose(_ -> seats.begin(next)).<Writable>thenApply(_ -> _ -> {});
      case Request.AskWhole _ ->
          probe().<Writable>thenApply(_ -> out -> out.flag(archive.isWhole()));
      case Request.Upgrade upgrade ->
          sync()
              .thenComposeAsync(
                  _ -> upgrades.upgrade(upgrade.issuers()), Thread::startVirtualThread);
      case Request.AskIssuers(int account, String reference) ->
          read(ledger -> ledger.issuerBook(account, reference));
      case Request.Rehearse(int sender, Item item) ->
          read(
              ledger -> {
                ledger.rehearse(sender, item);
                return _ -> {};
              });
      case Request.Probe _ -> probe();
      case Request.AskFollowers _ ->
          CompletableFuture.supplyAsync(followers::forAnotherReplica, reader);
      case Request.TakeCensus _ ->
          sync().thenApplyAsync(_ -> followers.take(), Thread::startVirtualThread);
      case Request.AskApproval(var change) ->
          CompletableFuture.<Writable>completedFuture(
              out -> out.flag(seats.approvals().has(change)));
      case Request.AskTime _ -> CompletableFuture.completedFuture(time());
      case Request.Survey _ -> read(this::overview);
      case Request.AddUp _ -> read(this::holdings);
      case Request.AskPostings asked -> postings(asked);
      case Request.AskArchive(ArchiveQuery.Finished wanted) ->
          cold.piece(wanted, false).thenApply(Blob::new);
      case Request.AskArchive(ArchiveQuery query) -> archive.answer(query);
      case Request.AskSizes _ ->
          read(ledger -> new BlockSizes(ledger.height(), ledger.recentBytes()));
      case Request.LookUp(Subject subject) ->
          read(
              ledger -> {
                Held held = find(ledger, subject);
                return out -> out.maybe(held);
              });

      case Request.Follow _,
          Request.WatchSeats _,
          Request.ListKeepers _,
          Request.ShowPass _,
          Request.AskProcess _,
          Request.FromReplica _ ->
          throw new IllegalArgumentException("this request belongs to its connection");
    };
  }

  CompletableFuture<byte[]> serveReplica(byte[] call) {
    return switch (Call.of(call)) {
      case ARCHIVE -> archive.serve(Call.body(call));
      case FINISHED ->
          cold.piece((ArchiveQuery.Finished) In.decode(Call.body(call), ArchiveQuery::read), true);
      case PROBE -> probe().thenApply(Writable::encode);
      case TIME -> CompletableFuture.completedFuture(time().encode());
      default -> log.serve(call);
    };
  }

  /**
   * Serves what may be a copy of a replica's key, or a replica that cannot be dialled. It may only
   * read.
   */
  CompletableFuture<byte[]> serveUnproven(byte[] call) {
    return switch (Call.of(call)) {
      case TERM, DIGEST, ARCHIVE, FINISHED, PROBE, TIME -> serveReplica(call);
      case PROPOSE, VOTE, APPEND, SNAPSHOT, CHANGE, PROGRESS ->
          throw Refusal.OVERLOADED.because(DialBack.UNPROVEN);
    };
  }

  /** With no quorum, but nothing while only its own config vouches for them. */
  @Nullable Seats seats() {
    Seats settled = seats.membership().settled();
    return settled.version() > 0 || log.caughtUp() ? settled : null;
  }

  private CompletableFuture<Seats> confirmedSeats() {
    Membership membership = seats.membership();
    return membership.wasRemoved()
        ? CompletableFuture.completedFuture(membership.settled())
        : probe().thenApply(_ -> membership.dated());
  }

  CompletableFuture<ReplicaState> probe() {
    return batcher.sync(probePace).thenApply(_ -> state());
  }

  /** Completes when this replica has every block that a client can have seen. */
  CompletableFuture<Void> sync() {
    return batcher.sync(Batcher.PROMPTLY);
  }

  /**
   * @param mayGoOn is asked before each part, which may be the first of a new edition
   */
  Subscription subscribe(
      Connection connection, long requestId, Request.Follow request, BooleanSupplier mayGoOn) {
    requireHeight(request);
    Bookmark seen = request.seen();
    Refusal.WRONG_STATE.unless(
        seen == null || log.mayHold(seen), "the ledger lacks blocks that this follower has seen");
    Refusal.TOO_OLD.unless(
        request.after() == null || request.pages() == null || feed.goesOnFrom(request.after()),
        "it needs a snapshot");
    connection.send(Frames.reply(requestId, _ -> {}));
    boolean isChained = !request.isForWindows();
    return new Subscription(
        feed,
        snapshots,
        connection,
        part -> {
          BlockHeader header = isChained ? feed.headerAfter(part) : null;
          if (mayGoOn.getAsBoolean()) {
            connection.send(
                Frames.reply(requestId, out -> out.put(part).put(log.bookmark()).maybe(header)));
          }
        },
        request);
  }

  /** The number of the one in force. */
  int edition() {
    return chain.rules().edition().number();
  }

  private void requireHeight(Request.Follow request) {
    Long after = request.after();
    Refusal.WRONG_STATE.unless(
        after == null || after <= feed.height(), "the ledger has gone back to an earlier block");
  }

  private CompletableFuture<PostingsPage> postings(Request.AskPostings asked) {
    return sync()
        .thenApplyAsync(_ -> chain.lastPostings(asked), reader)
        .thenCompose(batcher::onceAgreed)
        .thenCompose(
            from -> archive.postings(asked.accounts(), from, chain::postingsBeforeArchive));
  }

  private CompletableFuture<Writable> read(Function<Ledger, Writable> query) {
    return sync().thenApplyAsync(_ -> chain.locked(query), reader).thenCompose(batcher::onceAgreed);
  }

  private Writable time() {
    return out -> out.i64(clock.millis());
  }

  int listedNodes() {
    return chain.listedNodes.count();
  }

  boolean leads() {
    return log.leads();
  }

  private ReplicaState state() {
    Role role =
        !log.caughtUp() || log.halted() ? Role.STARTING : log.leads() ? Role.LEADER : Role.FOLLOWER;
    return new ReplicaState(role, feed.height());
  }

  private Overview overview(Ledger ledger) {
    return new Overview(
        ledger.height(),
        feed.headers(Overview.LISTED),
        Stream.of(Lane.values()).map(ledger::waiting).toList(),
        ledger.openWindows(),
        ledger.endingFirst(Overview.LISTED));
  }

  private Holdings holdings(Ledger ledger) {
    if (holdings == null || holdings.height() != ledger.height()) {
      holdings = new Holdings(ledger.height(), ledger.totals());
    }
    return holdings;
  }

  private static @Nullable Held find(Ledger ledger, Subject subject) {
    return switch (subject) {
      case Subject.Account(int id) -> held(ledger, ledger.balance(id), null, Answer.class::cast);
      case Subject.Listing(var key) ->
          held(ledger, ledger.listingWithKey(key), null, Answer.class::cast);
      case Subject.Channel(int id) ->
          held(ledger, ledger.channel(id), ledger.signedChannel(id), Answer.OnChannel::new);
      case Subject.Contract(var at) ->
          held(ledger, ledger.contract(at), ledger.signedContract(at), Answer.OnContract::new);
      case Subject.Lease(var at) ->
          held(
              ledger,
              ledger.lease(at),
              ledger.signedLease(at),
              signed -> new Answer.OnLease(at, signed, List.of()));
    };
  }

  private static <V> @Nullable Held held(
      Ledger ledger, @Nullable Status status, @Nullable V signed, Function<V, Answer> shown) {
    return status == null
        ? null
        : new Held(ledger.height(), status, signed == null ? null : shown.apply(signed));
  }

  @Override
  public void close() {
    snapshots.close();
    reader.shutdownNow();
  }
}
