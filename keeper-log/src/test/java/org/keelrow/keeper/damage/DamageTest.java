package org.keelrow.keeper.damage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class DamageTest {
  @Test
  void aReadThatFailsOnlyAtFirstIsNoDamage() throws IOException {
    AtomicInteger tries = new AtomicInteger();
    Damage.Read<Integer> twiceBad =
        () -> {
          if (tries.incrementAndGet() <= 2) {
            throw new IOException("Input/output error");
          }
          return 7;
        };
    assertThat(Damage.read(Path.of("log"), twiceBad)).isEqualTo(7);
    tries.set(Integer.MIN_VALUE);
    assertThatThrownBy(() -> Damage.read(Path.of("log"), twiceBad))
        .isInstanceOf(Damage.Found.class);
  }

  @Test
  void onlyTheLatestSetAndTheLargestEarlierOneAreKept(@TempDir Path data) throws IOException {
    Damage damage = new Damage(data);
    long now = 0;
    for (int bytes : new int[] {2000, 9000, 1000, 3000, 10}) {
      Files.write(Files.createDirectory(data.resolve("log")).resolve("file"), new byte[bytes]);
      damage.note(new Damage.Found("a flipped bit"));
      Files.setLastModifiedTime(data.resolve("damage.txt"), FileTime.fromMillis(now += 1000));
      damage.setAside(List.of(), "log");
    }
    try (Stream<Path> files = Files.walk(data)) {
      assertThat(files.filter(file -> file.endsWith("file")).map(file -> file.toFile().length()))
          .containsExactlyInAnyOrder(9000L, 10L);
    }
  }

  @Test
  void filesThatCanBeReadAtTheNextStartStayUnlessDamageWasFoundToo(@TempDir Path data)
      throws IOException {
    Damage damage = new Damage(data);
    Path file =
        Files.write(Files.createDirectory(data.resolve("log")).resolve("file"), new byte[9]);
    damage.note(ioError("While pread offset 0 len 99: 000009.sst"));
    damage.setAside(List.of(), "log");
    assertThat(file).exists();
    assertThat(damage.problem()).isNull();

    damage.note(ioError("While pread offset 0 len 99: 000009.sst"));
    damage.note(new Damage.Found("a flipped bit"));
    damage.note(ioError("While pread offset 0 len 99: 000009.sst"));
    damage.setAside(List.of(), "log");
    assertThat(file).doesNotExist();
    assertThat(damage.aside().sets()).hasSize(1).noneMatch(Damage::isReadableAgain);
  }

  @Test
  void aFailedReadIsDamageAndAFailedWriteIsNot(@TempDir Path data) {
    Damage damage = new Damage(data);
    assertThat(damage.note(ioError("While appending to file: 000008.log"))).isFalse();
    assertThat(damage.note(ioError("While fdatasync: 000008.log"))).isFalse();
    assertThat(damage.note(ioError("While pread offset 0 len 99: 000009.sst"))).isTrue();
  }

  @Test
  void damageInFilesThatAreAsideIsNotedOnlyThere(@TempDir Path data) throws IOException {
    Damage damage = new Damage(data);
    Path set = Files.createDirectories(data.resolve("damaged/earlier"));
    new Damage(set).note(ioError("While pread offset 0 len 99: 000009.sst"));
    assertThat(Damage.isReadableAgain(set)).isTrue();

    damage.note(new Damage.Found(set.resolve("log/file") + " has a bad record"));
    assertThat(damage.isNoted()).isFalse();
    assertThat(Damage.isReadableAgain(set)).isFalse();
  }

  private static RocksDBException ioError(String what) {
    String message = what + ": Input/output error";
    return new RocksDBException(
        message, new Status(Status.Code.IOError, Status.SubCode.None, message));
  }
}
