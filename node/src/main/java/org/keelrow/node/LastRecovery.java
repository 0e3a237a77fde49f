package org.keelrow.node;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Clearance;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.ledger.client.Held;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Subject;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Lets a copy of a node go on only from records that have the last recovery which the ledger names.
 * Keepers that a recovery gave up may come back, and would vouch for what it left behind. So its
 * first entry saves a {@link RecoveryMark}, and no copy serves until the ledger has that too. A
 * restore counts as one, since the copy that it replaces may still take itself for the only one.
 */
final class LastRecovery implements Clearance {
  /** A start looks each of them up. They are the oldest keys, so old backups have them. */
  private static final int BEARERS = 16;

  private static final byte[] KEY = Records.key(Records.LOG_ACCOUNT, Records.Kind.BOOKMARK, 2);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final Problem UNANSWERED =
      Problem.waitingFor("ledger", "the ledger, which names its last recovery");

  private final LedgerClient ledger;
  private final Network network;
  private final LogKey key;
  private final Fingerprint self;
  private final Map<Blob, Signer> signers;
  private final List<Blob> bearers;
  private final BooleanSupplier hasFreshBlocks;
  private final BooleanSupplier wasRestored;
  private final BooleanSupplier mayOutrank;
  private final Runnable whenSuperseded;
  private volatile @Nullable Problem problem;

  /** Only the thread that starts the node uses it. */
  private @Nullable List<CompletableFuture<Optional<Held>>> asked;

  // Guarded by this.
  private RecoveryMark onLedger = RecoveryMark.NONE;
  private @Nullable RecoveryMark ofOpenLog;

  /**
   * @param signers in the order of the keys file
   * @param hasFreshBlocks whether {@link #onBlock} is up to date before the log opens
   * @param wasRestored whether the next first entry is that of a restored copy
   * @param mayOutrank whether the operator has given up a later recovery
   * @param whenSuperseded stops a copy whose log is open
   */
  LastRecovery(
      LedgerClient ledger,
      Network network,
      LogKey key,
      Fingerprint self,
      Map<Blob, Signer> signers,
      BooleanSupplier hasFreshBlocks,
      BooleanSupplier wasRestored,
      BooleanSupplier mayOutrank,
      Runnable whenSuperseded) {
    this.ledger = ledger;
    this.network = network;
    this.key = key;
    this.self = self;
    this.signers = signers;
    this.bearers = signers.keySet().stream().limit(BEARERS).toList();
    this.hasFreshBlocks = hasFreshBlocks;
    this.wasRestored = wasRestored;
    this.mayOutrank = mayOutrank;
    this.whenSuperseded = whenSuperseded;
  }

  /** Why a copy with these records is not to fence any other yet, or null. It does not block. */
  @Nullable Problem objectionTo(Store records) {
    boolean isKnown = hasFreshBlocks.getAsBoolean();
    if (asked != null && asked.stream().allMatch(CompletableFuture::isDone)) {
      if (asked.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
        asked.forEach(answer -> answer.join().map(Held::status).ifPresent(this::see));
        isKnown = true;
      }
      asked = null;
    }
    if (markIn(records).isSupersededBy(onLedger())) {
      return Problem.SUPERSEDED;
    }
    if (!isKnown && asked == null) {
      asked = askAfterBearers();
    }
    return isKnown ? null : UNANSWERED;
  }

  @Override
  public Optional<List<Write>> clear(Store records, GivenUp givenUp) throws InterruptedException {
    RecoveryMark own = markIn(records);
    boolean outranks = givenUp == GivenUp.SAVES && mayOutrank.getAsBoolean();
    BooleanSupplier isBehind = () -> !outranks && own.isSupersededBy(onLedger());
    boolean marks = givenUp != GivenUp.NOTHING || wasRestored.getAsBoolean();
    if (!isBehind.getAsBoolean() && (marks || !hasFreshBlocks.getAsBoolean())) {
      problem = UNANSWERED;
      try {
        var _ = lookUpBearers();
      } catch (ExecutionException unanswered) {
        return Optional.empty();
      }
    }
    if (isBehind.getAsBoolean()) {
      problem = Problem.SUPERSEDED;
      return Optional.empty();
    }
    problem = null;
    if (!marks) {
      return Optional.of(List.of());
    }
    RecoveryMark next = own.next(onLedger(), ThreadLocalRandom.current().nextInt(), key);
    return Optional.of(
        List.of(new Write(KEY, Records.begin(null).count(next.revision()).toBytes())));
  }

