package org.keelrow.cli.client;

import com.google.protobuf.MessageOrBuilder;
import io.grpc.StatusRuntimeException;
import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.AddressFile;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.NodeCopies;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.KeelrowGrpc.KeelrowBlockingStub;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.cli.network.SiteOption;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Times;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.LocalApi;
import org.keelrow.deploy.Standbys;
import org.keelrow.net.PrivateFiles;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which party a command is for, how its node is reached, and how the answer is shown. */
public final class Session {
  private static final int NAMES_LISTED = 12;

  @Option(
      names = "--as",
      paramLabel = "PARTY",
      order = 80,
      defaultValue = "${env:KEELROW_PARTY:-}",
      description = "The party to act as. Default: $KEELROW_PARTY, or else the only one")
  private String party;

  @Option(names = "--json", order = 81, description = "Print the API's answer as JSON")
  private boolean json;

  @Option(
      names = "--node",
      paramLabel = "URL",
      order = 91,
      defaultValue = "${env:KEELROW_NODE:-}",
      description =
          "A node's API, in place of --dir; with a standby, URL,URL. Default: $KEELROW_NODE")
  private String url;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      order = 92,
      description = "A private file with the token. Default: $KEELROW_TOKEN, or the one in --dir")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      order = 93,
      description = "The PEM certificate to trust for an https node")
  private @Nullable Path authority;

  @Mixin private SiteOption site;
  @Mixin private Screen screen;

  private @Nullable NodeCopies<HttpChannel> copies;
  private @Nullable NodeStatus status;
  private List<Home> homes = List.of();
  private boolean anyNode;

  /** For a question that every node answers alike. */
  Session ofAnyNode() {
    anyNode = true;
    return this;
  }

  /** In place of the node that hosts the party. */
  void useNode(String process) {
    homes = withStandby(site.node(process));
  }

  String party() {
    return party;
  }

  boolean json() {
    return json;
  }

  Screen screen() {
    return screen;
  }

  /** Prints an answer, as JSON or in words. */
  void print(MessageOrBuilder answer, Consumer<Screen> inWords) {
    if (json) {
      screen.json(answer);
    } else {
      inWords.accept(screen);
    }
  }

  /** Whether a person is at a terminal. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
  boolean canAsk() {
    Console terminal = System.console();
    return !json && terminal != null && terminal.isTerminal();
  }

  /** Whether that person answers yes. */
  boolean ask(String question) {
    return "yes"
        .equalsIgnoreCase(Objects.requireNonNull(System.console()).readLine("%s", question));
  }

  KeelrowBlockingStub calls() {
    return client().calls();
  }

  /**
   * Makes a call that changes something and has no request id.
   *
   * @param check says how to learn what became of it, if its answer is lost
   */
  <T> T change(Function<KeelrowBlockingStub, T> call, String check) {
    return change(call, _ -> true, check);
  }

  /** For a call whose answer says whether it changed anything. */
  <T> T change(Function<KeelrowBlockingStub, T> call, Predicate<T> changed, String check) {
    KeelrowBlockingStub node = calls();
    screen.effects().sending("It may have happened. " + check);
    try {
      T answer = call.apply(node);
      screen.effects().answered();
      if (changed.test(answer)) {
        screen.effects().allDone();
      }
      return answer;
    } catch (StatusRuntimeException failure) {
      ErrorCode code = Errors.codeOf(failure);
      boolean unknown =
          code == ErrorCode.UNREACHABLE
              || code == ErrorCode.INTERNAL
              || Errors.detailOf(failure).endsWith(Errors.UNDECIDED);
      if (!unknown || failure.getCause() instanceof ConnectException) {
        screen.effects().answered();
      }
      throw failure;
    }
  }

  /** Fails at once if the node cannot be reached, or refuses the token. */
  NodeStatus status() {
    if (status == null) {
      status = calls().getNode(NodeQuery.getDefaultInstance());
    }
    return status;
  }

  Times times() {
    NodeStatus node = status();
    return new Times(
        Instant.ofEpochMilli(node.getHeightTimeMs()),
        node.getHeight(),
        node.getParams().getBlockMs());
  }

  PartyQuery query() {
    return PartyQuery.newBuilder().setParty(party).build();
  }

  ObjectQuery query(String id) {
    return ObjectQuery.newBuilder().setParty(party).setId(id).build();
  }

  PartySummary summary() {
    return calls().getSummary(query());
  }

  KeelrowClient client() {
    return new KeelrowClient(copies());
  }

  /** To the copy that serves. */
  HttpChannel channel() {
    return copies().serving();
  }

  private NodeCopies<HttpChannel> copies() {
    if (copies == null) {
      copies =
          new NodeCopies<>(
              url.isEmpty()
                  ? homes().stream().map(home -> channelTo(addressOf(home), home)).toList()
                  : addresses().stream().map(address -> channelTo(address, null)).toList());
    }
    return copies;
  }

  private HttpChannel channelTo(URI address, @Nullable Home home) {
    return new HttpChannel(
        address, token(home), address.getScheme().equals("https") ? sockets(home) : null);
  }

  /** Of the node's one copy, or of both. */
  List<URI> addresses() {
    return url.isEmpty()
        ? homes().stream().map(Session::addressOf).toList()
        : Stream.of(url.split(",", -1)).map(String::strip).map(Session::parse).toList();
  }

  private static URI addressOf(Home home) {
    return new AddressFile(home.folder()).read(home.configFile()).orElseGet(() -> home.api().uri());
  }

  private static URI parse(String url) {
    if (!url.matches("https?://[\\w.:\\[\\]-]+/?")) {
      throw Failure.usage("--node must look like http://127.0.0.1:7401 or https://HOST:PORT.");
    }
    if (url.startsWith("http:")
        && !url.matches("http://(localhost|127(\\.\\d+){3}|\\[::1])(:.*)?")) {
      throw Failure.usage("A token is sent off this machine only over https.");
    }
    return URI.create(url);
  }

  /** Each copy's folder has an operator's token that works while that copy serves. */
  private String token(@Nullable Home home) {
    String token = findToken(home);
    if (!token.matches("\\p{Graph}+")) {
      throw Failure.usage("The token must be one word, as 'keelrow token create' prints it.");
    }
    return token;
  }

  private String findToken(@Nullable Home home) {
    String given = System.getenv().getOrDefault("KEELROW_TOKEN", "");
    if (tokenFile != null) {
      return PrivateFiles.read(tokenFile).strip();
    } else if (!given.isEmpty()) {
      return given;
    } else if (!url.isEmpty()) {
      throw Failure.usage("With --node, give a token by --token-file or KEELROW_TOKEN.");
    }
    // A copy that has no file takes no operator's token, and must not keep the other from its work.
    List<Home> copies = Stream.concat(Stream.ofNullable(home), homes().stream()).toList();
    return copies.stream()
        .filter(copy -> Files.exists(copy.operatorTokenFile()))
        .findFirst()
        .orElse(copies.getFirst())
        .operatorToken();
  }

  private @Nullable SSLSocketFactory sockets(@Nullable Home home) {
    Optional<TrustManager> trust =
        authority != null
            ? Optional.of(trusting(authority))
            : home != null ? home.api().trust() : Optional.empty();
    return trust.map(LocalApi::socketsTrusting).orElse(null);
  }

  private static TrustManager trusting(Path pem) {
    try (InputStream in = Files.newInputStream(pem)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        store.setCertificateEntry("certificate " + store.size(), each);
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return factory.getTrustManagers()[0];
    } catch (IOException | GeneralSecurityException e) {
      throw Failure.usage(pem + " cannot be read as a PEM certificate.");
    }
  }

  private List<Home> homes() {
    if (homes.isEmpty()) {
      homes = withStandby(findHome());
    }
    return homes;
  }

  /** This machine's copies of a node. */
  private List<Home> withStandby(Home node) {
    return site.existing().homes().stream()
        .filter(other -> Standbys.areCopies(node, other))
        .toList();
  }

  private Home findHome() {
    List<Home> nodes = site.existing().homes().stream().filter(Home::isNode).toList();
    List<Home> hosting =
        nodes.stream().filter(node -> party.isEmpty() || node.parties().contains(party)).toList();
    if (!hosting.isEmpty() && (anyNode || withStandby(hosting.getFirst()).containsAll(hosting))) {
      return hosting.getFirst();
    }
    List<String> names = nodes.stream().flatMap(node -> node.parties().stream()).toList();
    if (names.isEmpty()) {
      throw screen.effects().wrongForNow("This machine runs no node. Name one with --node.");
    }
    throw screen
        .effects()
        .wrongForNow(
            (party.isEmpty() ? "Say who you are with --as." : "No node here hosts " + party + ".")
                + " The parties here are "
                + String.join(", ", names.subList(0, Math.min(names.size(), NAMES_LISTED)))
                + (names.size() > NAMES_LISTED ? " and more." : "."));
  }
}
