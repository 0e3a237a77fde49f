package org.keelrow.ledger;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.feed.Subscription;
import org.keelrow.ledger.share.Client;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Pass;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Connection;
import org.keelrow.net.EditionInForce;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection to the port: reads its requests, bounds them, and sends their replies. */
final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final int MAX_OPEN_REQUESTS = 1024;

  /** A peer with this much unread is not reading its replies. */
  private static final int MAX_UNREAD_BYTES = 8 << 20;

  private final Connection connection;
  private final Hash network;
  private final ReplicaLinks links;
  private final Desk desk;
  private final Allowances allowances;
  private final Admission admission;
  private final AtomicInteger openRequests = new AtomicInteger();
  private volatile @Nullable Pass pass;

  // Used on the connection's thread only.
  private @Nullable Runnable endStream;
  private @Nullable Subscription subscription;
  private @Nullable Long seatsWatch;
  private @Nullable Seats seatsTold;
  private int editionTold;

  Session(
      Connection connection,
      Hash network,
      ReplicaLinks links,
      Desk desk,
      Allowances allowances,
      Admission admission) {
    this.admission = admission;
    this.allowances = allowances;
    this.connection = connection;
    this.network = network;
    this.links = links;
    this.desk = desk;
  }

  void receive(byte[] frame) {
    In in = new In(frame);
    long id = 0;
    try {
      id = Frames.readId(in);
      boolean replica = links.isReplica(connection.peer());
      Refusal.INVALID.unless(
          replica || frame.length <= Frames.MAX_CLIENT_BYTES, "a request is at most 1 MiB");
      Request request = Frames.readRequest(in, network);
      requireRelease(request);
      if (request instanceof Request.AmongReplicas restricted) {
        links.require(connection.peer(), restricted);
      }
      Refusal.DECLINED.unless(
          !(request instanceof Request.FromOperator) || links.isOperator(connection.peer()),
          "only the operator may do that, with this replica's own identity");
      Refusal.OVERLOADED.unless(openRequests.get() < MAX_OPEN_REQUESTS, "too many open requests");
      if (request instanceof Request.Follow follow) {
        follow(id, follow, frame.length);
      } else if (request instanceof Request.ListKeepers) {
        return;
      } else if (request instanceof Request.ShowPass(Pass shown)) {
        if (pass != null || !links.dialBack.isMeant(shown)) {
          connection.close();
          return;
        }
        pass = shown;
        var _ = isProven(); // So that the proof is there for its first call.
      } else if (request instanceof Request.WatchSeats) {
        seatsWatch = id;
        tellSeats();
      } else {
        answer(id, request, frame.length);
      }
    } catch (Refused | Malformed e) {
      refuse(id, e);
    }
  }

  private void requireRelease(Request request) {
    if (lacksEdition() && !request.isFrozen()) {
      if (request instanceof Request.Follow) {
        tellEdition();
        desk.followers.onTooOld(connection);
      }
      throw Refusal.DECLINED.because(
          "this program " + EditionInForce.tooOld(connection.greeting().release(), desk.edition()));
    }
  }

  private boolean lacksEdition() {
    return connection.greeting().highest() < desk.edition();
  }

  /** A follower that is too old for the next block hears why when it dials again. */
  private boolean mayGoOn(boolean frozen) {
    tellEdition();
    if (frozen || !lacksEdition()) {
      return true;
    }
    connection.close();
    return false;
  }

  private void tellEdition() {
    int inForce = desk.edition();
    if (editionTold != inForce && connection.greeting().goesByEditions()) {
      editionTold = inForce;
      send(Frames.reply(Frames.EDITION, out -> out.count(inForce)));
    }
  }

  private boolean isProven() {
    return connection.isOpen() && pass instanceof Pass shown && links.isProven(connection, shown);
  }

  /** Sends the seats if they are watched and are news. Only the connection's thread calls. */
  void tellSeats() {
    Seats seats = desk.seats();
    if (seatsWatch != null && seats != null && !seats.equals(seatsTold)) {
      seatsTold = seats;
      send(Frames.reply(seatsWatch, seats));
    }
  }

  private void answer(long id, Request request, int frameBytes) {
    Runnable done = allowances.admit(connection.host(), request, frameBytes);
    CompletableFuture<? extends Writable> reply = replyTo(request);
    openRequests.incrementAndGet();
    boolean onlyCalls = endStream == null && !links.isReplica(connection.peer());
    admission.onBusy(connection);
    if (subscription != null
        && request instanceof Request.Probe
        && desk.leads()
        && !links.others().isEmpty()
        && admission.mayMoveOne()) {
      send(Frames.reply(Frames.MOVE_ON, _ -> {}));
    }
    reply
        .thenAccept(result -> send(Frames.reply(id, result)))
        .exceptionally(thrown -> refuse(id, thrown))
        .thenRun(
            () -> {
              if (openRequests.decrementAndGet() == 0 && onlyCalls) {
                connection.execute(this::noteQuiet);
              }
            })
        .thenRun(done);
  }

  private void noteQuiet() {
    if (endStream == null && openRequests.get() == 0) {
      admission.onQuiet(connection);
    }
  }

  private CompletableFuture<? extends Writable> replyTo(Request request) {
    return switch (request) {
      case Request.AskProcess _ -> CompletableFuture.completedFuture(links.dialBack.process());
      case Request.FromReplica(byte[] call) ->
          (isProven() ? desk.serveReplica(call) : desk.serveUnproven(call)).thenApply(Blob::new);
      default -> desk.answer(Client.on(connection), request);
    };
  }

  private void follow(long id, Request.Follow request, int frameBytes) {
    Refusal.WRONG_STATE.unless(endStream == null, "this connection already follows");
    admission.onBusy(connection);
    endStream = () -> {};
    Refusal.OVERLOADED.unless(
        admission.admitStream(connection), "this replica has no room for another follower");
    Runnable done = allowances.admit(connection.host(), request, frameBytes);
    CompletableFuture<Void> synced = desk.sync();
    var begun = new CompletableFuture<Void>();
    endStream =
        () ->
            synced.whenComplete(
                (_, _) -> {
                  begun.complete(null);
                  done.run();
                });
    var _ = begun.thenRun(allowances.admitPages(connection.host(), request));
    synced
        .thenRunAsync(
            () -> {
              if (connection.isOpen()) {
                tellSeats();
                tellEdition();
                requireRelease(request);
                boolean frozen = request.isFrozen();
                subscription = desk.subscribe(connection, id, request, () -> mayGoOn(frozen));
                desk.followers.add(connection, request);
                if (admission.hasRoomToSpare(desk.listedNodes())) {
                  send(Frames.reply(Frames.ROOM_TO_SPARE, _ -> {}));
                }
                var _ = subscription.begun().thenRun(() -> begun.complete(null));
              }
            },
            connection::execute)
        .exceptionally(thrown -> refuse(id, thrown));
  }

  private @Nullable Void refuse(long id, Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    Refused why =
        switch (cause) {
          case Refused refused -> refused;
          case Malformed malformed ->
              Refusal.INVALID.because(String.valueOf(malformed.getMessage()));
          case IOException notNow -> Refusal.OVERLOADED.because(notNow.toString());
          case null, default -> {
            LOG.error("A request from {} failed", connection, cause);
            yield Refusal.OVERLOADED.because("the replica failed; see its log");
          }
        };
    send(Frames.refusal(id, why));
    return null;
  }

  private void send(byte[] frame) {
    if (connection.queuedBytes() > MAX_UNREAD_BYTES) {
      connection.close();
    } else {
      connection.send(frame);
    }
  }

  void onWritable() {
    if (subscription != null) {
      subscription.wake();
    }
  }

  void close() {
    desk.followers.remove(connection);
    if (subscription != null) {
      subscription.close();
    }
    if (endStream != null) {
      endStream.run();
    }
  }
}