  /**
   * Once the log is open, returns when the ledger has its mark or no party could bear it. Parties
   * must not be loaded yet, or this could undo a change of a listing that they have confirmed.
   */
  void publish(Store records, BooleanSupplier isStarting) throws InterruptedException {
    RecoveryMark own = markIn(records);
    synchronized (this) {
      ofOpenLog = own;
    }
    stopIfSuperseded();
    while (isStarting.getAsBoolean() && !own.equals(onLedger())) {
      try {
        if (!send(own)) {
          break;
        }
      } catch (ExecutionException unanswered) {
        problem = UNANSWERED;
      }
      Thread.sleep(PAUSE);
    }
    problem = null;
  }

  /** Comes before any party gets the block. */
  void onBlock(Block block) {
    block.statuses().forEach(this::see);
  }

  @Nullable Problem problem() {
    return problem;
  }

  /** Returns false if there is nothing to send. */
  private boolean send(RecoveryMark own) throws InterruptedException, ExecutionException {
    List<Status.Listing> able =
        lookUpBearers().stream()
            .filter(listing -> listing.revision() < own.revision())
            .filter(listing -> LedgerFeed.isFor(self, listing.profile()))
            .toList();
    if (able.isEmpty() || own.equals(onLedger()) || own.isSupersededBy(onLedger())) {
      return false;
    }
    for (Status.Listing listing : able) {
      Held account = ledger.lookUp(new Subject.Account(listing.account())).get().orElseThrow();
      if (account.status() instanceof Status.Balance balance
          && balance.free() >= network.params().fee()) {
        problem = Problem.waitingFor("ledger", "the ledger to note its recovery or restore");
        Signer signer = requireNonNull(signers.get(listing.key()));
        long expiry = account.height() + network.params().window();
        List<Item> items = List.of(new Item.Publish(own.revision(), listing.profile()));
        ledger.submit(Tx.sign(network.id(), listing.account(), signer, expiry, items)).get();
        return true;
      }
    }
    problem =
        Problem.fault(
            "fees",
            "cannot pay the fee to note its recovery or restore on the ledger. Have anyone transfer money to "
                + able.getFirst().profile().name());
    return true;
  }

  private List<Status.Listing> lookUpBearers() throws InterruptedException, ExecutionException {
    List<Status.Listing> listed = new ArrayList<>();
    for (var answer : askAfterBearers()) {
      if (answer.get().map(Held::status).orElse(null) instanceof Status.Listing listing) {
        see(listing);
        listed.add(listing);
      }
    }
    return listed;
  }

  private List<CompletableFuture<Optional<Held>>> askAfterBearers() {
    return bearers.stream().map(Subject.Listing::new).map(ledger::lookUp).toList();
  }

  private void see(Status status) {
    if (status instanceof Status.Listing listing && bearers.contains(listing.key())) {
      synchronized (this) {
        onLedger = onLedger.orLater(RecoveryMark.in(listing.revision(), key));
      }
      stopIfSuperseded();
    }
  }

  private void stopIfSuperseded() {
    if (isSuperseded()) {
      whenSuperseded.run();
    }
  }

  private synchronized boolean isSuperseded() {
    return ofOpenLog != null && ofOpenLog.isSupersededBy(onLedger);
  }

  private synchronized RecoveryMark onLedger() {
    return onLedger;
  }

  private static RecoveryMark markIn(Store records) {
    byte[] value = records.get(KEY);
    return value == null ? RecoveryMark.NONE : In.decode(value, LastRecovery::read);
  }

  private static RecoveryMark read(In in) {
    Records.answer(in);
    return new RecoveryMark(in.count());
  }
}
