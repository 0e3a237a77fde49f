package org.keelrow.keeper;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Transport;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** Nodes that ask keeper 0 to hold too much, beside an honest one. */
@Timeout(120)
class BoundsTest {
  private static final long EPOCH = Position.FIRST_SEALED_EPOCH;
  private static final int QUOTA_MB = 4;
  private static final Write MEGABYTE =
      new Write(Records.key(1, Records.Kind.NOTE, 1), new byte[1 << 20]);

  @TempDir Path folder;
  private Keepers keepers;
  private final List<Transport> greedy = new ArrayList<>();

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    for (int node = 0; node < 3; node++) {
      greedy.add(new Transport(Identity.generate(), null, 1));
    }
    List<Served> served =
        Stream.concat(Stream.of(keepers.node), greedy.stream().map(Transport::identity))
            .map(node -> new Served(node.fingerprint(), null, keepers.endpoints(), QUOTA_MB))
            .toList();
    keepers.serve(served);
    for (Transport node : greedy) {
      Promise promise = new LogKey(node.identity()).notary().promise(EPOCH);
      keepers
          .get(0)
          .loop()
          .call(
              () -> {
                replica(node).promise(promise);
                return true;
              });
    }
  }

  @AfterEach
  void stop() throws IOException {
    greedy.forEach(Transport::close);
    keepers.close();
  }

  @Test
  void unsavedEntriesAreBoundedInAllAndLeaveRoomForAnHonestNode() throws Exception {
    long held = 0;
    for (Transport node : greedy) {
      appendUntilRefused(node);
      held += keepers.get(0).loop().call(() -> replica(node).unsavedBytes());
    }
    assertThat(held).isBetween(48L << 20, 72L << 20);

    try (TestNode honest = keepers.startNode(new MapCache())) {
      keepers.awaitAllCurrent();
      keepers.stop(1);
      honest.save(100);
    }
  }

  @Test
  void twoRefillsRunAtOnceAndOneForEachNode() throws Exception {
    try (Download first = beginRefill(greedy.get(0), 1)) {
      assertThatThrownBy(() -> beginRefill(greedy.get(0), 1)).isInstanceOf(IOException.class);
      try (Download _ = beginRefill(greedy.get(1), 1)) {
        assertThatThrownBy(() -> beginRefill(greedy.get(2), 1)).isInstanceOf(IOException.class);
      }
      first.push(part(1, true));
    }
    assertThat(keepers.get(0).loop().call(() -> replica(greedy.get(0)).head().seq())).isOne();
  }

  @Test
  void aRefillMustFitTheQuotaAndItsOwnSignedSize() throws Exception {
    assertThatThrownBy(() -> beginRefill(greedy.get(0), 3 * QUOTA_MB))
        .isInstanceOf(IOException.class);
    try (Download endless = beginRefill(greedy.get(1), 1)) {
      assertThatThrownBy(
              () -> {
                for (int part = 1; part < 5; part++) {
                  endless.push(part(part, false));
                }
              })
          .isInstanceOf(IOException.class);
    }
  }

  /** Each keeps the database's files of its time on the disk. */
  @Test
  void aReaderCanLeaveOnlyTwoCopiesOfALogUnfinished() throws Exception {
    try (TestNode node = keepers.startNode(new MapCache())) {
      node.append(List.of(MEGABYTE));
      node.awaitSaved();
      keepers.awaitCommitted(node.cache.end());
    }
    try (Transport peer = new Transport(keepers.identity(1), null, 1)) {
      List<Download> unfinished = new ArrayList<>();
      while (unfinished.size() < 3) {
        unfinished.add(beginCopy(peer));
      }
      Message next = new Message.NextPart();
      assertThatThrownBy(() -> unfinished.getFirst().ask(next)).isInstanceOf(IOException.class);
      assertThat(unfinished.get(1).ask(next)).isInstanceOf(Copy.class);
    }
  }

  @Test
  void andAllTheReadersThatANodeNamesOnlyEight() throws Exception {
    try (TestNode node = keepers.startNode(new MapCache())) {
      node.append(List.of(MEGABYTE));
      node.awaitSaved();
      keepers.awaitCommitted(node.cache.end());
    }
    List<Download> unfinished = new ArrayList<>();
    for (Identity reader :
        List.of(
            keepers.node, keepers.identity(1), keepers.identity(2), keepers.identity(3), named())) {
      greedy.add(new Transport(reader, null, 1));
      unfinished.add(beginCopy(greedy.getLast()));
      unfinished.add(beginCopy(greedy.getLast()));
    }
    Message next = new Message.NextPart();
    assertThatThrownBy(() -> unfinished.get(1).ask(next)).isInstanceOf(IOException.class);
    assertThat(unfinished.get(2).ask(next)).isInstanceOf(Copy.class);
  }

  /** A further keeper of the honest node, as keeper 0 sees it. */
  private Identity named() {
    Identity further = Identity.generate();
    List<Endpoint> all = new ArrayList<>(keepers.endpoints());
    all.add(new Endpoint(Keepers.freeAddress(), further.fingerprint()));
    KeeperServer keeper = keepers.get(0);
    Fingerprint log = keepers.node.fingerprint();
    Promise promise = keeper.loop().call(() -> keeper.vault().replica(log).promise());
    keeper
        .loop()
        .call(
            () ->
                requireNonNull(
                    requireNonNull(keeper.peers().log(log))
                        .acceptor
                        .onFence(new Message.Fence(1, promise, all))));
    keeper.loop().runAndSync(() -> keeper.peers().use(keeper.peers().roster()));
    return further;
  }

  private Download beginCopy(Transport reader) throws Exception {
    Download copy =
        new Download(reader, keepers.endpoints().getFirst(), keepers.node.fingerprint());
    while (((Copy) copy.fetch(List.of())).last()) {
      Thread.sleep(20); // Its checkpoint is from before the save.
    }
    return copy;
  }

  /** It never says that any of them is saved. */
  private void appendUntilRefused(Transport node) throws InterruptedException {
    byte[] writes = Writes.encode(List.of(MEGABYTE));
    try (Download keeper = connect(node)) {
      for (int seq = 0; seq < 40; seq++) {
        Entry entry =
            new Entry(seq == 0 ? Position.START : new Position(EPOCH, seq), EPOCH, writes);
        keeper.ask(new Message.Append(1, EPOCH, Position.START, 1, 0, false, List.of(entry)));
      }
    } catch (IOException refused) {
      // What the keeper holds is checked by the caller.
    }
  }

  private Download beginRefill(Transport node, int megabytes) throws Exception {
    StateDigest digest = new StateDigest();
    for (int i = 0; i < megabytes; i++) {
      digest.add(MEGABYTE);
    }
    Position at = new Position(EPOCH, 1);
    Write seal = new LogKey(node.identity()).notary().copy(at, Membership.NONE, EPOCH, digest);
    Download keeper = connect(node);
    keeper.push(new Copy(at, 0, false, Writes.encode(List.of(seal))));
    return keeper;
  }

  private static Copy part(int number, boolean last) {
    return new Copy(new Position(EPOCH, 1), number, last, Writes.encode(List.of(MEGABYTE)));
  }

  private Download connect(Transport node) {
    return new Download(node, keepers.endpoints().getFirst(), node.identity().fingerprint())
        .openingWith(new LogKey(node.identity())::showTo);
  }

  private Replica replica(Transport node) {
    return keepers.get(0).vault().replica(node.identity().fingerprint());
  }
}
