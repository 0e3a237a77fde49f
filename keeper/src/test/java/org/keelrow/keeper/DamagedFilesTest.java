package org.keelrow.keeper;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.disk.HeldLogs;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;

/**
 * However often a keeper sets files aside, it deletes no node's last saves, and knows which files
 * have them. Every start checks both. A save here is an empty file.
 */
class DamagedFilesTest {
  private final List<Fingerprint> nodes =
      Stream.generate(() -> Identity.generate().fingerprint()).limit(3).toList();
  private final Map<Fingerprint, String> lastSaves = new HashMap<>();
  private final Path data;
  private long now;

  DamagedFilesTest(@TempDir Path data) {
    this.data = data;
  }

  @BeforeEach
  void saveForAll() throws IOException {
    start();
    nodes.forEach(this::save);
  }

  @Test
  void wholeFilesOutlastALargerEarlierSetAndAnyNumberOfUnusedOnes() throws IOException {
    setAside("stale", 9000);
    nodes.forEach(this::save);
    setAside("whole", 100);
    for (int i = 0; i < 10; i++) {
      setAside("unused", 200);
    }
    assertThat(tables()).containsExactlyInAnyOrder("stale", "whole", "unused");
  }

  @Test
  void soDoTheLatestFilesThatCaughtUpForSomeNode() throws IOException {
    setAside("whole", 100);
    save(nodes.get(0));
    setAside("partial", 100);
    for (int i = 0; i < 10; i++) {
      setAside("unused", 200);
    }
    assertThat(tables()).containsExactlyInAnyOrder("whole", "partial", "unused", "unused");
  }

  @Test
  void aSmallSetStaysForAsLongAsItHasTheLastSavesOfOneNode() throws IOException {
    setAside("whole", 100);
    save(nodes.get(0));
    for (int i = 0; i < 4; i++) {
      setAside("large", 9000);
      save(nodes.get(1));
    }
    assertThat(tables()).contains("whole");
  }

  @Test
  void filesThatArePutBackAreNotDeletedThoughThoseBeforeThemWereFoundDamaged() throws IOException {
    setAside("whole", 100);
    Path set = new Damage(data).aside().sets().getFirst();
    for (String part : List.of("log", "records")) {
      Files.delete(data.resolve(part));
      Files.move(set.resolve(part), data.resolve(part));
    }
    crash("a flipped bit");
    for (int i = 0; i < 4; i++) {
      setAside("unused", 200);
    }
    assertThat(tables()).contains("whole");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void anyOrderOfFaultsAndRepairsWillDo(int seed) throws IOException {
    Random random = new Random(seed);
    for (int step = 0; step < 40; step++) {
      switch (random.nextInt(5)) {
        case 0 -> setAside("any", random.nextInt(9000));
        case 1 -> failReads();
        case 2 -> endOutage();
        default -> save(nodes.get(random.nextInt(nodes.size())));
      }
    }
  }

  private void start() throws IOException {
    new DamagedFiles(data).setAside();
    Files.createDirectories(data.resolve("log"));
    Files.createDirectories(data.resolve("records"));
    Map<Fingerprint, Path> holders = new HashMap<>();
    new DamagedFiles(data)
        .lastHolders()
        .forEach((set, logs) -> logs.forEach(log -> holders.put(log, set)));
    new HeldLogs(data).all().forEach(log -> holders.put(log, data));
    lastSaves.forEach(
        (node, save) ->
            assertThat(requireNonNull(holders.get(node)).resolve("records").resolve(save))
                .exists());
  }

  private void save(Fingerprint node) {
    String save = "save-" + now++;
    PlainFiles.write(data.resolve("records/holds-" + node), new byte[0]);
    PlainFiles.write(data.resolve("records").resolve(save), new byte[0]);
    lastSaves.put(node, save);
  }

  private void setAside(String table, int bytes) throws IOException {
    Files.write(data.resolve("records/" + table + ".sst"), new byte[bytes]);
    crash("a flipped bit");
  }

  private void failReads() throws IOException {
    Files.createSymbolicLink(data.resolve("log/unreadable-" + now++), Path.of("none"));
    crash("a file cannot be read");
  }

  private void endOutage() throws IOException {
    for (Path link : files().stream().filter(Files::isSymbolicLink).toList()) {
      Files.delete(link);
    }
    start();
  }

  private void crash(String why) throws IOException {
    new Damage(data).note(new Damage.Found(why));
    Files.setLastModifiedTime(data.resolve("damage.txt"), FileTime.fromMillis(1000 * ++now));
    start();
  }

  private List<String> tables() throws IOException {
    return names().stream()
        .filter(name -> name.endsWith(".sst"))
        .map(name -> name.replace(".sst", ""))
        .toList();
  }

  private List<String> names() throws IOException {
    return files().stream().map(file -> file.toFile().getName()).toList();
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.walk(data)) {
      return files.toList();
    }
  }
}
