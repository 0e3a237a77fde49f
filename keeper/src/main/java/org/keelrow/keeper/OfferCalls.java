package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.admission.Application;
import org.keelrow.keeper.admission.OfferCall;
import org.keelrow.keeper.admission.SealCall;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.ledger.client.Held;
import org.keelrow.ledger.client.Subject;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.keelrow.protocol.chain.Status;
import org.slf4j.LoggerFactory;

/**
 * Answers calls about the keeper's offer, or for a last seal, on a thread of its own. It passes on
 * the other frames of served nodes and their keepers, and none of a stranger's.
 */
final class OfferCalls implements AutoCloseable {
  private static final Warnings WARNINGS = new Warnings(LoggerFactory.getLogger(OfferCalls.class));

  /** A node that is not served yet dials again as soon as it is cut off, so that waits a little. */
  private static final long REFUSE_AFTER_MS = 400;

  private static final long STRANGER_SECONDS = 20;
  private static final int MOST_AT_ONCE = 64;

  private final Admissions admissions;
  private final Function<Subject, CompletableFuture<Optional<Held>>> ledger;
  private final Function<SealCall, @Nullable Seal> seals;
  private final Set<Connection> waiting = ConcurrentHashMap.newKeySet();
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("offers").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  OfferCalls(
      Admissions admissions,
      Function<Subject, CompletableFuture<Optional<Held>>> ledger,
      Function<SealCall, @Nullable Seal> seals) {
    this.seals = seals;
    this.admissions = admissions;
    this.ledger = ledger;
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    thread.setRemoveOnCancelPolicy(true);
    var _ = thread.scheduleWithFixedDelay(this::readOffer, 1, 1, SECONDS);
  }

  /** Listens for the known, and for strangers while the keeper is on offer. */
  Transport.Listener listen(
      Transport transport, Address address, Predicate<Fingerprint> known, FrameHandler others) {
    return transport.listen(
        address, peer -> admissions.isOpen() || known.test(peer), new Handler(known, others));
  }

  @Override
  public void close() {
    thread.close();
  }

  private void readOffer() {
    try {
      admissions.readOffer();
    } catch (ConfigException e) {
      WARNINGS.warn("Ignoring the edited offer: {}", e.getMessage());
    }
  }

  private void answer(Connection to, @Nullable Application application) {
    CompletableFuture<String> refusal =
        application == null
            ? CompletableFuture.completedFuture("")
            : ledger
                .apply(new Subject.Listing(application.party()))
                .thenApplyAsync(
                    held ->
                        admissions.admit(
                            application.applicant(to.peer()),
                            application,
                            (Status.Listing) held.map(Held::status).orElse(null)),
                    thread)
                .exceptionally(
                    failure -> {
                      WARNINGS.warn(
                          "Could not decide whether to admit {}: {}", to, failure.getMessage());
                      return "the keeper could not ask the ledger, or write to its folder";
                    });
    var _ =
        refusal.thenAcceptAsync(
            why -> {
              waiting.remove(to);
              readOffer();
              to.send(admissions.offerTo(to.peer(), why).encode());
              to.close();
            },
            thread);
  }

  private void tell(Connection to, SealCall call) {
    waiting.remove(to);
    to.send(SealCall.reply(seals.apply(call)));
    to.close();
  }

  private void ifThereIsRoom(Connection caller, Runnable answer) {
    if (waiting.size() < MOST_AT_ONCE && waiting.add(caller)) {
      answer.run();
    } else {
      caller.close();
    }
  }

  private final class Handler implements FrameHandler {
    private final Predicate<Fingerprint> known;
    private final FrameHandler others;

    /** Only these are the others' to hear of, since a node's closed connection means it is gone. */
    private final Set<Connection> passedOn = ConcurrentHashMap.newKeySet();

    private final Map<Connection, Future<?>> deadlines = new ConcurrentHashMap<>();

    Handler(Predicate<Fingerprint> known, FrameHandler others) {
      this.known = known;
      this.others = others;
    }

    @Override
    public void onOpen(Connection connection) {
      if (!known.test(connection.peer())) {
        deadlines.put(connection, thread.schedule(connection::close, STRANGER_SECONDS, SECONDS));
      }
    }

    @Override
    public void onFrame(Connection from, byte[] frame) {
      if (OfferCall.isOne(frame)) {
        OfferCall call = OfferCall.decode(frame);
        ifThereIsRoom(from, () -> answer(from, call.application()));
      } else if (SealCall.isOne(frame)) {
        SealCall call = SealCall.decode(frame);
        ifThereIsRoom(from, () -> thread.execute(() -> tell(from, call)));
      } else if (deadlines.get(from) instanceof Future<?> deadline) {
        if (!deadline.isDone() && deadline.cancel(false)) {
          var _ = thread.schedule(from::close, REFUSE_AFTER_MS, MILLISECONDS);
        }
      } else {
        passedOn.add(from);
        others.onFrame(from, frame);
      }
    }

    @Override
    public void onReadComplete(Connection connection) {
      others.onReadComplete(connection);
    }

    @Override
    public void onClose(Connection connection) {
      if (deadlines.remove(connection) instanceof Future<?> deadline) {
        deadline.cancel(false);
      }
      if (passedOn.remove(connection)) {
        others.onClose(connection);
      }
    }

    @Override
    public int maxFrameBytes(Fingerprint peer) {
      return known.test(peer) ? others.maxFrameBytes(peer) : OfferCall.MAX_BYTES;
    }
  }
}
