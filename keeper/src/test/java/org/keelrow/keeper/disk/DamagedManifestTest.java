package org.keelrow.keeper.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

class DamagedManifestTest {
  private static final Limits TINY = new Limits(1 << 10, 3, 1 << 20);
  private static final Fingerprint NODE = Fingerprint.parse("1".repeat(64));
  private static final byte[] KEY = Records.key(8, Records.Kind.NOTE, 1);

  @TempDir Path folder;

  @Test
  void whereverItEndsASpaceThatPassesForSoundHasItsRecordsAndAccounts() throws IOException {
    Path records = folder.resolve("keeper/records");
    int space = saveAndRestart(records);
    String name = Files.readString(records.resolve("CURRENT")).strip();
    byte[] whole = Files.readAllBytes(records.resolve(name));

    int doubted = 0;
    for (int at = 0; at < whole.length; ) {
      at += 7 + (whole[at + 4] & 0xFF) + 256 * (whole[at + 5] & 0xFF);
      Path copy = copy(records, folder.resolve("cut-" + at));
      Files.write(copy.resolve(name), Arrays.copyOf(whole, at));
      try (Database database = new Database(copy, TINY)) {
        if (database.isSound(space)) {
          assertThat(database.get(space, KEY)).as("cut at %d", at).isNotNull();
          assertThat(database.accounts(space)).as("cut at %d", at).containsExactly(8);
        } else {
          assertThat(at).isLessThan(whole.length);
          doubted++;
        }
      } catch (RuntimeException e) {
        assertThat(new Damage(copy).note(e)).as("%s", e).isTrue();
      }
    }
    assertThat(doubted).isPositive();
  }

  @Test
  void accountsThatAComparisonFindsAreStored() throws IOException {
    try (Database database = new Database(folder, TINY)) {
      database.noteAccounts(3, List.of(8));
    }
    try (Database database = new Database(folder, TINY)) {
      assertThat(database.accounts(3)).containsExactly(8);
    }
  }

  /** The second start stores the record, and the third moves its account into a table. */
  private int saveAndRestart(Path records) throws IOException {
    try (Vault vault = new Vault(folder.resolve("keeper"), TINY)) {
      vault.replica(NODE).promise(Promise.unproven(1));
      byte[] writes = Writes.encode(List.of(new Write(KEY, new byte[1])));
      vault.replica(NODE).replay(new Entry(Position.START, 1, writes), 1);
      vault.sync();
    }
    new Vault(folder.resolve("keeper"), TINY).close();
    try (Database database = new Database(records, TINY)) {
      int space = database.checkpoints(Checkpoint::decode).getFirst().space();
      database.noteCompared(space, false);
      database.noteCompared(space, true);
      return space;
    }
  }

  private static Path copy(Path from, Path to) throws IOException {
    Files.createDirectory(to);
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
    return to;
  }
}
