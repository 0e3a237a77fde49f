package org.keelrow.keeper.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** The folder of a keeper that an earlier release really wrote, while all its nodes are away. */
class OldFolderTest {
  private static final Limits LIMITS = new Limits(1 << 20, 8, 8 << 20);

  @TempDir Path machine;

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0", "0.6.0"})
  void itStillHasEveryAnswerThatItsNodesSaved(String release) throws Exception {
    Path data = unpack(release);
    assertIsWhole(data, nodesAnswers());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0", "0.6.0"})
  void aConversionThatWasCutShortIsRepeated(String release) throws Exception {
    Path data = unpack(release);
    try (Database database = new Database(data.resolve("records"), LIMITS)) {
      database.convertOldLayouts();
    }
    new OldFolder(data, LIMITS).convert();
    Files.delete(data.resolve("records/format-4"));
    HeldLogs held = new HeldLogs(data);
    held.set(held.all().getFirst(), false);

    Map<Blob, Blob> answers = nodesAnswers();
    assertIsWhole(data, answers);
    assertIsWhole(data, answers);
  }

  @Test
  void itIsBlankForANodeThatItHadYetToCatchUpForAfterDamage() throws Exception {
    Path data = unpack("0.6.0");
    Fingerprint marked = Fingerprint.parse(data.resolve("served").toFile().list()[0]);
    PlainFiles.write(data.resolve("mending/" + marked), new byte[0]);
    for (int start = 0; start < 2; start++) {
      try (Vault vault = new Vault(data, LIMITS)) {
        assertThat(vault.nodes())
            .filteredOn(node -> vault.replica(node).isBlank())
            .containsExactly(marked);
      }
    }
    assertThat(data.toFile().list()).doesNotContain("mending", "served");
  }

  private static void assertIsWhole(Path data, Map<Blob, Blob> answers) throws Exception {
    try (Vault vault = new Vault(data, LIMITS)) {
      assertThat(vault.nodes()).hasSize(3);
      for (Fingerprint node : vault.nodes()) {
        vault.compareWithSeal(node).run();
        assertThat(vault.replica(node).condition()).isEqualTo(Replica.Condition.SOUND);
        assertThat(vault.replica(node).isBlank()).isFalse();
      }
      vault.tick();
      vault.tick();
      vault.awaitStored();
      assertThat(answers).isNotEmpty();
      answers.forEach(
          (key, answer) ->
              assertThat(vault.values(key.bytes()))
                  .map(value -> answerIn(key.bytes(), value))
                  .contains(answer));
    }
  }

  private Map<Blob, Blob> nodesAnswers() throws RocksDBException {
    Map<Blob, Blob> answers = new HashMap<>();
    for (String node : List.of("east-desks", "hubs", "west-desks")) {
      try (RocksDB db = RocksDB.openReadOnly(machine.resolve(node + "/data/records").toString());
          RocksIterator each = db.newIterator()) {
        for (each.seekToFirst(); each.isValid(); each.next()) {
          if (each.key().length > Integer.BYTES + 1 && Records.mayHoldAnswer(each.key())) {
            answers.put(new Blob(each.key()), answerIn(each.key(), each.value()));
          }
        }
      }
    }
    return answers;
  }

  private static Blob answerIn(byte[] key, byte[] value) {
    return new Blob(Arrays.copyOf(value, Records.answerLength(key, value)));
  }

  private Path unpack(String release) throws Exception {
    Path archive =
        Path.of(requireNonNull(getClass().getResource("/machine-" + release + ".zip")).toURI());
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> files = Files.walk(zip.getPath("/"))) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, machine.resolve(file.toString().substring(1)));
      }
    }
    return machine.resolve("keeper-0/data");
  }
}
