package org.keelrow.keeper.disk;

import static com.sun.nio.file.ExtendedOpenOption.DIRECT;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.damage.Scrubber;

class ScrubTest {
  private static final int PAGE = 4096;

  /** Only root can change a disk below its cache. But a read through the cache would fill it. */
  @Test
  void aPassReadsTheLogAndTheTablesPastThePageCache(@TempDir Path data) throws Exception {
    try (Vault vault = new Vault(data, new Limits(1 << 20, 3, 1 << 20))) {
      for (int entry = 1; entry <= 3; entry++) {
        VaultTest.append(vault, 1, entry, "x".repeat(400_000));
      }
      vault.awaitStored();
      List<Path> files = List.of(data.resolve("log/0000000001.log"), aTable(data));
      for (Path file : files) {
        evictFirstPage(file);
        assumeFalse(isFirstPageCached(file), "this file system keeps its files in memory");
      }
      CountDownLatch passed = new CountDownLatch(1);
      try (var _ =
          new Scrubber(
              new Damage(data),
              scrubber -> {
                vault.check(scrubber);
                passed.countDown();
              })) {
        assertThat(passed.await(60, SECONDS)).isTrue();
      }
      assertThat(files).noneMatch(ScrubTest::isFirstPageCached);
    }
  }

  private static Path aTable(Path data) throws IOException {
    try (Stream<Path> files = Files.list(data.resolve("records"))) {
      return files.filter(file -> file.toString().endsWith(".sst")).findFirst().orElseThrow();
    }
  }

  /** A direct write drops the cached page. */
  private static void evictFirstPage(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel out = FileChannel.open(file, WRITE, DIRECT)) {
      ByteBuffer page = arena.allocate(PAGE, PAGE).asByteBuffer();
      out.write(page.put(Files.readAllBytes(file), 0, PAGE).flip(), 0);
    }
  }

  private static boolean isFirstPageCached(Path file) {
    try (Arena arena = Arena.ofConfined();
        FileChannel in = FileChannel.open(file)) {
      return in.map(FileChannel.MapMode.READ_ONLY, 0, PAGE, arena).isLoaded();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
