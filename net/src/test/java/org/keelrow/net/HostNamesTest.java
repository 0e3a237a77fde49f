package org.keelrow.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Dials and ports, with a name service that fails in each way. */
class HostNamesTest {
  private static final String NAME = "peer.test";
  private static final String HERE = "127.0.0.1";

  /** No other test uses 127.0.7.x, so a port that is free here is free there too. */
  private static final String ELSEWHERE = "127.0.7.2";

  /** With this tick nothing times out, so a dial that waits for a timeout fails its test. */
  private static final Duration PATIENT = Duration.ofMinutes(1);

  private static final Duration HASTY = Duration.ofMillis(200);

  enum Outage {
    UNKNOWN,
    HANGS,
    REFUSING_ADDRESS,
    SILENT_ADDRESS,
    IMPOSTOR
  }

  private final Map<String, CompletableFuture<List<InetAddress>>> names = new ConcurrentHashMap<>();
  private final CompletableFuture<List<InetAddress>> hanging = new CompletableFuture<>();
  private final List<AutoCloseable> toClose = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Connection> arrivals = new LinkedBlockingQueue<>();
  private final Resolver resolver = newResolver();
  private final Transport server = transport(null, PATIENT, newResolver());
  private final int port =
      server
          .listen(Address.loopback(0), _ -> true, (from, _) -> arrivals.add(from))
          .endpoint()
          .address()
          .port();
  private final Endpoint peer =
      new Endpoint(new Address(NAME, port), server.identity().fingerprint());

