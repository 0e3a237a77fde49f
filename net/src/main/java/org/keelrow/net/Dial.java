package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.proxy.ProxyConnectException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try to reach an endpoint, over every route that may lead there. Routes start a moment apart
 * and then race, as in RFC 8305, so neither a look-up that hangs nor an address that is silent
 * holds up the rest. The first on which the peer proves its identity wins. Runs on its link's
 * thread.
 */
final class Dial {
  private static final long HEAD_START_MILLIS = 250;

  /** A target that is unresolved is left for the proxy to look up. */
  record Route(InetSocketAddress target, @Nullable InetSocketAddress proxy) {}

  private final Transport transport;
  private final EventLoop loop;
  private final Link link;
  private final FrameHandler handler;
  private final Consumer<String> onEnd;
  private final Candidates target;
  private final @Nullable Candidates proxy;
  private final List<Candidates> hosts;
  private final Set<Route> tried = new HashSet<>();
  private final Map<Route, Channel> open = new HashMap<>();
  private final List<String> failures = new ArrayList<>();
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();
  private @Nullable Route winner;
  private boolean waitsForNames = true;
  private boolean inHeadStart;

  /**
   * @param onEnd told why, once no route is left or the winner's connection has closed
   */
  Dial(
      Transport transport,
      EventLoop loop,
      Link link,
      FrameHandler handler,
      Consumer<String> onEnd) {
    this.transport = transport;
    this.loop = loop;
    this.link = link;
    this.handler = handler;
    this.onEnd = onEnd;
    Endpoint to = link.endpoint();
    Address via = transport.proxy;
    target = new Candidates(transport.resolver, to.address(), Candidates.keyOf(to), link.kind);
    proxy = via == null ? null : new Candidates(transport.resolver, via, "proxy@" + via, link.kind);
    hosts = proxy == null ? List.of(target) : List.of(proxy, target);
  }

  void start() {
    if (!areNamesAnswered()) {
      for (Candidates host : hosts) {
        // Unlike thenRun, anyOf lets go of a look-up that hangs, which would else hold every dial.
        var _ =
            CompletableFuture.anyOf(host.lookUp, over)
                .thenRun(() -> Transport.execute(loop, this::advance));
      }
      after(HEAD_START_MILLIS, () -> waitsForNames = false);
      after(transport.patienceMillis(), this::onNamesOverdue);
    }
    advance();
  }

  void close() {
    over.complete(true);
    List.copyOf(open.values()).forEach(Channel::close);
  }

  private void advance() {
    if (over.isDone() || winner != null || inHeadStart || (waitsForNames && !areNamesAnswered())) {
      return;
    }
    for (Route route : routes()) {
      if (tried.add(route)) {
        attempt(route);
        return;
      }
    }
    // A route that failed is tried again by the next dial, which must not wait for a look-up.
    if (open.isEmpty() && (areNamesAnswered() || !tried.isEmpty())) {
      end(whyNoRouteWorked());
    }
  }

  private void onNamesOverdue() {
    if (tried.isEmpty()) {
      end(whyNoRouteWorked());
    }
  }

  private List<Route> routes() {
    List<InetSocketAddress> targets = new ArrayList<>(target.now());
    if (proxy == null) {
      return targets.stream().map(to -> new Route(to, null)).toList();
    }
    if (target.address.literal() == null) {
      targets.add(InetSocketAddress.createUnresolved(target.address.host(), target.address.port()));
    }
    List<InetSocketAddress> proxies = proxy.now();
    return targets.stream().flatMap(to -> proxies.stream().map(via -> new Route(to, via))).toList();
  }

  private void attempt(Route route) {
    ChannelFuture connecting = transport.dial(loop, route, peer -> admit(route, peer), handler);
    int number = tried.size();
    inHeadStart = true;
    after(HEAD_START_MILLIS, () -> inHeadStart &= tried.size() != number);
    // With no file descriptor to spare, Netty gives a stand-in that never opens and never closes.
    if (connecting.channel().isOpen()) {
      open.put(route, connecting.channel());
      connecting.channel().closeFuture().addListener(_ -> onClosed(route, connecting));
    } else {
      onClosed(route, connecting);
    }
  }

  /** The losers are closed before they greet, so neither end's handler ever sees them. */
  private boolean admit(Route route, Fingerprint peer) {
    if (winner != null || !peer.equals(link.endpoint().fingerprint())) {
      return false;
    }
    winner = route;
    Channel won = open.get(route);
    open.values().stream().filter(other -> !other.equals(won)).toList().forEach(Channel::close);
    Candidates misleading = target.onAnswered(route.target) ? null : target;
    if (proxy != null && route.proxy != null && !proxy.onAnswered(route.proxy)) {
      misleading = proxy;
    }
    transport.reachability.onAnswered(link, route.target, misleading);
    return true;
  }

  private void onClosed(Route route, ChannelFuture connecting) {
    if (route.equals(winner)) {
      end(
          FrameReader.failureOf(connecting.channel()) instanceof ProtocolException wrong
              ? Causes.inWords(wrong)
              : "it answers, but does not let this process in");
      return;
    }
    // A channel may close before its handlers have heard why.
    after(
        0,
        () -> {
          open.remove(route);
          inHeadStart = false;
          failures.add(where(route) + whyItFailed(connecting));
        });
  }

  private String where(Route route) {
    if (proxy != null) {
      return "through the proxy " + proxy.address + ", ";
    }
    return target.address.literal() != null
        ? ""
        : "at " + route.target.getAddress().getHostAddress() + ", ";
  }

  private static String whyItFailed(ChannelFuture connecting) {
    Throwable read = FrameReader.failureOf(connecting.channel());
    Throwable cause = read != null ? read : connecting.cause();
    if (cause instanceof ProxyConnectException) {
      // Netty begins the message with the protocol and both addresses.
      return "it is not reached: " + Causes.inWords(cause).replaceFirst(".*, (status: )?", "");
    }
    return cause == null ? "the connection was closed at once" : Causes.inWords(cause);
  }

  private String whyNoRouteWorked() {
    Set<String> reasons = new LinkedHashSet<>();
    for (Candidates host : hosts) {
      var answer = host.answer();
      if (answer == null || answer.isEmpty()) {
        String whose = host.equals(proxy) ? "for its proxy, " : "";
        reasons.add(whose + Resolver.describe(host.address, answer));
      }
    }
    reasons.addAll(failures);
    return String.join(", and ", reasons);
  }

  private boolean areNamesAnswered() {
    return hosts.stream().allMatch(host -> host.lookUp.isDone());
  }

  private void end(String why) {
    if (over.complete(true)) {
      onEnd.accept(why);
    }
  }

  private void after(long millis, Runnable change) {
    Runnable step =
        () -> {
          try {
            change.run();
          } finally {
            advance();
          }
        };
    var _ = loop.schedule(step, millis, MILLISECONDS);
  }
}
