package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns host names into IP addresses. Steady running needs no name service, so neither may a new
 * connection or a restart: each falls back on the {@link AddressBook}.
 */
final class Resolver {
  /** A process has one, as it has one cache of names, and every port and dial shares it. */
  static final Resolver SYSTEM = new Resolver(host -> List.of(InetAddress.getAllByName(host)));

  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final Duration WAIT_TO_LISTEN = Duration.ofSeconds(1);
  private static final int MOST_THREADS = 128;
  private static final int MOST_WAITING = 4096;

  /** It may block for any time. */
  @FunctionalInterface
  interface NameService {
    List<InetAddress> lookUp(String host) throws UnknownHostException;
  }

  final AddressBook book = new AddressBook();

  private final NameService service;

  // Anyone can publish names that hang, and those must not hold up the names in the config.
  private final Lane configured = new Lane();
  private final Lane published = new Lane();

  Resolver(NameService service) {
    this.service = service;
  }

  /** A host's addresses, or none if it does not resolve. The answer may never come. */
  CompletableFuture<List<InetAddress>> lookUp(Address address, boolean isConfigured) {
    InetAddress literal = address.literal();
    return literal != null
        ? CompletableFuture.completedFuture(List.of(literal))
        : (isConfigured ? configured : published).lookUp(address.host());
  }

  /** See {@link Address#forListening}. */
  InetSocketAddress forListening(Address address) throws UnknownHostException {
    if (address.literal() != null) {
      return new InetSocketAddress(address.literal(), address.port());
    }
    InetAddress last = listenedAt(address);
    var lookUp = lookUp(address, true).copy();
    if (last != null) {
      var _ = lookUp.completeOnTimeout(List.of(), WAIT_TO_LISTEN.toMillis(), MILLISECONDS);
    }
    List<InetAddress> answer = lookUp.join();
    String complaint =
        describe(address, answer) + (answer.isEmpty() ? "" : ", which is not this machine");
    InetAddress own =
        Stream.concat(answer.stream(), Stream.ofNullable(last))
            .filter(Resolver::isThisMachine)
            .findFirst()
            .orElseThrow(() -> new UnknownHostException(complaint));
    if (!answer.contains(own)) {
      LOG.warn("Listening at {} as before, since {}", own.getHostAddress(), complaint);
    }
    book.put(listenKey(address), own, true);
    return new InetSocketAddress(own, address.port());
  }

  /** What a name stood for when this process last listened on it. */
  @Nullable InetAddress listenedAt(Address address) {
    return book.get(listenKey(address));
  }

  /** What the name service says of a host, or null for no answer yet, as a clause. */
  static String describe(Address address, @Nullable List<InetAddress> answer) {
    if (answer == null) {
      return "the look-up of " + address.host() + " gets no answer";
    }
    return answer.isEmpty()
        ? "the name " + address.host() + " does not resolve"
        : "the name " + address.host() + " leads to " + answer.getFirst().getHostAddress();
  }

  static boolean isThisMachine(InetAddress address) {
    try {
      return address.isLoopbackAddress()
          || address.isAnyLocalAddress()
          || NetworkInterface.getByInetAddress(address) != null;
    } catch (SocketException cannotTell) {
      return true;
    }
  }

  private static String listenKey(Address address) {
    return "listen@" + address.host();
  }

  /** A look-up would pin a virtual thread's carrier, so these are platform threads. */
  private final class Lane {
    private final Map<String, CompletableFuture<List<InetAddress>>> pending =
        new ConcurrentHashMap<>();
    private final ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            MOST_THREADS,
            MOST_THREADS,
            1,
            SECONDS,
            new LinkedBlockingQueue<>(MOST_WAITING),
            Thread.ofPlatform().daemon().name("look-up").factory());

    Lane() {
      threads.allowCoreThreadTimeOut(true);
    }

    CompletableFuture<List<InetAddress>> lookUp(String host) {
      var answer = new CompletableFuture<List<InetAddress>>();
      var earlier = pending.putIfAbsent(host, answer);
      if (earlier != null) {
        return earlier;
      }
      try {
        threads.execute(() -> finish(host, answer, ask(host)));
      } catch (RejectedExecutionException full) {
        finish(host, answer, List.of());
      }
      return answer;
    }

    private List<InetAddress> ask(String host) {
      try {
        return service.lookUp(host);
      } catch (UnknownHostException | IllegalArgumentException unknown) {
        return List.of();
      }
    }

    private void finish(
        String host, CompletableFuture<List<InetAddress>> answer, List<InetAddress> addresses) {
      pending.remove(host, answer);
      answer.complete(addresses);
    }
  }
}
