package org.keelrow.ledger;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to the other replicas, and to any that are joining. */
final class ReplicaLinks implements Peers {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLinks.class);
  static final Duration CALL_LIMIT = Duration.ofSeconds(5);
  private static final Duration COLLECT_AGAIN = Duration.ofMillis(250);

  final Passes passes;

  private final Transport transport;
  private final Hash network;
  private final Membership membership;
  private final Map<Integer, Caller> others = new ConcurrentHashMap<>();
  private final Map<Fingerprint, Relay> relays = new ConcurrentHashMap<>();
  private final Map<Integer, Boolean> wasConnected = new ConcurrentHashMap<>();
  private final Set<Caller> collecting = ConcurrentHashMap.newKeySet();

  /** By seat. A mark outlasts its connection, which a liar could close behind its reply. */
  private final Cache<Integer, Boolean> unprovenReplies =
      CacheBuilder.newBuilder().expireAfterWrite(CALL_LIMIT).build();

  ReplicaLinks(Transport transport, Hash network, Membership membership, Path data) {
    this.passes =
        new Passes(data.resolve("passes"), transport.identity().fingerprint(), this::replicas);
    this.transport = transport;
    this.network = network;
    this.membership = membership;
    membership.onChange(this::reconnect);
    reconnect();
  }

  private synchronized void reconnect() {
    Map<Integer, Endpoint> wanted = membership.dialled();
    passes.keepOnly(wanted.values());
    others.forEach(
        (seat, holder) -> {
          if (!holder.endpoint().equals(wanted.get(seat))) {
            others.remove(seat);
            relays.remove(holder.endpoint().fingerprint());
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
                        new Request.ShowPass(passes.shownTo(card.fingerprint())))));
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
  boolean isProven(Connection from, Pass pass, boolean founding) {
    return others.values().stream()
        .filter(holder -> holder.endpoint().fingerprint().equals(from.peer()))
        .anyMatch(holder -> passes.proves(holder, from.host(), pass, founding));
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
  public boolean isProven(int peer) {
    return unprovenReplies.getIfPresent(peer) == null;
  }

  @Override
  public CompletableFuture<byte[]> call(int peer, byte[] request) {
    return call(peer, request, CALL_LIMIT);
  }

  private CompletableFuture<byte[]> call(int peer, byte[] request, Duration limit) {
    Caller holder = others.get(peer);
    Relay relay =
        holder == null || holder.isConnected() ? null : relays.get(holder.endpoint().fingerprint());
    return relay == null
        ? at(
            peer,
            dialled ->
                dialled.transfer(
                    Call.of(request) == Call.TERM
                        ? new Request.Greet()
                        : new Request.FromReplica(request),
                    in -> in.bytes(Frames.MAX_BYTES),
                    limit))
        : relay
            .call(
                request,
                limit.plus(Caller.timeToCarry(request.length + Call.of(request).replyBytes())))
            .thenApply(reply -> believed(peer, relay, Call.of(request), reply));
  }

  /** A caller that is not proven may follow, but it names no seats and gives no history. */
  private byte[] believed(int peer, Relay from, Call call, byte[] reply) {
    boolean proven = from.isProven();
    if (!proven) {
      unprovenReplies.put(peer, true);
    }
    Refusal.DECLINED.unless(
        proven || (call != Call.ARCHIVE && (call != Call.TERM || !membership.isNews(reply))),
        Passes.UNPROVEN);
    return reply;
  }

  /** That replica collects its calls there, for as long as it cannot be dialled. */
  void relayTo(Fingerprint replica, Relay relay) {
    relays.merge(replica, relay, (old, next) -> old.isProven() && !next.isProven() ? old : next);
  }

  /** Serves the calls that other replicas cannot send by dialling, from each that it can dial. */
  void collectFromAll(Function<byte[], CompletableFuture<byte[]>> server)
      throws InterruptedException {
    for (Caller holder : replicas()) {
      if (holder.isConnected() && collecting.add(holder)) {
        collectFrom(holder, server);
      }
    }
    Thread.sleep(COLLECT_AGAIN);
  }

  private void collectFrom(Caller holder, Function<byte[], CompletableFuture<byte[]>> server) {
    holder
        .transfer(
            new Request.Collect(),
            in -> Optional.ofNullable(in.maybe(Relay.Parcel::read)),
            CALL_LIMIT)
        .whenComplete(
            (parcel, outOfReach) -> {
              if (outOfReach == null) {
                parcel.ifPresent(collected -> serve(collected, holder, server));
                collectFrom(holder, server);
              } else {
                collecting.remove(holder);
              }
            });
  }

  private void serve(
      Relay.Parcel parcel, Caller from, Function<byte[], CompletableFuture<byte[]>> server) {
    CompletableFuture.completedFuture(parcel.call())
        .thenCompose(
            call -> {
              require(from.endpoint().fingerprint(), new Request.FromReplica(call));
              return server.apply(call);
            })
        .handle(
            (reply, _) ->
                new Request.Return(parcel.number(), reply == null ? null : new Blob(reply)))
        .thenCompose(reply -> from.transfer(reply, In::isDone, CALL_LIMIT));
  }
}
