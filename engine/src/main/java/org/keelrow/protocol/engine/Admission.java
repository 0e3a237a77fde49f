package org.keelrow.protocol.engine;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.rules.Refusal;

/**
 * Holds an engine's new work until it can be done: until this node has room, and the other end has
 * granted credit. A command costs nothing while it waits here, and one that is refused here has
 * never reached its party. Parties take turns, and so do the flows of each.
 *
 * <p>Protective work waits in order with the rest, and is never refused. While margin steps need
 * the node, marks are refused, and bulk ones wait.
 */
final class Admission {
  private static final long RETRY_MS = 1000;

  /** An open costs the keepers about ten marks, and one that has begun cannot be refused. */
  private static final int MOST_OPENS_WHEN_SWAMPED = 128;

  /** Saves come in waves, so one quick one does not show that the keepers have room. */
  private static final long SWAMPED_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Reply REFUSED =
      Reply.Failed.untaken("this node, the other end or a hub has more than it can do", RETRY_MS);

  private static final Reply DISPLACED =
      Reply.Failed.untaken("margin steps need all that this node can do", RETRY_MS);

  static final Reply REVOKED =
      new Reply.Failed(
          Refusal.NOT_READY, "the token ended, or its limits were lowered, while this try waited");

  /** A try of a client's command. */
  record Request(long ticket, String id, Command command, Urgency urgency) {}

  /** The engine. */
  interface Owner {
    /** Whether this node can take one more command now. */
    boolean hasRoom();

    boolean displacesMarks();

    boolean isRevoked(long ticket);

    void begin(int account, long ticket, String requestId, Command command);

    void refuse(int account, long ticket, Reply reply);
  }

  /** One party's flows. */
  static final class Client {
    private final int account;
    private final Credits.Account credit;
    private final Map<Flow.Key, Flow> byNode = new LinkedHashMap<>();

    /** An end keeps its flow while that has a queue, even if it turns out to share a node. */
    private final Map<Flow.Key, Flow> byEnd = new HashMap<>();

    private final Queue<Flow> ready = new ArrayDeque<>(0);

    Client(int account, Credits.Account credit) {
      this.account = account;
      this.credit = credit;
    }
  }

  private final Params params;
  private final Owner owner;
  private final List<Client> active = new ArrayList<>();
  private final Queue<Client> ready = new ArrayDeque<>();

  private final Map<Flow.Key, Lane> lanes = new HashMap<>();

  /** The flow of each command that is under way, or that waits for credit. */
  private final Long2ObjectMap<Flow> byTicket = new Long2ObjectOpenHashMap<>();

  private long height;
  private long nanos;
  private int opensUnderWay;
  private @Nullable Long swampedAt;

  Admission(Params params, Owner owner) {
    this.params = params;
    this.owner = owner;
  }

  void onTime(long now) {
    nanos = now;
  }

  /** The engine's keepers cannot save as fast as it writes. */
  void onSwamped() {
    swampedAt = nanos;
  }

  void add(Client client, Flow.Kind kind, int peer, Request request) {
    Flow flow = flowOf(client, kind, peer, request.command());
    if (isDisplaced(request)) {
      owner.refuse(client.account, request.ticket(), DISPLACED);
      return;
    } else if (request.urgency() != Urgency.PROTECTIVE && flow.refuses(1, nanos)) {
      owner.refuse(client.account, request.ticket(), REFUSED);
      return;
    }
    flow.add(new Flow.Order(request, peer, nanos, height));
    if (flow.length() == 1) {
      flow.movedAt = height;
      offer(flow);
      admit();
    }
  }

  /** Begins as many as there is room and credit for. */
  void admit() {
    while (canAdmit()) {
      Client client = ready.remove();
      Flow flow = client.ready.remove();
      flow.ready = false;
      if (!client.ready.isEmpty()) {
        ready.add(client);
      }
      if (!flow.isEmpty() && beginFirst(flow)) {
        offer(flow);
      }
    }
  }

  boolean canAdmit() {
    return !ready.isEmpty() && owner.hasRoom();
  }

  void onCredit(long ticket) {
    if (byTicket.get(ticket) instanceof Flow flow) {
      offer(flow);
    }
  }

  /** Any command of the engine has its reply. */
  void onReply(long ticket, Reply reply) {
    if (!(byTicket.remove(ticket) instanceof Flow flow)) {
      return;
    }
    flow.client.credit.ended(ticket);
    flow.onEnded();
    if (!(reply instanceof Reply.Failed failed && failed.code().isTransient())) {
      flow.movedAt = height;
      flow.lane.onDone(height, nanos);
      shorten(flow);
    }
    if (flow.key.kind() == Flow.Kind.OPEN) {
      opensUnderWay--;
      offer(flow);
    }
  }

