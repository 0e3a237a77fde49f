package org.keelrow.node.api;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.Problems;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Scrape;
import org.keelrow.node.AuditTrail;
import org.keelrow.node.Host;
import org.keelrow.node.Revocable;
import org.keelrow.node.Vitals;
import org.keelrow.node.api.access.Tokens;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.HubFigures;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Stall;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/** A host of alice and bob with no records but events, whose replies and state a test decides. */
public final class ScriptedHost implements Host {
  public static final int ALICE = 0;
  public static final int BOB = 1;

  /** A command that got through the API. */
  public record Submitted(
      int account, String requestId, Command command, Consumer<Reply> callback) {}

  public final BlockingQueue<Submitted> submitted = new LinkedBlockingQueue<>();
  public volatile Set<Integer> hosted = Set.of(ALICE, BOB);
  public volatile Set<Integer> silent = Set.of();
  public volatile Map<Integer, Stall> stalls = Map.of();
  public volatile boolean viewsClosed;
  public volatile boolean overQuota;
  public volatile State state = State.SERVING;
  public volatile boolean latest = true;
  public volatile ProcessConfig.@Nullable OtherCopy otherCopy;
  volatile Duration lag = Duration.ZERO;
  public volatile long height = 1;
  public volatile List<Event> events = List.of();
  public volatile HeapTrail trail = new HeapTrail();
  public volatile Archive archive = Archive.NONE;

  /** The keys of its other records, in order. Their values are empty. */
  public volatile List<byte[]> keys = List.of();

  /** Records that are found by key, with their values. */
  public final Map<Blob, byte[]> values = new ConcurrentHashMap<>();

  /** Alice's notes, as a scan finds them. */
  public final SortedMap<byte[], byte[]> notes =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  /** Returns null to leave a command unanswered. */
  public volatile Function<Command, @Nullable Reply> script = this::agree;

  private final Map<List<?>, Reply> firstReplies = new ConcurrentHashMap<>();
  private final Map<byte[], byte[]> ownRecords =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final Problems problems = new Problems().watch(() -> health().problem());
  private final ProcessConfig config;
  private final Genesis genesis = new Genesis(Hash.ZERO, Params.DEFAULT, List.of(), List.of());
  private final Network network = genesis.network();
  private final Directory directory = new Directory(Ed25519.SCHEME);

  public ScriptedHost(Path folder) {
    this(folder, Address.loopback(0), null);
  }

  ScriptedHost(Path folder, Address api, ProcessConfig.@Nullable ApiTls tls) {
    List<Endpoint> others =
        Stream.generate(() -> new Endpoint(Address.loopback(1), Identity.generate().fingerprint()))
            .limit(3)
            .toList();
    var settings =
        new ProcessConfig.NodeSettings(api, folder.resolve("tokens"), folder, Map.of(), tls);
    config =
        new ProcessConfig(
            ProcessConfig.Role.NODE,
            "desk",
            Address.loopback(0),
            folder,
            folder,
            folder,
            null,
            2,
            others,
            others,
            List.of(),
            settings,
            null);
    List<Status> listings = new ArrayList<>();
    for (String name : List.of("alice", "bob", "carol")) {
      Blob key = new Blob(Hash.of(name.getBytes(StandardCharsets.UTF_8)).encode());
      listings.add(
          new Status.Listing(listings.size(), key, 0, new Profile(name, "", Hash.ZERO, null)));
    }
    directory.apply(new Block(1, true, List.of(), listings));
  }

  private Reply agree(Command command) {
    return command instanceof Command.Summarise
        ? new Summary(
            1,
            new Status.Balance(ALICE, 70, 0, 0, 0, 0),
            0,
            0,
            0,
            0,
            0,
            100,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            new TreeMap<>(Map.of(0L, 5)),
            0,
            lastEvent(ALICE),
            Policy.DEFAULT,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            null,
            stalls,
            new HubFigures(List.of(), Map.of(new HubFigures.Cause(Refusal.DECLINED, "a test"), 1L)))
        : Reply.Done.with(1);
  }

  @Override
  public Vitals vitals() {
    return new Vitals() {
      @Override
      public Duration unsavedFor() {
        return Duration.ZERO;
      }

      @Override
      public void ping(int account, int other) {}

      @Override
      public Duration silenceOf(int other) {
        return Duration.ZERO;
      }

      @Override
      public void addTo(Scrape scrape) {}
    };
  }

