package org.keelrow.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Operator;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.client.Subject;
import org.keelrow.ledger.proof.Exporter;
import org.keelrow.ledger.proof.Verification;
import org.keelrow.ledger.proof.Witness;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.StandardRules;

/** The files of a ledger on loopback, and a client of it. Channel n joins accounts 0 and n + 1. */
final class TestNetwork implements AutoCloseable {
  static final long BALANCE = 1_000_000_000;
  static final long DEPOSIT = 1_000_000;
  static final int MAX_CHANNELS = 200;

  /** Below the ports of local networks, and those that outgoing connections take. */
  private static final int FIRST_PORT = 8000;

  private static final int BLOCKS = 100;
  private static final int PORTS_A_BLOCK = 20;

  final Network network;
  final List<Signer> keys;
  final List<Endpoint> seats = new ArrayList<>();
  final Transport transport = new Transport(Identity.generate(), null, 1);
  final LedgerClient client;
  final Map<Integer, Address> monitors = new ConcurrentHashMap<>();
  private final Path folder;
  private final List<ServerSocket> guards = new ArrayList<>();
  private int nextPort;
  private final Map<Integer, Integer> newcomers = new HashMap<>();

  TestNetwork(Path folder, int replicas, int accounts, Params params) throws IOException {
    this(folder, replicas, genesis(folder, accounts, params));
  }

  TestNetwork(Path folder, int replicas, Genesis genesis) throws IOException {
    this.folder = folder;
    this.keys = IntStream.range(0, genesis.accounts().size()).mapToObj(TestNetwork::key).toList();
    Files.write(folder.resolve("genesis"), genesis.encode());
    this.network = genesis.network();
    for (int seat = 0; seat < replicas; seat++) {
      seats.add(newMachine(folder, seat));
    }
    this.client = new LedgerClient(transport, List.copyOf(seats), network);
  }

  static Signer key(int account) {
    return Ed25519.SCHEME.signer(new Hash(1, 2, 3, account).encode());
  }

  private static Genesis genesis(Path folder, int accounts, Params params) {
    return new Genesis(
        Hash.of(folder.toString().getBytes(UTF_8)),
        params,
        IntStream.range(0, accounts).mapToObj(id -> account(id, key(id))).toList(),
        IntStream.range(1, Math.min(accounts, MAX_CHANNELS + 1))
            .mapToObj(id -> new Genesis.Channel(0, id, new Amounts(DEPOSIT, DEPOSIT)))
            .toList());
  }

  static Params params(int blockMs, int window) {
    return new Params(blockMs, 300, window, 4 * window, Params.AS_MANY_AS_FIT, 1, 500);
  }

  static Genesis.Account account(int id, Signer key) {
    return new Genesis.Account(
        key.publicKey(), new Profile("party-" + id, "", Hash.ZERO, null), BALANCE);
  }

  private Endpoint newMachine(Path folder, int seat) throws IOException {
    Identity identity = Identity.generate();
    identity.write(folder.resolve("identity-" + seat));
    Disks.wipe(folder.resolve("data-" + seat));
    return new Endpoint(Address.loopback(freePort()), identity.fingerprint());
  }