  @AfterEach
  void close() throws Exception {
    hanging.complete(List.of());
    for (AutoCloseable each : toClose) {
      each.close();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPeerIsReachedWhereItLastAnsweredAlsoAfterARestart(Outage outage, @TempDir Path data)
      throws Exception {
    Path file = data.resolve("addresses");
    resolver.book.keepIn(file);
    Transport client = transport(null, PATIENT, resolver);
    name(NAME, HERE);
    assertReaches(client);

    begin(outage, NAME, port);
    assertReaches(client);

    while (!Files.exists(file)) {
      Thread.sleep(10);
    }
    Resolver restarted = newResolver();
    restarted.book.keepIn(file);
    assertReaches(transport(null, PATIENT, restarted));
  }

  @ParameterizedTest
  @EnumSource
  void aProxyIsFollowedAsItsNameAppearsAndMovesAndThenFails(Outage outage) throws Exception {
    ServerSocket first = proxy("127.0.7.3", 0);
    int proxyPort = first.getLocalPort();
    Transport client = transport(new Address("proxy.test", proxyPort), PATIENT, resolver);
    name(NAME, HERE);
    name("proxy.test", "127.0.7.3");
    assertReaches(client);

    first.close();
    proxy("127.0.7.4", proxyPort);
    name("proxy.test", "127.0.7.4");
    assertReaches(client);

    begin(outage, "proxy.test", proxyPort);
    name(NAME);
    assertReaches(client);
  }

  @Test
  void eachAddressOfANameIsTried() throws Exception {
    begin(Outage.SILENT_ADDRESS, NAME, port);
    name(NAME, "127.0.7.3", ELSEWHERE, HERE);
    assertReaches(transport(null, PATIENT, resolver));
  }

  @Test
  void aNameThatHasMovedGoesBeforeTheLastAddress() {
    resolver.book.put("key", InetAddress.ofLiteral(HERE), true);
    name(NAME, ELSEWHERE, "127.0.7.3");
    var candidates = new Candidates(resolver, peer.address(), "key", Link.Kind.CONFIGURED);
    candidates.lookUp.join();
    assertThat(candidates.now())
        .map(InetSocketAddress::getHostString)
        .containsExactly(ELSEWHERE, HERE, "127.0.7.3");
  }

  @Test
  void aPeerThatHasOnlyEverDialledInIsReachedWhereItCameFrom() throws Exception {
    Transport client = transport(null, PATIENT, resolver);
    var theirs = new CompletableFuture<Connection>();
    var own = client.listen(Address.loopback(0), _ -> true, (from, _) -> theirs.complete(from));
    server.connectOnDemand(own.endpoint(), (_, _) -> {}).send(new byte[1]);
    client.connectOnDemand(peer, (_, _) -> {}).onDialledBy(theirs.get(30, SECONDS));
    assertReaches(client);
  }

  @Test
  void strangersNamesNeitherHoldUpNorPushOutThoseOfTheConfig() throws Exception {
    InetAddress here = InetAddress.ofLiteral(HERE);
    resolver.book.put("replica", here, true);
    for (int i = 0; i < 2 * AddressBook.MOST_ENTRIES; i++) {
      names.put("stranger-" + i, hanging);
      var _ = resolver.lookUp(new Address("stranger-" + i, 1), false);
      resolver.book.put("stranger-" + i, here, false);
    }
    name(NAME, HERE);
    assertThat(resolver.lookUp(peer.address(), true).get(30, SECONDS)).containsExactly(here);
    assertThat(resolver.book.get("replica")).isEqualTo(here);
    assertThat(resolver.book.get("stranger-0")).isNull();
  }

  @Test
  void namesThatAPeerListsDoNotHoldUpThoseOfTheConfig() throws Exception {
    Transport keeper = transport(null, PATIENT, resolver);
    for (int i = 0; i < 200; i++) {
      names.put("listed-" + i, hanging);
      var listed = new Endpoint(new Address("listed-" + i, port), peer.fingerprint());
      keeper.connectToListed(listed, (_, _) -> {});
    }
    name(NAME, HERE);
    keeper.connect(peer, (_, _) -> {}).send(new byte[1]);
    assertThat(arrivals.poll(20, SECONDS)).isNotNull();
    assertReaches(keeper);
  }

  @Test
  void aDamagedFileOfAddressesIsReplaced(@TempDir Path data) throws Exception {
    Path file = Files.write(data.resolve("addresses"), new byte[] {-1, 0, 7});
    resolver.book.keepIn(file);
    resolver.book.put("key", InetAddress.ofLiteral("::1"), true);
    resolver.book.save();
    AddressBook next = new AddressBook();
    next.keepIn(file);
    assertThat(next.get("key")).isEqualTo(InetAddress.ofLiteral("::1"));
  }

  @Test
  void aProcessListensWhereItDidBeforeWhileItsOwnNameFails() throws Exception {
    Address own = new Address("own.test", 0);
    assertThatThrownBy(() -> server.listen(own, _ -> true, (_, _) -> {}))
        .hasMessage("cannot listen on own.test:0: the name own.test does not resolve");
    name("own.test", "192.0.2.1", ELSEWHERE);
    var bound = new InetSocketAddress(ELSEWHERE, 0);
    assertThat(resolver.forListening(own)).isEqualTo(bound);
    name("own.test");
    assertThat(resolver.forListening(own)).isEqualTo(bound);
    name("own.test", "192.0.2.1");
    assertThat(resolver.forListening(own)).isEqualTo(bound);
    names.put("own.test", hanging);
    assertThat(resolver.forListening(own)).isEqualTo(bound);
  }

  @Test
  void aDialThatKeepsFailingIsReportedWithItsCauseWhileItLasts() throws Exception {
    Transport client = transport(null, HASTY, resolver);
    Problems problems = problemsOf(client, Address.loopback(0));
    client.connect(peer, (_, _) -> {});
    awaitProblem(
        problems, "cannot dial " + peer.address() + " (the name peer.test does not resolve)");
    begin(Outage.REFUSING_ADDRESS, NAME, port);
    awaitProblem(problems, "(at 127.0.7.2, Connection refused)");
    begin(Outage.IMPOSTOR, NAME, port);
    awaitProblem(problems, "(at 127.0.7.2, unexpected identity");
    server.listen(new Address("127.0.7.4", port), _ -> false, (_, _) -> {});
    begin(Outage.HANGS, NAME, port);
    awaitProblem(problems, "(the look-up of peer.test gets no answer)");
    name(NAME, "127.0.7.4");
    hanging.complete(List.of());
    awaitProblem(problems, "does not let this process in");
    name(NAME, HERE);
    await(problems, List::isEmpty);
  }

  @Test
  void aProxyThatCannotBeFoundIsNamed() throws Exception {
    Transport client = transport(new Address("proxy.test", port), HASTY, resolver);
    Problems problems = problemsOf(client, Address.loopback(0));
    name(NAME, HERE);
    Link link = client.connect(peer, (_, _) -> {});
    awaitProblem(problems, "(for its proxy, the name proxy.test does not resolve)");
    name("proxy.test", ELSEWHERE);
    awaitProblem(problems, "(through the proxy proxy.test:" + port + ", Connection refused)");
    link.close();
    await(problems, List::isEmpty);
  }

  @Test
  void aNameThatItDoesWithoutIsReportedUntilItIsMendedAndFailsAProbe() throws Exception {
    resolver.book.put(Candidates.keyOf(peer), InetAddress.ofLiteral(HERE), true);
    Transport client = transport(null, HASTY, resolver);
    Problems problems = problemsOf(client, Address.loopback(0));
    Link probe = client.probe(peer, (_, _) -> {});
    client.connect(peer, new Resting());
    awaitProblem(problems, "last address that worked, since the name peer.test does not resolve");
    assertThat(probe.failure()).isEqualTo("the name peer.test does not resolve");
    name(NAME, HERE);
    await(problems, List::isEmpty);
  }

  @Test
  void aNameThatIsLoopbackHereIsAFaultOnceTheNetworkSpansMachines() {
    Transport client = transport(null, PATIENT, resolver);
    Address own = new Address("own.test", 0);
    Address local = new Address("localhost", 0);
    name("own.test", "127.0.1.1");
    name("localhost", HERE);
    client.listen(own, _ -> true, (_, _) -> {});
    client.listen(local, _ -> true, (_, _) -> {});
    Problems problems = problemsOf(client, own);
    assertThat(problems.now()).map(Problem::kind).containsExactly(Problem.Kind.WARNING);

    Link link = client.connect(peer, (_, _) -> {});
    client.reachability.onAnswered(link, new InetSocketAddress("192.0.2.1", 1), null);
    assertThat(problems.whyNotReady()).contains("own.test is 127.0.1.1");
    assertThat(problemsOf(client, local).now()).isEmpty();
  }

  private static final class Resting implements FrameHandler {
    @Override
    public void onFrame(Connection connection, byte[] frame) {}

    @Override
    public boolean mayRest(Fingerprint peer) {
      return true;
    }
  }

  private Resolver newResolver() {
    return new Resolver(
        host -> names.getOrDefault(host, CompletableFuture.completedFuture(List.of())).join());
  }

  private Transport transport(@Nullable Address proxy, Duration tick, Resolver own) {
    var transport = new Transport(Identity.generate(), proxy, 1, tick, own);
    toClose.add(transport);
    return transport;
  }

  private void name(String host, String... addresses) {
    var answer = Stream.of(addresses).map(InetAddress::ofLiteral).toList();
    names.put(host, CompletableFuture.completedFuture(answer));
  }

  private void begin(Outage outage, String host, int itsPort) throws IOException {
    name(host, ELSEWHERE);
    switch (outage) {
      case UNKNOWN -> name(host);
      case HANGS -> names.put(host, hanging);
      case REFUSING_ADDRESS -> {}
      case SILENT_ADDRESS ->
          toClose.add(new ServerSocket(itsPort, 50, InetAddress.ofLiteral(ELSEWHERE)));
      case IMPOSTOR ->
          transport(null, PATIENT, resolver)
              .listen(new Address(ELSEWHERE, itsPort), _ -> true, (_, _) -> {});
    }
  }

  /** With one dial of a new link, as a follower of the ledger makes. */
  private void assertReaches(Transport client) throws InterruptedException {
    try (Link link = client.connectOnDemand(peer, (_, _) -> {})) {
      link.send(new byte[1]);
      assertThat(arrivals.poll(20, SECONDS)).as("the frame, after %s", link.failure()).isNotNull();
    }
  }

  private Problems problemsOf(Transport transport, Address listen) {
    var network = new NetworkProblems(resolver);
    network.add(transport.reachability);
    Problems problems = new Problems();
    network.reportTo(problems, listen);
    return problems;
  }

  private static void awaitProblem(Problems problems, String words) throws InterruptedException {
    await(problems, all -> all.stream().anyMatch(one -> one.detail().contains(words)));
  }

  private static void await(Problems problems, Predicate<List<Problem>> holds)
      throws InterruptedException {
    for (int tries = 0; !holds.test(problems.now()); tries++) {
      assertThat(tries).as("%s", problems.now()).isLessThan(2000);
      Thread.sleep(10);
    }
  }

  private ServerSocket proxy(String host, int itsPort) throws IOException {
    var socket = new ServerSocket(itsPort, 50, InetAddress.ofLiteral(host));
    toClose.add(socket);
    aside(
        () -> {
          while (true) {
            Socket near = socket.accept();
            toClose.add(near);
            aside(() -> relay(near));
          }
        });
    return socket;
  }

  private void relay(Socket near) throws IOException {
    var in = new DataInputStream(near.getInputStream());
    in.skipNBytes(3);
    near.getOutputStream().write(new byte[] {5, 0});
    if (in.readNBytes(4)[3] != 1) {
      near.close(); // It can look up no name either.
      return;
    }
    try (var far = new Socket(InetAddress.getByAddress(in.readNBytes(4)), in.readUnsignedShort())) {
      near.getOutputStream().write(new byte[] {5, 0, 0, 1, 0, 0, 0, 0, 0, 0});
      aside(() -> far.getInputStream().transferTo(near.getOutputStream()));
      in.transferTo(far.getOutputStream());
    }
  }

  private interface SocketWork {
    void run() throws IOException;
  }

  private static void aside(SocketWork work) {
    Thread.startVirtualThread(
        () -> {
          try {
            work.run();
          } catch (IOException closed) {
            // The test has ended.
          }
        });
  }
}
