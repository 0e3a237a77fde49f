package org.keelrow.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * A keeper process copies its nodes' records during a mass exit, while they write. By default all
 * is a quarter of the full market: 100,000 hand-offs and 128 MB of heap. {@code
 * -Dkeeper.quarters=4} makes it the whole.
 */
@Timeout(600)
class SmallHeapTest {
  private static final int QUARTERS = Integer.getInteger("keeper.quarters", 1);
  private static final int HAND_OFFS = QUARTERS * 100_000;

  /** For each node. At 500 bytes each, they are more than the other keepers retain of the log. */
  private static final int RECORDS = QUARTERS * 100_000;

  private static final Limits PEERS = new Limits(4 << 20, QUARTERS * 8, 8 << 20);
  private static final Genesis GENESIS =
      new Genesis(Hash.ZERO, Params.DEFAULT, List.of(), List.of());

  @TempDir Path folder;
  private final Address monitor = Keepers.freeAddress();

  @Test
  void aKeeperCopiesItsNodesDuringAMassExit() throws Exception {
    try (Keepers keepers = new Keepers(folder, PEERS);
        Transport ledger = new Transport(Identity.generate(), null, 1);
        Filler one = new Filler(keepers.node, keepers.endpoints(), 1);
        Filler other = new Filler(keepers.otherNode, keepers.endpoints(), 2)) {
      keepers.awaitAllCurrent();
      keepers.awaitAllCurrent(keepers.otherNode);
      keepers.stop(2);
      one.write(RECORDS);
      other.write(RECORDS);

      var feed = new ExitFeed(GENESIS.network().id(), HAND_OFFS);
      Endpoint replica = ledger.listen(Address.loopback(0), _ -> true, feed).endpoint();
      Process keeper = launch(keepers.writeConfig(2, GENESIS, replica, monitor));
      try {
        BooleanSupplier inStep =
            () -> one.log.keepersInStep() == 4 && other.log.keepersInStep() == 4;
        for (int round = 0; round < 2; round++) {
          await(keeper, "it is in step", inStep);
          one.write(RECORDS / 2);
          other.write(RECORDS / 2);
        }
        await(keeper, "it is in step again", inStep);
        await(keeper, "it watches every hand-off", () -> watches(HAND_OFFS));
        assertThat(output()).contains("Copying all records");
      } finally {
        keeper.destroyForcibly().waitFor();
      }
    }
  }

  /** A frame of tiny entries takes over ten times its length on the heap. */
  @Test
  void aMemberWithManyConnectionsCannotFillTheHeap() throws Exception {
    try (Keepers keepers = new Keepers(folder, PEERS);
        Transport ledger = new Transport(Identity.generate(), null, 1);
        Transport member = new Transport(keepers.otherNode, null, 1);
        Filler honest = new Filler(keepers.node, keepers.endpoints(), 1)) {
      keepers.awaitAllCurrent();
      keepers.stop(2);
      var feed = new ExitFeed(GENESIS.network().id(), 0);
      Endpoint replica = ledger.listen(Address.loopback(0), _ -> true, feed).endpoint();
      Process keeper = launch(keepers.writeConfig(2, GENESIS, replica, monitor));
      try {
        await(keeper, "it is in step", () -> honest.log.keepersInStep() == 4);
        LogKey key = new LogKey(keepers.otherNode);
        var tiny = Collections.nCopies(1 << 16, new Entry(Position.START, 0, new byte[0]));
        byte[] frame =
            new Packet(key.id(), new Append(1, 0, Position.START, 1, 0, false, tiny)).encode();
        Set<Connection> answered = ConcurrentHashMap.newKeySet();
        List<Connection> all = new ArrayList<>();
        while (all.size() < 120) {
          Link link = member.connect(keepers.endpoints().get(2), (from, _) -> answered.add(from));
          await(keeper, "it connects", () -> link.connection() != null);
          all.add(requireNonNull(link.connection()));
        }
        all.forEach(key::showTo);
        // One task, so that all frames are ready before the first is written.
        member.execute(() -> all.forEach(each -> each.send(frame)));
        await(
            keeper,
            "it has dealt with all",
            () -> all.stream().allMatch(each -> answered.contains(each) || !each.isOpen()));
        assertThat(answered).as(this::output).isNotEmpty();
        honest.write(4000);
        await(keeper, "it is still in step", () -> honest.log.keepersInStep() == 4);
      } finally {
        keeper.destroyForcibly().waitFor();
      }
    }
  }

  private void await(Process keeper, String what, BooleanSupplier condition)
      throws InterruptedException {
    Keepers.await(what, () -> !keeper.isAlive() || condition.getAsBoolean());
    assertThat(keeper.isAlive()).as(this::output).isTrue();
  }

  private String output() {
    return contentOf(folder.resolve("output").toFile());
  }

  private boolean watches(int disputes) {
    try (InputStream metrics = URI.create("http://" + monitor + "/metrics").toURL().openStream()) {
      return new String(metrics.readAllBytes(), UTF_8)
          .contains("keelrow_keeper_disputes " + (double) disputes);
    } catch (IOException notServed) {
      return false;
    }
  }

  private Process launch(Path config) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx" + QUARTERS * 128 + "m", "-Xmn" + QUARTERS * 16 + "m"));
    command.addAll(List.of("-XX:+UseSerialGC", "-XX:+UseCompactObjectHeaders"));
    command.addAll(List.of("-XX:+ExitOnOutOfMemoryError", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(KeeperMain.class.getName(), config.toString()));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("ROCKSDB_SHAREDLIB_DIR", folder.toString());
    return builder.redirectOutput(folder.resolve("output").toFile()).start();
  }

  /** A node that only adds records, and remembers none. */
  private static final class Filler implements KeeperLog.Listener, AutoCloseable {
    final KeeperLog log;
    private final Transport transport;
    private final int account;
    private long written;
    private volatile long saved;

    Filler(Identity node, List<Endpoint> keepers, int account) throws InterruptedException {
      this.account = account;
      transport = new Transport(node, null, 1);
      log =
          KeeperLog.open(
              transport, new LogKey(node), keepers, MapCache.ofNewLog(node, keepers), this);
    }

    void write(int records) throws InterruptedException {
      for (long end = written + records; written < end; ) {
        List<Write> batch = new ArrayList<>();
        while (batch.size() < 2000 && written < end) {
          byte[] value = new byte[500];
          ThreadLocalRandom.current().nextBytes(value);
          batch.add(new Write(Records.key(account, Records.Kind.NOTE, written++), value));
        }
        long ticket = log.append(batch);
        Keepers.await("the last but one is saved", () -> saved >= ticket - 1);
      }
    }

    @Override
    public void onSaved(long ticket, byte[] watermark) {
      saved = ticket;
    }

    @Override
    public void onFenced() {
      throw new AssertionError("no other copy runs");
    }

    @Override
    public void close() {
      log.close();
      transport.close();
    }
  }
}