  /** A replica leaves its port for a while, so no other test may pick from the same block. */
  private synchronized int freePort() {
    while (true) {
      boolean guard = nextPort % PORTS_A_BLOCK == 0;
      if (guard) {
        nextPort = FIRST_PORT + ThreadLocalRandom.current().nextInt(BLOCKS) * PORTS_A_BLOCK;
      }
      try {
        var socket = new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress());
        if (!guard) {
          socket.close();
          return socket.getLocalPort();
        }
        guards.add(socket);
      } catch (IOException taken) {
        nextPort = guard ? 0 : nextPort;
      }
    }
  }

  /** Nothing listens there. */
  Address unusedAddress() {
    return Address.loopback(freePort());
  }

  /** Gives a seat to a machine with another key, another port and an empty disk. */
  void replace(int seat) throws IOException {
    seats.set(seat, newMachine(folder, seat));
  }

  /** Makes a machine that has yet to be admitted. The founders' configs never name it. */
  Endpoint addNewcomer() throws IOException {
    Endpoint card = newMachine(folder, seats.size());
    newcomers.put(seats.size(), Seats.Seat.forNewcomer(card, 0).number());
    seats.add(card);
    return card;
  }

  Path data(int seat) {
    return folder.resolve("data-" + seat);
  }

  ProcessConfig config(int seat) {
    return new ProcessConfig(
            ProcessConfig.Role.LEDGER,
            "ledger-" + seat,
            seats.get(seat).address(),
            folder.resolve("identity-" + seat),
            folder.resolve("genesis"),
            data(seat),
            null,
            Math.min(8, Runtime.getRuntime().availableProcessors()),
            seats,
            List.of(),
            List.of(),
            null,
            monitors.computeIfAbsent(seat, _ -> Address.loopback(freePort())))
        .withLedger(seats.subList(0, seats.size() - newcomers.size()), newcomers.get(seat));
  }

  /** A client that knows of one replica only. */
  LedgerClient clientOf(int seat) {
    return new LedgerClient(transport, List.of(seats.get(seat)), network);
  }

  Tx tx(int sender, Item... items) {
    return Tx.sign(network.id(), sender, keys.get(sender), 1_000_000, List.of(items));
  }

  /** Waits until every replica has caught up, and returns the leader. */
  int settle() throws Exception {
    var leader = new CompletableFuture<Integer>();
    for (int seat = 0; seat < seats.size(); seat++) {
      settle(seat);
    }
    Await.until(
        "a leader",
        () ->
            IntStream.range(0, seats.size())
                .filter(seat -> role(seat) == ReplicaState.Role.LEADER)
                .anyMatch(leader::complete));
    return leader.get();
  }

  void settle(int seat) throws Exception {
    Await.until("replica " + seat + " catches up", () -> role(seat) != ReplicaState.Role.STARTING);
  }

  private ReplicaState.Role role(int seat) {
    try (LedgerClient one = clientOf(seat)) {
      return one.describe(0).join().map(ReplicaState::role).orElse(ReplicaState.Role.STARTING);
    }
  }

  /** Exports those blocks, and verifies them. */
  Verification.Report prove(
      @Nullable Long from, @Nullable Long to, ByteArrayOutputStream file, Witness... witnesses)
      throws Exception {
    new Exporter(client, seats, GenesisFile.read(folder.resolve("genesis"))).write(from, to, file);
    var trust =
        new Verification.Trust(network.id(), seats.stream().map(Endpoint::fingerprint).toList());
    return Verification.of(
        new ByteArrayInputStream(file.toByteArray()),
        trust,
        StandardRules.BOOK,
        List.of(witnesses));
  }

  Verification.Report prove(@Nullable Long from, @Nullable Long to) throws Exception {
    return prove(from, to, new ByteArrayOutputStream());
  }

  static Status.Balance balance(LedgerClient at, int account) {
    return (Status.Balance) at.lookUp(new Subject.Account(account)).join().orElseThrow().status();
  }

  @Override
  public void close() {
    client.close();
    transport.close();
    guards.forEach(guard -> IOUtils.cleanup(null, guard));
  }

  /** Lifts the hold on a ledger that an earlier release stored, by putting new rules in force. */
  void goOnWithoutKeepers() throws Exception {
    settle(0);
    try (var operator = operatorOf(0)) {
      operator.upgrade(List.of());
    }
  }

  /** Has the identities of these replicas. */
  Operator operatorOf(int... replicas) {
    return new Operator(
        IntStream.of(replicas)
            .mapToObj(
                seat -> new Operator.Key(seats.get(seat), Identity.read(config(seat).identity())))
            .toList(),
        network);
  }
}
