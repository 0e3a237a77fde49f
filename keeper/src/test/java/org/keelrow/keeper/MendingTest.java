package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;

/** Which sets of files a keeper keeps, when it sets files aside again and again. */
class MendingTest {
  private final List<Fingerprint> nodes =
      List.of(Identity.generate().fingerprint(), Identity.generate().fingerprint());
  private final Path data;
  private long now;

  MendingTest(@TempDir Path data) {
    this.data = data;
  }

  @Test
  void wholeFilesOutlastALargerEarlierSetAndAnyNumberOfUnusedOnes() throws IOException {
    setAside("stale", 9000);
    catchUpFor(nodes);
    setAside("whole", 100);
    for (int i = 0; i < 10; i++) {
      setAside("unused", 200);
    }
    assertThat(kept()).containsExactlyInAnyOrder("stale", "whole", "unused");
  }

  @Test
  void soDoTheLatestFilesThatCaughtUpForSomeNode() throws IOException {
    setAside("whole", 100);
    catchUpFor(nodes.subList(0, 1));
    setAside("partial", 100);
    for (int i = 0; i < 10; i++) {
      setAside("unused", 200);
    }
    assertThat(kept()).containsExactlyInAnyOrder("whole", "partial", "unused", "unused");
  }

  @Test
  void filesThatServeANewNodeAreNotDisplacedByThoseThatCanBeReadAgain() throws IOException {
    PlainFiles.write(data.resolve("log/old"), new byte[0]);
    PlainFiles.write(data.resolve("records/old.sst"), new byte[0]);
    Path unreadable = Files.createSymbolicLink(data.resolve("log/unreadable"), Path.of("none"));
    new Damage(data).note(new Damage.Found("a file cannot be read"));
    new Mending(data).prepare(nodes.subList(0, 1));
    PlainFiles.write(data.resolve("records/new.sst"), new byte[0]);
    new Mending(data).prepare(nodes);

    Files.delete(firstSet().resolve(data.relativize(unreadable)));
    new Mending(data).prepare(nodes);

    assertThat(data.resolve("records/new.sst")).exists();
  }

  @Test
  void filesThatArePutBackStayThoughThoseBeforeThemWereFoundDamaged() throws IOException {
    PlainFiles.write(data.resolve("log/old"), new byte[0]);
    setAside("whole", 100);
    new Damage(data).note(new Damage.Found("a flipped bit"));
    PlainFiles.deleteTree(data.resolve("log"));
    for (String part : List.of("log", "records")) {
      Files.move(firstSet().resolve(part), data.resolve(part));
    }

    new Mending(data).prepare(nodes);

    assertThat(data.resolve("records/whole.sst")).exists();
    assertThat(data.resolve("mending").toFile().list()).containsExactly("in-use");
  }

  @Test
  void aNodeThatWasOffTheListWhenItsRecordsWereSetAsideMustCatchUpToo() throws IOException {
    PlainFiles.write(data.resolve("records/both.sst"), new byte[0]);
    new Mending(data).prepare(nodes);
    new Damage(data).note(new Damage.Found("a flipped bit"));
    new Mending(data).prepare(nodes.subList(0, 1));
    Files.createDirectory(data.resolve("records"));
    catchUpFor(nodes.subList(0, 1));
    assertThat(data.resolve("mending/" + nodes.getFirst())).doesNotExist();

    new Mending(data).prepare(nodes);

    assertThat(data.resolve("mending/" + nodes.getLast())).exists();
  }

  private Path firstSet() throws IOException {
    return new Damage(data).aside().sets().getLast();
  }

  private void setAside(String name, int bytes) throws IOException {
    PlainFiles.write(data.resolve("records").resolve(name + ".sst"), new byte[bytes]);
    new Damage(data).note(new Damage.Found("a flipped bit"));
    Files.setLastModifiedTime(data.resolve("damage.txt"), FileTime.fromMillis(now += 1000));
    new Mending(data).prepare(nodes);
  }

  private void catchUpFor(List<Fingerprint> some) {
    some.forEach(new Mending(data)::onMended);
  }

  private List<String> kept() throws IOException {
    try (Stream<Path> files = Files.walk(data.resolve("damaged"))) {
      return files
          .map(file -> file.toFile().getName())
          .filter(name -> name.endsWith(".sst"))
          .map(name -> name.replace(".sst", ""))
          .toList();
    }
  }
}
