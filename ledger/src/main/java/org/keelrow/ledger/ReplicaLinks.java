package org.keelrow.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.ledger.raft.Call;
import org.keelrow.ledger.raft.Membership;
import org.keelrow.ledger.raft.Peers;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Pass;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to the other replicas, and to any that are joining. */
final class ReplicaLinks implements Peers {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLinks.class);
  static final Duration CALL_LIMIT = Duration.ofSeconds(5);

  final DialBack dialBack;

  private final Transport transport;
  private final Hash network;
  private final Membership membership;
  private final Map<Integer, Caller> others = new ConcurrentHashMap<>();
  private final Map<Integer, Boolean> wasConnected = new ConcurrentHashMap<>();

  ReplicaLinks(Transport transport, Hash network, Membership membership) {
    this.dialBack = new DialBack(transport.identity().fingerprint(), this::replicas);
    this.transport = transport;
    this.network = network;
    this.membership = membership;
    membership.onChange(this::reconnect);
    reconnect();
  }

  private synchronized void reconnect() {
    Map<Integer, Endpoint> wanted = membership.dialled();
    others.forEach(
        (seat, holder) -> {
          if (!holder.endpoint().equals(wanted.get(seat))) {
            others.remove(seat);
            wasConnected.remove(seat);
            holder.close();
          }
        });
    wanted.forEach(
        (seat, card) ->
            others.computeIfAbsent(
                seat,
                _ ->
                    new Caller(
                        transport,
                        card,
                        network,
                        true,
                        new Request.ShowPass(dialBack.shownTo(card.fingerprint())))));
  }

  boolean isReplica(Fingerprint peer) {
    return membership.allows(peer, Call.VOTE);
  }

  /** Refuses a request that is beyond this peer's rights, however it came. */
  void require(Fingerprint peer, Request.AmongReplicas request) {
    Refusal.DECLINED.unless(
        request instanceof Request.FromReplica(byte[] call)
            ? membership.allows(peer, Call.TERM) && membership.allows(peer, Call.of(call))
            : isReplica(peer),
        "only replicas may send this");
  }

  /** Whether a connection is from the process in a seat, and not only from a holder of its key. */
  boolean isProven(Connection from, Pass pass) {
    return others.values().stream()
        .filter(holder -> holder.endpoint().fingerprint().equals(from.peer()))
        .anyMatch(holder -> dialBack.proves(holder, from.host(), pass));
  }

  private List<Caller> replicas() {
    return others.values().stream()
        .filter(holder -> isReplica(holder.endpoint().fingerprint()))
        .toList();
  }

  /** Asks the holder of a card, which gives it no rights. */
  <T> CompletableFuture<T> askStranger(Endpoint card, Request request, Function<In, T> reader) {
    var stranger = new Caller(transport, card, network, false);
    return stranger.call(request, reader, CALL_LIMIT).whenComplete((_, _) -> stranger.close());
  }

  /** Whoever holds this replica's own key runs it. */
  boolean isOperator(Fingerprint peer) {
    return peer.equals(transport.identity().fingerprint());
  }

  <T> CompletableFuture<T> ask(int seat, Request request, Function<In, T> reader) {
    return at(seat, holder -> holder.transfer(request, reader, CALL_LIMIT));
  }

  private <T> CompletableFuture<T> at(int seat, Function<Caller, CompletableFuture<T>> call) {
    Caller holder = others.get(seat);
    return holder == null
        ? CompletableFuture.failedFuture(new IOException("nobody has seat " + seat))
        : call.apply(holder);
  }

  CompletableFuture<Editions> editionsAt(int seat) {
    return ask(seat, new Request.AskEditions(), Editions::read);
  }

  /** Asks what a client asks to learn whether a replica can serve it. */
  CompletableFuture<ReplicaState> probe(int seat, Duration limit) {
    return call(seat, Call.PROBE.with(new byte[0]), limit)
        .thenApply(reply -> In.decode(reply, ReplicaState::read));
  }

  CompletableFuture<Long> timeAt(int seat) {
    return call(seat, Call.TIME.with(new byte[0])).thenApply(reply -> In.decode(reply, In::i64));
  }

  List<Endpoint> outOfReach() {
    return others.values().stream()
        .filter(holder -> !holder.isConnected())
        .map(Caller::endpoint)
        .toList();
  }

  /** Logs which replicas have come or gone since the last call. */
  void logChanges() {
    others.forEach(
        (seat, holder) -> {
          Boolean connected = holder.isConnected();
          if (!connected.equals(wasConnected.put(seat, connected))) {
            LOG.info(
                "Replica {}, at {}, is {}",
                seat,
                holder.endpoint().address(),
                connected ? "connected" : "out of reach");
          }
        });
  }

  @Override
  public int self() {
    return membership.self();
  }

  @Override
  public List<Integer> members() {
    return membership.settled().numbers();
  }

  @Override
  public CompletableFuture<byte[]> call(int peer, byte[] request) {
    return call(peer, request, CALL_LIMIT);
  }

  private CompletableFuture<byte[]> call(int peer, byte[] request, Duration limit) {
    Request asked =
        Call.of(request) == Call.TERM ? new Request.Greet() : new Request.FromReplica(request);
    return at(peer, holder -> holder.transfer(asked, in -> in.bytes(Frames.MAX_BYTES), limit));
  }
}
