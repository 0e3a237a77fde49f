package org.keelrow.ledger;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.raft.Peers;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who holds each other seat of the ledger, and the connections to them. */
final class ReplicaLinks implements Peers {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLinks.class);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(5);
  private static final Duration COLLECT_AGAIN = Duration.ofMillis(500);

  private final Transport transport;
  private final Hash network;
  private final int self;
  private final int count;
  private final Map<Integer, Caller> others = new ConcurrentHashMap<>();
  private final Map<Fingerprint, Relay> relays = new ConcurrentHashMap<>();
  private final Map<Integer, Boolean> wasConnected = new ConcurrentHashMap<>();
  private volatile List<Endpoint> seats = List.of();

  ReplicaLinks(Transport transport, Hash network, List<Endpoint> seats) {
    this.transport = transport;
    this.network = network;
    this.self = seatIn(seats);
    this.count = seats.size();
    reseat(seats);
  }

  private int seatIn(List<Endpoint> seats) {
    List<Fingerprint> holders = seats.stream().map(Endpoint::fingerprint).toList();
    if (holders.stream().distinct().count() != holders.size()) {
      throw new IllegalArgumentException("two [[ledger]] entries have the same fingerprint");
    }
    int seat = holders.indexOf(transport.identity().fingerprint());
    if (seat < 0) {
      throw new IllegalArgumentException("no [[ledger]] entry has this replica's fingerprint");
    }
    return seat;
  }

  /** Lets other machines take over seats. To the log, each is a replica that lost its disk. */
  synchronized void reseat(List<Endpoint> seats) {
    if (seats.size() != count || seatIn(seats) != self) {
      throw new IllegalArgumentException("the number and order of [[ledger]] entries are fixed");
    }
    this.seats = List.copyOf(seats);
    for (int seat = 0; seat < count; seat++) {
      Caller holder = others.get(seat);
      if (seat != self && (holder == null || !holder.endpoint().equals(seats.get(seat)))) {
        others.put(seat, new Caller(transport, seats.get(seat), network));
        if (holder != null) {
          holder.close();
          LOG.info("Replica {} is now {}", seat, seats.get(seat));
        }
      }
    }
  }

  boolean isReplica(Fingerprint peer) {
    return others.values().stream().anyMatch(seat -> seat.endpoint().fingerprint().equals(peer));
  }

  /** Whoever holds this replica's own key runs it. */
  boolean isOperator(Fingerprint peer) {
    return peer.equals(transport.identity().fingerprint());
  }

  CompletableFuture<Editions> editionsAt(int seat) {
    return Objects.requireNonNull(others.get(seat))
        .call(new Request.AskEditions(), Editions::read, CALL_LIMIT);
  }

  /** Asks what a client asks to learn whether a replica can serve it. */
  CompletableFuture<ReplicaState> probe(int seat, Duration limit) {
    return Objects.requireNonNull(others.get(seat))
        .call(new Request.Probe(), ReplicaState::read, limit);
  }

  CompletableFuture<Long> timeAt(int seat) {
    return Objects.requireNonNull(others.get(seat))
        .call(new Request.AskTime(), In::i64, CALL_LIMIT);
  }

  Seats seats() {
    return new Seats(seats);
  }

  List<Endpoint> outOfReach() {
    return others.values().stream()
        .filter(holder -> !holder.isConnected())
        .map(Caller::endpoint)
        .toList();
  }

  Set<Integer> others() {
    return others.keySet();
  }

  /** Logs which replicas have come or gone since the last call. */
  void logChanges() {
    others.forEach(
        (seat, holder) -> {
          Boolean connected = holder.isConnected();
          if (!connected.equals(wasConnected.put(seat, connected))) {
            LOG.info("Replica {} is {}", seat, connected ? "connected" : "out of reach");
          }
        });
  }

  @Override
  public int self() {
    return self;
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public CompletableFuture<byte[]> call(int peer, byte[] request) {
    Caller holder = Objects.requireNonNull(others.get(peer));
    Relay relay = relays.get(holder.endpoint().fingerprint());
    return holder.isConnected() || relay == null
        ? holder.call(
            new Request.FromReplica(request), in -> in.bytes(Frames.MAX_BYTES), CALL_LIMIT)
        : relay.call(request, CALL_LIMIT);
  }

  /** That replica collects its calls there, for as long as it cannot be dialled. */
  void relayTo(Fingerprint replica, Relay relay) {
    relays.put(replica, relay);
  }

  /** Waits a while for a call that another replica could not send by dialling, and serves it. */
  void collectFrom(int seat, Function<byte[], CompletableFuture<byte[]>> server)
      throws InterruptedException {
    Caller holder = Objects.requireNonNull(others.get(seat));
    try {
      holder
          .call(
              new Request.Collect(),
              in -> Optional.ofNullable(in.maybe(Relay.Parcel::read)),
              CALL_LIMIT)
          .get()
          .ifPresent(
              parcel ->
                  CompletableFuture.completedFuture(parcel.call())
                      .thenCompose(server)
                      .handle(
                          (reply, _) ->
                              new Request.Return(
                                  parcel.number(), reply == null ? null : new Blob(reply)))
                      .thenCompose(reply -> holder.call(reply, In::isDone, CALL_LIMIT)));
    } catch (ExecutionException outOfReachOrAnOlderRelease) {
      Thread.sleep(COLLECT_AGAIN);
    }
  }
}
