package org.keelrow.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.Clients;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.Server;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.CommandStream;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.Result;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Identity;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.Problem;
import org.keelrow.net.ProcessConfig;
import org.keelrow.protocol.command.Reply;

/** Connections that are idle, dead, busy or secured. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("deprecation")
class ConnectionsTest extends ScriptedApiTestBase {
  private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
  private static final String SETTINGS = "\0\0\0\4\0\0\0\0\0";

  private Duration pingGap = ApiLimits.DEFAULT.pingGap();

  @Override
  ApiLimits limits() {
    return new ApiLimits(
        1L << 30, 20, 20, 100, pingGap, Duration.ofMillis(50), ApiLimits.DEFAULT.requestLimit());
  }

  @Test
  void idleConnectionsMakeWayForHealthAndNeverDisplaceAClient() throws Exception {
    Collector stream = new Collector();
    List<Socket> idle = new ArrayList<>();
    try (CommandStream commands = operator.stream(stream)) {
      commands.send(List.of(mark("bob").build()));
      stream.results.take();
      for (int i = 0; i < 100; i++) {
        idle.add(connect(""));
      }
      awaitClosed(idle.getFirst());
      assertThat(http("/health", "", null).statusCode()).isEqualTo(200);
      commands.send(List.of(mark("bob").build()));
      assertThat(stream.results.take().getOutcome()).isEqualTo(Result.Outcome.DONE);
    }
    for (Socket socket : idle) {
      socket.close();
    }
  }

  @Test
  void theHolderWithTheMostLosesItsOldest() {
    Crowd<String, Integer> crowd = new Crowd<>(3);
    assertThat(crowd.add("few", 1)).isEmpty();
    assertThat(crowd.add("many", 2)).isEmpty();
    assertThat(crowd.add("many", 3)).isEmpty();
    assertThat(crowd.add("many", 4)).contains(2);
    assertThat(crowd.add("new", 5)).contains(3);
  }

  @Test
  void aRequestWithNoTokenIsRefusedBeforeItsBodyHasCome() throws Exception {
    String head =
        "POST /keelrow.v1.Keelrow/ImportBlotter HTTP/1.1\r\nHost: node\r\n"
            + "Content-Type: application/json; charset=utf-8\r\nContent-Length: 7900000\r\n\r\n{";
    try (Socket socket = connect(head)) {
      assertThat(socket.getInputStream().readNBytes(12)).asString(US_ASCII).endsWith("401");
    }
  }

  @Test
  void aConnectionThatLeavesTooManyPreflightsUnreadIsClosed() throws Exception {
    byte[] preflights =
        ("OPTIONS /keelrow.v1.Keelrow/GetNode HTTP/1.1\r\nHost: node\r\nOrigin: http://other\r\n"
                + "Access-Control-Request-Method: POST\r\n\r\n")
            .repeat(1000)
            .getBytes(US_ASCII);
    try (Socket unread = connect("")) {
      assertThatIOException()
          .isThrownBy(
              () -> {
                for (int thousands = 0; thousands < 500; thousands++) {
                  unread.getOutputStream().write(preflights);
                }
              });
    }
    assertThat(http("/health", "", null).statusCode()).isEqualTo(200);
  }

  @Test
  void aConnectionThatLeavesTooManyPublicPagesUnreadIsClosed() throws Exception {
    stop();
    pingGap = Duration.ofSeconds(32);
    start();
    String noWindow = "\0\0\6\4\0\0\0\0\0" + "\0\4\0\0\0\0";
    // :method GET, :scheme http, :path /health and :authority node.
    byte[] get = "\202\206\4\7/health\1\4node".getBytes(ISO_8859_1);
    int requests = limits().unpaidCalls() + 1;
    ByteBuffer frames = ByteBuffer.allocate(requests * (9 + get.length));
    for (int stream = 1; frames.hasRemaining(); stream += 2) {
      frames.putInt(get.length << 8 | 1).put((byte) 5).putInt(stream).put(get);
    }
    try (Socket unread = connect(PREFACE + noWindow)) {
      unread.getOutputStream().write(frames.array());
      assertThat(unread.getInputStream().readAllBytes()).isNotEmpty();
    }
    assertThat(http("/health", "", null).statusCode()).isEqualTo(200);
  }

  @Test
  void manyCancelledCallsDoNotCloseTheirConnection() throws Exception {
    host.script = _ -> null;
    Collector stream = new Collector();
    CommandStream commands = operator.stream(stream);
    var calls = KeelrowGrpc.newFutureStub(operator.async().getChannel());
    for (int i = 0; i < 1000; i++) {
      var call = calls.execute(mark("bob").setRequestId("r" + i).build());
      host.submitted.take();
      call.cancel(true);
    }
    host.script = _ -> Reply.Done.with(1);
    commands.send(List.of(mark("bob").build()));
    commands.close();
    assertThat(stream.end.get()).isEqualTo(ErrorCode.NO_ERROR);
    assertThat(stream.results).hasSize(1);
  }

  @Test
  void theNodeClosesAConnectionThatAnswersNoPing() throws Exception {
    stop();
    pingGap = Duration.ofSeconds(1);
    start();
    try (Socket silent = connect(PREFACE + SETTINGS)) {
      silent.setSoTimeout(60_000);
      assertThat(silent.getInputStream().readAllBytes()).isNotEmpty();
    }
  }

  @Test
  void theClientEndsAStreamToANodeThatAnswersNoPing() throws Exception {
    try (ClientFactory usual = KeelrowClient.connections().build()) {
      assertThat(usual.options().pingIntervalMillis()).isEqualTo(15_000);
    }
    Collector stream = new Collector();
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ClientFactory quick = KeelrowClient.connections().pingIntervalMillis(1000).build()) {
      URI address = URI.create("http://127.0.0.1:" + node.getLocalPort());
      new KeelrowClient(address, "token", quick).stream(stream).send(List.of(mark("").build()));
      try (Socket silent = node.accept()) {
        silent.getOutputStream().write(SETTINGS.getBytes(US_ASCII));
        assertThat(stream.end.get()).isEqualTo(ErrorCode.UNREACHABLE);
      }
    }
  }

  @Test
  void aCertificateWarnsOfItsEndAndIsRenewedWithNoRestart() throws Exception {
    SelfSignedCertificate old = certificate(-80, 10);
    SelfSignedCertificate renewed = certificate(-1, 89);
    SelfSignedCertificate expired = certificate(-90, -1);
    var files = new ProcessConfig.ApiTls(folder.resolve("api.crt"), folder.resolve("api.key"));
    copy(old.privateKey().toPath(), files.key());
    copy(old.certificate().toPath(), files.certificate());
    ScriptedHost node = new ScriptedHost(folder, Address.loopback(0), files);
    try (ApiServer secure = ApiServer.start(node, limits())) {
      awaitCauses(node, "api_certificate_expiring");

      copy(renewed.privateKey().toPath(), files.key());
      awaitCauses(node, "api_certificate_expiring", "api_certificate_unreadable");
      assertServes(secure, old.certificate());

      copy(renewed.certificate().toPath(), files.certificate());
      awaitCauses(node);
      assertServes(secure, renewed.certificate());

      copy(expired.privateKey().toPath(), files.key());
      copy(expired.certificate().toPath(), files.certificate());
      awaitCauses(node, "api_certificate_expired");
      assertThat(node.problems().whyNotReady()).contains("certificate that expired");
    } finally {
      List.of(old, renewed, expired).forEach(SelfSignedCertificate::delete);
    }
  }

  @Test
  void theCertificateThatAPlanWritesIsTrustedByName() throws Exception {
    var files = new ProcessConfig.ApiTls(folder.resolve("api.crt"), folder.resolve("api.pem"));
    Identity identity = Identity.generate("localhost");
    identity.write(files.key());
    Files.writeString(files.certificate(), identity.certificatePem());
    try (ApiServer secure = ApiServer.start(new ScriptedHost(folder, Address.loopback(0), files))) {
      assertServes(secure, files.certificate().toFile());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"EC -groupname secp521r1", "Ed25519"})
  void theClientTakesEachKindOfCertificateThatTheNodeDoes(String kind) throws Exception {
    var files = certificateOf(kind);
    try (ApiServer secure = ApiServer.start(new ScriptedHost(folder, Address.loopback(0), files))) {
      assertServes(secure, files.certificate().toFile());
    }
  }

  @Test
  void aCertificateThatCannotBeServedIsRefusedAsItIsRead() throws Exception {
    var files = certificateOf("Ed448");
    assertThatThrownBy(() -> ApiCertificate.check(files)).isInstanceOf(ConfigException.class);
  }

  @Test
  void theClientNeverFallsBackToHttp1() throws Exception {
    List<String> openings = new CopyOnWriteArrayList<>();
    try (ServerSocket forwarder = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(
          () -> {
            while (true) {
              try (Socket unanswered = forwarder.accept()) {
                openings.add(new String(unanswered.getInputStream().readNBytes(3), US_ASCII));
                unanswered.shutdownOutput();
                var _ = unanswered.getInputStream().readAllBytes();
              } catch (IOException closed) {
                return;
              }
            }
          });
      var client =
          new KeelrowClient(URI.create("http://127.0.0.1:" + forwarder.getLocalPort()), "token");
      assertThatThrownBy(() -> client.calls().getNode(NodeQuery.getDefaultInstance()))
          .extracting(Errors::codeOf)
          .isEqualTo(ErrorCode.UNREACHABLE);
    }
    assertThat(openings).contains("PRI").doesNotContain("POS");
  }

  @Test
  void theClientTakesNoProxysEmpty200ForAnAnswer() throws Exception {
    try (Server proxy =
        Server.builder()
            .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .serviceUnder("/", (_, _) -> HttpResponse.of(200))
            .build()) {
      proxy.start().join();
      var client =
          new KeelrowClient(URI.create("http://127.0.0.1:" + proxy.activeLocalPort()), "token");
      assertThatThrownBy(() -> client.calls().getNode(NodeQuery.getDefaultInstance()))
          .extracting(Errors::codeOf)
          .isEqualTo(ErrorCode.UNREACHABLE);
      Collector stream = new Collector();
      client.stream(stream).send(List.of(mark("").build()));
      assertThat(stream.end.get()).isEqualTo(ErrorCode.UNREACHABLE);
    }
  }

  private ProcessConfig.ApiTls certificateOf(String kind) throws Exception {
    String options =
        "-genkeypair -alias api -dname CN=localhost -keystore store -storepass secret -keyalg ";
    List<String> command = new ArrayList<>(List.of((options + kind).split(" ")));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    assertThat(new ProcessBuilder(command).directory(folder.toFile()).start().waitFor()).isZero();
    char[] password = "secret".toCharArray();
    KeyStore store = KeyStore.getInstance(folder.resolve("store").toFile(), password);
    var files = new ProcessConfig.ApiTls(folder.resolve("api.crt"), folder.resolve("api.pem"));
    PrivateFiles.write(files.key(), pem("PRIVATE KEY", store.getKey("api", password).getEncoded()));
    Files.writeString(
        files.certificate(), pem("CERTIFICATE", store.getCertificate("api").getEncoded()));
    return files;
  }

  /**
   * On a slow link a call's first bytes wait behind an upload's. Pings find a link that is dead.
   */
  @Test
  void theClientHasNoLimitOnHowLongACallWaitsToBeWritten() {
    try (var captor = Clients.newContextCaptor()) {
      operator.calls().getNode(NodeQuery.getDefaultInstance());
      assertThat(captor.get().writeTimeoutMillis()).isZero();
    }
  }

  private static String pem(String type, byte[] content) {
    String body = Base64.getMimeEncoder().encodeToString(content);
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(type, body, type);
  }

  private void assertServes(ApiServer secure, File authority) {
    try (ClientFactory trusting =
        KeelrowClient.connections().tlsCustomizer(ssl -> ssl.trustManager(authority)).build()) {
      URI node = URI.create("https://localhost:" + secure.port());
      KeelrowClient client = new KeelrowClient(node, host.operatorToken(), trusting);
      assertThat(client.calls().getNode(NodeQuery.getDefaultInstance()).getName())
          .isEqualTo("desk");
    }
  }

  private static void awaitCauses(ScriptedHost node, String... causes) throws Exception {
    while (!node.problems().now().stream().map(Problem::cause).toList().equals(List.of(causes))) {
      Thread.sleep(20);
    }
  }

  private static SelfSignedCertificate certificate(int fromDay, int toDay) throws Exception {
    Instant now = Instant.now();
    return new SelfSignedCertificate(
        "localhost",
        Date.from(now.plus(Duration.ofDays(fromDay))),
        Date.from(now.plus(Duration.ofDays(toDay))));
  }

  private static void copy(Path from, Path to) throws IOException {
    PrivateFiles.write(to, Files.readString(from));
  }

  private Socket connect(String sent) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(sent.getBytes(US_ASCII));
    return socket;
  }

  private static void awaitClosed(Socket socket) throws IOException {
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }
}
