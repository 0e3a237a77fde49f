package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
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
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;

/**
 * Whichever files a keeper is given, it counts for just those nodes whose last saves they hold, and
 * it deletes no node's last saves. Every start checks both. A save here is an empty file.
 */
class PutBackTest {
  private static final List<String> PARTS = List.of("log", "records");

  private final List<Fingerprint> nodes =
      Stream.generate(() -> Identity.generate().fingerprint()).limit(3).toList();
  private final Map<Fingerprint, String> lastSaves = new HashMap<>();
  private final Path folder;
  private final Path data;
  private List<Fingerprint> listed = nodes;
  private long now;

  PutBackTest(@TempDir Path folder) {
    this.folder = folder;
    this.data = folder.resolve("data");
  }

  @BeforeEach
  void saveForAll() throws IOException {
    start();
    nodes.forEach(this::save);
  }

  @Test
  void filesThatWereMovedOutCanBeMovedInAgain() throws IOException {
    Path whole = setAside();
    save(nodes.get(0));
    Path movedOut = putBack(whole);
    putBack(movedOut);
  }

  @Test
  void aSetThatHadCaughtUpForOneNodeDoesNotCountForAnother() throws IOException {
    setAside();
    save(nodes.get(0));
    Path partial = setAside();
    save(nodes.get(1));
    putBack(partial);
  }

  @Test
  void filesThatArePutBackAfterAllHaveCaughtUpCountForNone() throws IOException {
    Path whole = setAside();
    nodes.forEach(this::save);
    putBack(whole);
  }

  @Test
  void norDoTheyCountForANodeThatWasOffTheListWhenTheyCame() throws IOException {
    Path whole = setAside();
    save(nodes.get(0));
    listed = nodes.subList(1, 3);
    putBack(whole);
    listed = nodes;
    start();
  }

  @Test
  void aSmallSetStaysForAsLongAsItHasTheLastSavesOfOneNode() throws IOException {
    Path whole = setAside();
    save(nodes.get(0));
    for (int i = 0; i < 4; i++) {
      setAside();
      save(nodes.get(1));
      Files.write(data.resolve("records/large.sst"), new byte[9000]);
    }
    putBack(whole);
  }

  @Test
  void theFilesOfALongOutageComeBackByThemselves() throws IOException {
    for (int i = 0; i < 4; i++) {
      failReads();
    }
    endOutage();
    assertThat(nodes).allMatch(this::counts);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void anyOrderOfFaultsAndRepairsWillDo(int seed) throws IOException {
    Random random = new Random(seed);
    List<Path> movedOut = new ArrayList<>();
    setAside();
    for (int step = 0; step < 40; step++) {
      switch (random.nextInt(8)) {
        case 0 -> setAside();
        case 1 -> failReads();
        case 2 -> endOutage();
        case 3 -> {
          listed = nodes.subList(random.nextInt(2), 3);
          start();
        }
        case 4, 5 -> save(listed.get(random.nextInt(listed.size())));
        default -> {
          List<Path> sets =
              Stream.concat(new Damage(data).aside().sets().stream(), movedOut.stream())
                  .filter(set -> Files.exists(set.resolve("log")))
                  .toList();
          if (!sets.isEmpty()) {
            movedOut.add(putBack(sets.get(random.nextInt(sets.size()))));
          }
        }
      }
    }
  }

  private void start() throws IOException {
    new Mending(data).prepare(listed);
    for (String part : PARTS) {
      Files.createDirectories(data.resolve(part));
    }
    List<String> all = files().stream().map(file -> file.toFile().getName()).toList();
    lastSaves.forEach(
        (node, save) -> {
          assertThat(all).as("the files that are kept").contains(save);
          if (listed.contains(node)) {
            assertThat(counts(node))
                .as("whether it counts for node %d", nodes.indexOf(node))
                .isEqualTo(Files.exists(data.resolve("records").resolve(save)));
          }
        });
  }

  private boolean counts(Fingerprint node) {
    return Files.notExists(data.resolve("mending/" + node));
  }

  private void save(Fingerprint node) {
    if (!counts(node)) {
      new Mending(data).onMended(node);
    }
    String save = "save-" + now++;
    PlainFiles.write(data.resolve("records").resolve(save), new byte[0]);
    lastSaves.put(node, save);
  }

  private Path setAside() throws IOException {
    crash("a flipped bit");
    return new Damage(data).aside().sets().getFirst();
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

  /** Returns where the files that were in use have gone. */
  private Path putBack(Path set) throws IOException {
    Path out = Files.createTempDirectory(folder, "out");
    for (String part : PARTS) {
      Files.move(data.resolve(part), out.resolve(part));
      Files.move(set.resolve(part), data.resolve(part));
    }
    start();
    return out;
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.toList();
    }
  }
}
