package org.keelrow.keeper.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.quorum.Acceptor;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.Proofs;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

class VaultTest {
  private static final Blob PROOF = new Blob(new byte[] {1, 2, 3});
  static final Fingerprint NODE = Fingerprint.of(new byte[Fingerprint.BYTES]);
  private static final Limits TINY = new Limits(1 << 10, 3, 1 << 20);
  private static final Limits SHORT = new Limits(1 << 10, 8, 1 << 20);
  private static final Object READER = new Object();
  private static final byte[] KEY = Records.key(8, Records.Kind.NOTE, 1);

  @TempDir Path folder;

  @Test
  void recordsThatAreKeptAsideForOneNodeAreNotDisplacedByThoseOfOthers() throws IOException {
    List<Path> kept = new ArrayList<>();
    try (Vault vault = new Vault(folder, TINY)) {
      for (int node = 0; node < 4; node++) {
        kept.add(vault.keepRecordsAside(Identity.generate().fingerprint()));
      }
    }
    assertThat(kept).allMatch(set -> Files.exists(set.resolve("records")));
  }

  @Test
  void aStartLeavesOutTheLogBeforeItsCheckpointAndStillServesItsEntries() throws IOException {
    Limits longer = new Limits(1 << 10, 16, 1 << 20);
    try (Vault vault = new Vault(folder, longer)) {
      appendFiles(vault, 10);
    }
    try (Vault vault = new Vault(folder, longer)) {
      appendFiles(vault, 2);
      assertThat(vault.needsOlderEntries(NODE, List.of(new Position(1, 10)))).isFalse();
      assertThat(vault.needsOlderEntries(NODE, List.of(new Position(1, 2)))).isTrue();

      Message reply = vault.upload(READER, NODE, List.of(new Position(1, 2))).read();

      assertThat(((Message.Entries) reply).entries())
          .extracting(Entry::seq)
          .containsExactly(3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L, 12L);
    }
  }

  @Test
  void recordsCountTowardsTheQuotaBeforeTheyLeaveTheHeap() throws IOException {
    try (Vault vault = new Vault(folder, new Limits(1 << 20, 64, 64 << 20))) {
      for (int seq = 1; seq <= 3; seq++) {
        append(vault, 1, seq, "x".repeat(100_000));
      }
      vault.awaitStored();
      assertThat(vault.bytes(NODE)).isBetween(100_000L, 110_000L);
    }
  }