  public String operatorToken() {
    return PrivateFiles.read(config.nodeSettings().tokens().resolveSibling(Tokens.OPERATOR_FILE))
        .strip();
  }

  @Override
  public void submit(int account, String requestId, Command sent, Consumer<Reply> callback) {
    // As at a party whose policy has no guard, it does not matter who asks.
    Command command = sent instanceof Command.Asked asked ? asked.command() : sent;
    if (state != State.SERVING) {
      callback.accept(new Reply.Failed(Refusal.OVERLOADED, "starting"));
      return;
    }
    submitted.add(new Submitted(account, requestId, command, callback));
    Reply reply =
        switch (command) {
          case Command.Refuse refuse ->
              firstReplies.computeIfAbsent(
                  List.of(account, requestId, refuse.asked()), _ -> refuse.why());
          case Command.FirstTry first ->
              firstReplies.computeIfAbsent(
                  List.of(account, requestId), _ -> Reply.Done.with(first.height()));
          default -> script.apply(command);
        };
    if (callback instanceof Revocable offered
        && !(reply instanceof Reply.Failed failed && failed.retryAfterMs() > 0)) {
      offered.onTaken().run();
    }
    if (reply != null) {
      callback.accept(reply);
    }
  }

  @Override
  public ProcessConfig config() {
    return config;
  }

  @Override
  public CompletableFuture<?> save(Write write) {
    Refusal.OVERLOADED.unless(state == State.SERVING, "starting");
    ownRecords.put(write.key(), Objects.requireNonNull(write.value()));
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public ProcessConfig.@Nullable OtherCopy otherCopy() {
    return otherCopy;
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public Directory directory() {
    return directory;
  }

  @Override
  public LedgerClient ledger() {
    throw Refusal.OVERLOADED.because("there is no ledger");
  }

  @Override
  public Set<Integer> accounts() {
    return hosted;
  }

  @Override
  public Store store() {
    return new Store() {
      @Override
      public Archive archive() {
        return archive;
      }

      @Override
      public byte @Nullable [] get(byte[] key) {
        return keys.stream().anyMatch(one -> Arrays.equals(one, key))
            ? new byte[0]
            : values.get(new Blob(key));
      }

      @Override
      public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
        byte[] key = Records.key(ALICE, Records.Kind.EVENTS, lastEvent(ALICE));
        if (Arrays.equals(prefix, Records.prefix(ALICE, Records.Kind.EVENTS))) {
          var _ = visitor.test(key, Records.begin(null).list(events).toBytes());
        } else if (prefix.length > Integer.BYTES
            && Records.account(prefix) == Records.LOG_ACCOUNT) {
          var _ =
              ownRecords.entrySet().stream()
                  .filter(one -> Arrays.mismatch(one.getKey(), prefix) == prefix.length)
                  .allMatch(one -> visitor.test(one.getKey(), one.getValue()));
        } else if (Arrays.equals(prefix, Records.prefix(ALICE, Records.Kind.NOTE))) {
          var _ =
              notes.tailMap(from).entrySet().stream()
                  .allMatch(one -> visitor.test(one.getKey(), one.getValue()));
        } else if (prefix.length == 0) {
          var _ =
              keys.stream()
                  .filter(one -> Arrays.compareUnsigned(one, from) >= 0)
                  .allMatch(one -> visitor.test(one, new byte[0]));
        }
      }
    };
  }

  @Override
  public Views views(int account) {
    Refusal.NOT_READY.unless(!viewsClosed, "the node is stopping");
    return new Views(account, network, store());
  }

  @Override
  public AuditTrail trail() {
    return trail;
  }

  @Override
  public long lastEvent(int account) {
    return events.isEmpty() ? 0 : events.getLast().number();
  }

  @Override
  public boolean isLatestCopy() {
    return latest;
  }

  @Override
  public boolean isOverQuota() {
    return overQuota;
  }

  @Override
  public Health health() {
    return new Health(state, height, lag, lag.isZero(), new Keepers(4, 4, true));
  }

  @Override
  public CompletableFuture<Boolean> answers(int account, int hub) {
    return CompletableFuture.completedFuture(!silent.contains(hub));
  }

  @Override
  public Problems problems() {
    return problems;
  }

  @Override
  public Counters counters() {
    return new Counters(7, 8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }
}