  /** Forgets the flows that are idle, and says how the others stand. */
  CommandQueues onBlock(long newHeight) {
    height = newHeight;
    CommandQueues queues = CommandQueues.EMPTY;
    for (Client client : active) {
      client.byNode.values().forEach(this::shorten);
      client.byEnd.values().removeIf(Flow::isEmpty);
      client.byNode.values().removeIf(flow -> flow.isEmpty() && flow.underWay == 0);
      for (Flow flow : client.byNode.values()) {
        flow.lane.usedAt = height;
        flow.onBlock(params.blockMs());
        offer(flow);
        queues = queues.and(standing(flow));
      }
    }
    active.removeIf(client -> client.byNode.isEmpty());
    lanes.values().removeIf(lane -> lane.usedAt < height && !lane.pressure.isOverloaded(nanos));
    boolean refusing =
        owner.displacesMarks()
            || lanes.entrySet().stream()
                .anyMatch(
                    each ->
                        each.getKey().kind() != Flow.Kind.BULK
                            && each.getValue().pressure.isOverloaded(nanos));
    return queues.and(new CommandQueues(0, 0, refusing));
  }

  private CommandQueues standing(Flow flow) {
    return new CommandQueues(
        flow.length(), flow.isEmpty() ? 0 : nanos - flow.first().arrivedNanos(), false);
  }

  private Flow flowOf(Client client, Flow.Kind kind, int peer, Command command) {
    if (client.byNode.isEmpty()) {
      active.add(client);
    }
    Object path = command.asGiven() instanceof Command.Open open ? open.route().via() : List.of();
    return client.byEnd.computeIfAbsent(
        new Flow.Key(kind, peer, path),
        _ ->
            client.byNode.computeIfAbsent(
                new Flow.Key(kind, client.credit.nodeOf(peer), path),
                key -> new Flow(key, client, laneOf(key))));
  }

  /** Opens that name their hubs are measured together too, since few may name the same. */
  private Lane laneOf(Flow.Key key) {
    return lanes.computeIfAbsent(
        new Flow.Key(key.kind(), key.peer(), List.of()), _ -> new Lane(new Pressure(params)));
  }

  private void offer(Flow flow) {
    if (!flow.ready && !flow.isEmpty()) {
      flow.ready = true;
      if (flow.client.ready.isEmpty()) {
        ready.add(flow.client);
      }
      flow.client.ready.add(flow);
    }
  }

  /**
   * Says whether the first has left the queue. If nothing moves for long in its whole lane, the
   * other node is away. Its party knows how to wait for that.
   */
  private boolean beginFirst(Flow flow) {
    Flow.Order order = flow.first();
    Client client = flow.client;
    if (owner.isRevoked(order.ticket())) {
      refuseFirst(flow, REVOKED);
      return true;
    } else if (isDisplaced(order.request())) {
      refuseFirst(flow, DISPLACED);
      return true;
    } else if (flow.key.kind() == Flow.Kind.BULK
        && owner.displacesMarks()
        && Urgency.of(order.request().command()).isAMark()) {
      flow.movedAt = height;
      return false;
    }
    boolean isOpen = flow.key.kind() == Flow.Kind.OPEN;
    long stalledBy = height - params.window() / 3;
    long latest = Long.MAX_VALUE;
    if (flow.movedAt <= stalledBy) {
      latest = flow.lane.movedAt <= stalledBy ? height : latest;
      flow.stalled = flow.underWay + 1;
    } else if (!flow.hasRoom() || (isOpen && mustOpensWait())) {
      return false;
    }
    byTicket.put(order.ticket(), flow);
    boolean mayBegin =
        switch (flow.key.kind()) {
          case LOCAL -> true;
          case CHANGE, OPEN -> client.credit.mayBeginSingle(order.ticket(), order.peer(), latest);
          case BULK ->
              client.credit.mayBegin(order.ticket(), List.of(client.account, order.peer()), latest);
        };
    if (mayBegin) {
      flow.underWay++;
      opensUnderWay += isOpen ? 1 : 0;
      flow.removeFirst();
      Request request = order.request();
      Command command = new Waited(params, order.arrivedAt(), height).applyTo(request.command());
      owner.begin(client.account, request.ticket(), request.id(), command);
    }
    return mayBegin;
  }

  private boolean mustOpensWait() {
    return opensUnderWay >= MOST_OPENS_WHEN_SWAMPED
        && swampedAt != null
        && nanos - swampedAt < SWAMPED_NANOS;
  }

  private boolean isDisplaced(Request request) {
    return request.urgency() == Urgency.MARK && owner.displacesMarks();
  }

  /**
   * The oldest go, as far as a protective one. The first keeps the flow's place in the line for
   * credit, so it goes last.
   */
  private void shorten(Flow flow) {
    while (flow.refuses(0, nanos)) {
      if (flow.length() > 1 && flow.removeSecond() instanceof Flow.Order second) {
        owner.refuse(flow.client.account, second.ticket(), REFUSED);
      } else if (flow.first().protects()) {
        return;
      } else {
        refuseFirst(flow, REFUSED);
      }
    }
  }

  private void refuseFirst(Flow flow, Reply reply) {
    long ticket = flow.removeFirst().ticket();
    byTicket.remove(ticket);
    flow.client.credit.ended(ticket);
    owner.refuse(flow.client.account, ticket, reply);
  }
}