  @Test
  void aTornWriteLosesOnlyItself() throws IOException {
    try (Vault vault = new Vault(folder, TINY)) {
      append(vault, 1, 0, "first");
      append(vault, 1, 1, "second");
    }
    Path log = folder.resolve("log/0000000001.log");
    try (FileChannel file = FileChannel.open(log, WRITE)) {
      file.write(ByteBuffer.allocate(3), Files.readString(log, ISO_8859_1).indexOf("second") + 3L);
    }

    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.replica(NODE).head()).isEqualTo(new Position(1, 1));
      append(vault, 1, 2, "again");
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.replica(NODE).head()).isEqualTo(new Position(1, 2));
    }
  }

  @Test
  void theNewsThatTheLastEntryIsSavedOutlastsARestart() throws IOException {
    try (Vault vault = new Vault(folder, TINY)) {
      append(vault, 1, 0, "saved");
      send(vault, 1, Position.START, 1, List.of());
      vault.sync();
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.values(KEY)).containsExactly("saved".getBytes(UTF_8));
    }
  }

  @Test
  void aCopyThatMendsDamagedRecordsCostsNoEntry() throws IOException {
    try (Vault vault = new Vault(folder, TINY)) {
      append(vault, 1, 1, "first");
      append(vault, 1, 2, "second");
      append(vault, 1, 2, "tail");
      vault.replica(NODE).setBlank(false);
      vault.sync();
      vault.replica(NODE).setCondition(Replica.Condition.DAMAGED);
      try (IncomingCopy copy = vault.beginCopy()) {
        copy.add(writes("mended"));
        copy.finish();
        assertThat(install(vault, copy, new Position(1, 1))).isFalse();
        assertThat(install(vault, copy, new Position(1, 2))).isTrue();
      }
      assertThat(vault.replica(NODE).condition()).isEqualTo(Replica.Condition.SOUND);
      assertThat(new HeldLogs(folder).all()).as("until the tail is on disk again").isEmpty();
      vault.sync();
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.replica(NODE).head()).isEqualTo(new Position(1, 3));
      assertThat(vault.values(KEY)).containsExactly("mended".getBytes(UTF_8));
      assertThat(vault.replica(NODE).isBlank()).isFalse();
    }
  }

  @Test
  void aReplacedTailNeverReachesTheRecords() throws IOException {
    try (Vault vault = new Vault(folder, TINY)) {
      append(vault, 1, 0, "saved");
      append(vault, 1, 1, "never saved");
      Position adopted = new Position(1, 1);
      List<Entry> start = List.of(new Entry(adopted, 2, new byte[0]));
      send(vault, 2, adopted, 2, start);
      vault.sync();
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.replica(NODE).head()).isEqualTo(new Position(2, 2));
      assertThat(vault.values(KEY)).containsExactly("saved".getBytes(UTF_8));
    }
  }

  @Test
  void aPromiseAndATailOutliveTheirLogFiles() throws IOException {
    try (Vault vault = new Vault(folder, TINY)) {
      append(vault, 1, 0, "tail");
      vault.replica(NODE).promise(new Promise(9, PROOF));
      vault.sync();
    }
    Fingerprint other = Fingerprint.parse("1".repeat(64));
    for (long epoch = 1; Files.exists(folder.resolve("log/0000000001.log")); epoch++) {
      assertThat(epoch).isLessThan(20);
      try (Vault vault = new Vault(folder, TINY)) {
        vault.replica(other).promise(Promise.unproven(epoch));
        vault.sync();
      }
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.replica(NODE).promise()).isEqualTo(new Promise(9, PROOF));
      assertThat(vault.replica(NODE).head()).isEqualTo(new Position(1, 1));
      assertThat(vault.accounts()).containsExactly(8);
    }
  }

  @Test
  void aFullCopyReplacesTheRecordsOnlyOnceItIsInstalled() throws IOException {
    Position copied = new Position(3, 50);
    try (Vault vault = new Vault(folder, TINY)) {
      append(vault, 1, 1, "old");
      append(vault, 1, 1, "tail");
      IncomingCopy unfinished = vault.beginCopy();
      unfinished.add(writes("unfinished"));
      unfinished.finish();
    }
    try (Vault vault = new Vault(folder, TINY);
        IncomingCopy copy = vault.beginCopy()) {
      assertThat(vault.values(KEY)).containsExactly("old".getBytes(UTF_8));
      copy.add(writes("copied"));
      copy.finish();
      assertThat(install(vault, copy, copied)).isTrue();
      vault.sync();
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.replica(NODE).head()).isEqualTo(copied);
      assertThat(vault.values(KEY)).containsExactly("copied".getBytes(UTF_8));
    }
  }

  @Test
  void theLogAfterAFullCopyIsKeptWhileItsReaderIsThere() throws IOException {
    try (Vault vault = new Vault(folder, SHORT)) {
      appendFiles(vault, 2 * SHORT.segments());
      Position copied = copy(vault);
      appendFiles(vault, 2 * SHORT.segments());
      assertThat(fetch(vault, copied)).isInstanceOf(Message.Entries.class);

      vault.forgetReader(READER);
      appendFiles(vault, 2);
      assertThat(fetch(vault, copied)).isInstanceOf(Message.Copy.class);
    }
  }

  @Test
  void aReaderThatStallsCannotFillTheDisk() throws IOException {
    try (Vault vault = new Vault(folder, SHORT)) {
      appendFiles(vault, 1);
      copy(vault);
      appendFiles(vault, 8 * SHORT.segments());
    }
    assertThat(folder.resolve("log").toFile().list()).hasSize(4 * SHORT.segments());
  }

  @Test
  void aNodeCannotFillTheHeapWithMadeUpAccounts() throws IOException {
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(takesAccounts(vault, Accounts.MOST_PER_NODE)).isTrue();
      assertThat(takesAccounts(vault, Accounts.MOST_PER_NODE + 1)).isFalse();
      assertThat(vault.accounts()).hasSize(Accounts.MOST_PER_NODE);
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.accounts()).hasSize(Accounts.MOST_PER_NODE);
    }
  }

  @Test
  void aNodeCannotMakeItsKeeperFollowEveryAccount() throws IOException {
    List<Write> reserved =
        IntStream.of(
                Request.Follow.EVERY_ACCOUNT,
                Request.Follow.ONLY_WINDOWS,
                Request.Follow.STANDING_BY,
                Records.LOG_ACCOUNT,
                7)
            .mapToObj(account -> new Write(Records.key(account, Records.Kind.NOTE, 1), new byte[1]))
            .toList();
    try (Vault vault = new Vault(folder, TINY)) {
      var entry = new Entry(vault.replica(NODE).head(), 1, Writes.encode(reserved));
      send(vault, 1, Position.START, 1, List.of(entry));
      vault.sync();
      assertThat(vault.accounts()).containsExactly(7);
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.accounts()).containsExactly(7);
    }
  }

  @Test
  void aLogThatIsOverItsLimitAtTheStartIsDefendedWholeAndAddsNoAccount() throws IOException {
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(takesAccounts(vault, 30)).isTrue();
    }
    try (Vault vault = new Vault(folder, TINY.withMostAccounts(_ -> 10))) {
      assertThat(vault.accounts()).hasSize(30);
      assertThat(takesAccounts(vault, 30)).isTrue();
      assertThat(takesAccounts(vault, 31)).isFalse();
    }
  }

  private static boolean takesAccounts(Vault vault, int count) {
    List<Write> writes =
        IntStream.range(0, count)
            .mapToObj(id -> new Write(Records.prefix(id * 1000, Records.Kind.PARTY), new byte[0]))
            .toList();
    var entry = new Entry(vault.replica(NODE).head(), 1, Writes.encode(writes));
    send(vault, 1, Position.START, entry.seq(), List.of(entry));
    vault.sync();
    return vault.replica(NODE).holds(entry.position());
  }

  private static Position copy(Vault vault) throws IOException {
    return ((Message.Copy) fetch(vault)).position();
  }

  private static Message fetch(Vault vault, Position... after) throws IOException {
    try (Upload upload = vault.upload(READER, NODE, List.of(after))) {
      return upload.read();
    }
  }

  /** It waits for each checkpoint, so that only a reader can hold on to the log. */
  private static void appendFiles(Vault vault, int files) {
    for (int file = 0; file < files; file++) {
      append(vault, 1, vault.replica(NODE).head().seq() + 1, "x".repeat(600));
      vault.awaitStored();
    }
  }

  /** Every later release must open this folder. It has state in both RocksDB and the log. */
  @Test
  void aFolderOfFormat1Opens() throws IOException {
    InputStream archive = Objects.requireNonNull(getClass().getResourceAsStream("/format-1.zip"));
    try (ZipInputStream zip = new ZipInputStream(archive)) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = folder.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.replica(NODE).head()).isEqualTo(new Position(1, 4));
      assertThat(vault.replica(NODE).committed()).isEqualTo(new Position(1, 2));
      assertThat(vault.values(KEY)).containsExactly("second".getBytes(UTF_8));
    }
  }

  @Test
  void aNodeThatNamesTooManyAccountsLeavesItsEarlierOnesDefended() throws IOException {
    int most = 200_000;
    List<Write> crowd =
        IntStream.range(100, 100 + most)
            .mapToObj(account -> new Write(Records.key(account, Records.Kind.NOTE, 1), new byte[1]))
            .toList();
    byte[] last = crowd.get(most - 2).key();
    try (Vault vault = new Vault(folder, TINY)) {
      append(vault, 1, 1, "first");
      Replica replica = vault.replica(NODE);
      var fitting = new Entry(replica.head(), 1, Writes.encode(crowd.subList(0, most - 1)));
      send(vault, 1, Position.START, 2, List.of(fitting));
      append(vault, 1, 3, "later");
      send(
          vault, 1, Position.START, 4, List.of(new Entry(replica.head(), 1, Writes.encode(crowd))));
      vault.awaitStored();
      assertThat(vault.accounts().size()).isEqualTo(most);
      assertThat(vault.values(KEY)).containsExactly("later".getBytes(UTF_8));
      assertThat(vault.values(last)).hasSize(1);
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.accounts().size()).isEqualTo(most);
      assertThat(vault.values(KEY)).containsExactly("later".getBytes(UTF_8));
      assertThat(vault.values(last)).hasSize(1);
    }
  }

  @Test
  void aLogIsBlankThroughRestartsUntilItHasCaughtUpAndThatIsOnDisk() throws IOException {
    try (Vault vault = new Vault(folder, TINY)) {
      append(vault, 1, 1, "some");
      vault.replica(NODE).setBlank(false);
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.replica(NODE).isBlank()).isTrue();
      vault.replica(NODE).setBlank(false);
      vault.sync();
    }
    try (Vault vault = new Vault(folder, TINY)) {
      assertThat(vault.replica(NODE).isBlank()).isFalse();
      assertThat(vault.replica(Fingerprint.parse("1".repeat(64))).isBlank()).isTrue();
    }
  }

  static void append(Vault vault, long epoch, long saved, String value) {
    List<Entry> entries = List.of(new Entry(vault.replica(NODE).head(), epoch, writes(value)));
    send(vault, epoch, Position.START, saved, entries);
    vault.sync();
  }

  static void send(Vault vault, long epoch, Position adopted, long saved, List<Entry> entries) {
    Replica replica = vault.replica(NODE);
    replica.promise(Promise.unproven(epoch));
    new Acceptor(NODE, 1, replica, new Proofs(NODE, Signatures.ECDSA), new Alone())
        .onAppend(new Message.Append(1, epoch, adopted, adopted.seq() + 1, saved, false, entries));
  }

  private static boolean install(Vault vault, IncomingCopy copy, Position at) {
    Replica replica = vault.replica(NODE);
    replica.promise(Promise.unproven(at.epoch()));
    return replica.install(at, Membership.NONE, List.of(), () -> vault.install(NODE, copy, at));
  }

  private record Alone() implements Acceptor.Host {
    @Override
    public boolean send(Endpoint peer, Message.Probe probe) {
      return false;
    }

    @Override
    public boolean pull(Endpoint peer) {
      return false;
    }
  }

  private static byte[] writes(String value) {
    return Writes.encode(List.of(new Write(KEY, value.getBytes(UTF_8))));
  }
}
