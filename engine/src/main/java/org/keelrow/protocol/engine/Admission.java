package org.keelrow.protocol.engine;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.rules.Refusal;

/**
 * Holds an engine's new work until it can be done: until this node has room, and the other end has
 * granted credit. A command costs nothing while it waits here, and one that is refused here has
 * never reached its party. Parties take turns, and so do the flows of each.
 */
final class Admission {
  private static final long RETRY_MS = 1000;

  private static final Reply REFUSED =
      Reply.Failed.untaken("this node, the other end or a hub has more than it can do", RETRY_MS);

  private static final Reply REVOKED =
      new Reply.Failed(
          Refusal.NOT_READY, "the token ended, or its limits were lowered, while this try waited");

  /** The engine. */
  interface Owner {
    /** Whether this node can take one more command now. */
    boolean hasRoom();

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

  /** The flow of each command that is under way, or that waits for credit. */
  private final Long2ObjectMap<Flow> byTicket = new Long2ObjectOpenHashMap<>();

  private long height;
  private long nanos;

  Admission(Params params, Owner owner) {
    this.params = params;
    this.owner = owner;
  }

  void onTime(long now) {
    nanos = now;
  }

  void add(
      Client client, Flow.Kind kind, int peer, long ticket, String requestId, Command command) {
    Flow flow = flowOf(client, kind, peer, command);
    if (kind != Flow.Kind.BULK && flow.pressure.refuses(flow.waiting.size() + 1, nanos)) {
      owner.refuse(client.account, ticket, REFUSED);
      return;
    }
    flow.waiting.add(new Flow.Order(ticket, requestId, command, peer, nanos, height));
    if (flow.waiting.size() == 1) {
      flow.movedAt = height;
      flow.pressure.onQueued(nanos);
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
      if (beginFirst(flow)) {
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
      flow.pressure.onDone(nanos, flow.waiting.size());
      shorten(flow);
    }
    if (flow.key.kind() == Flow.Kind.OPEN) {
      offer(flow);
    }
  }

  /** Forgets the flows that are idle, and says how the others stand. */
  CommandQueues onBlock(long newHeight) {
    height = newHeight;
    CommandQueues queues = CommandQueues.EMPTY;
    for (Client client : active) {
      client.byEnd.values().removeIf(flow -> flow.waiting.isEmpty());
      client.byNode.values().removeIf(this::isIdle);
      for (Flow flow : client.byNode.values()) {
        flow.onBlock(params.blockMs());
        offer(flow);
        queues = queues.and(standing(flow));
      }
    }
    active.removeIf(client -> client.byNode.isEmpty());
    return queues;
  }

  private CommandQueues standing(Flow flow) {
    return new CommandQueues(
        flow.waiting.size(),
        flow.waiting.isEmpty() ? 0 : nanos - flow.waiting.element().arrivedNanos(),
        flow.key.kind() != Flow.Kind.BULK && flow.pressure.isOverloaded(nanos));
  }

  private boolean isIdle(Flow flow) {
    return flow.waiting.isEmpty() && flow.underWay == 0 && !flow.pressure.isOverloaded(nanos);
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
                key -> new Flow(key, client, new Pressure(params))));
  }

  private void offer(Flow flow) {
    if (!flow.ready && !flow.waiting.isEmpty()) {
      flow.ready = true;
      if (flow.client.ready.isEmpty()) {
        ready.add(flow.client);
      }
      flow.client.ready.add(flow);
    }
  }

  /**
   * Says whether the first has left the queue. If nothing moves for long, the other end is away.
   * Its party knows how to wait for that.
   */
  private boolean beginFirst(Flow flow) {
    Flow.Order order = flow.waiting.element();
    Client client = flow.client;
    if (owner.isRevoked(order.ticket())) {
      flow.waiting.remove();
      byTicket.remove(order.ticket());
      client.credit.ended(order.ticket());
      owner.refuse(client.account, order.ticket(), REVOKED);
      return true;
    }
    long latest = flow.movedAt + params.window() / 3;
    if (height >= latest) {
      flow.stalled = flow.underWay + 1;
    } else if (!flow.hasRoom()) {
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
      flow.waiting.remove();
      Command command = new Waited(params, order.arrivedAt(), height).applyTo(order.command());
      owner.begin(client.account, order.ticket(), order.requestId(), command);
    }
    return mayBegin;
  }

  /** The oldest go, but for the first, which keeps the flow's place in the line for credit. */
  private void shorten(Flow flow) {
    while (flow.key.kind() != Flow.Kind.BULK && flow.pressure.refuses(flow.waiting.size(), nanos)) {
      Flow.Order first = flow.waiting.remove();
      Flow.Order refused = flow.waiting.remove();
      flow.waiting.addFirst(first);
      owner.refuse(flow.client.account, refused.ticket(), REFUSED);
    }
  }
}
