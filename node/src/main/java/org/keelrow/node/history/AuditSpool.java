package org.keelrow.node.history;

import com.google.common.util.concurrent.MoreExecutors;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.AuditPage;
import org.keelrow.net.Warnings;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit entries that the keepers have yet to save, in a file for each batch. A batch is saved
 * with a receipt, so a later run knows which of the files that a crash left are in the trail.
 */
final class AuditSpool {
  private static final Logger LOG = LoggerFactory.getLogger(AuditSpool.class);
  private static final Warnings WARNINGS = new Warnings(LOG);
  private static final int FORMAT = 1;
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}");
  private static final int RANDOM_BITS = 20;

  /** A batch, numbered within the run of the node that made it. */
  record Spooled(long run, long serial, List<AuditEntry> entries) {
    /** A run's batches are saved in order, so one record stands for all up to this one. */
    Write receipt() {
      return new Write(receiptKey(), Records.begin(null).count(serial).toBytes());
    }

    boolean isSavedIn(Store saved) {
      byte[] receipt = saved.get(receiptKey());
      if (receipt == null) {
        return false;
      }
      In in = new In(receipt);
      Records.answer(in);
      return in.count() >= serial;
    }

    private byte[] receiptKey() {
      return Records.key(Records.LOG_ACCOUNT, Records.Kind.NOTE, run);
    }
  }

  private final Path folder;

  /** It is no epoch, since a node that waits for its keepers has none. */
  private final long run;

  private final List<Spooled> leftOver;
  private final BiConsumer<Path, byte[]> disk;
  private final Map<Long, Spooled> unwritten = new ConcurrentHashMap<>();
  private final Executor writer =
      MoreExecutors.newSequentialExecutor(
          task -> Thread.ofPlatform().daemon().name("audit-spool").start(task));
  private volatile CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);
  private long serial;

  AuditSpool(Path folder, BiConsumer<Path, byte[]> disk) {
    this.disk = disk;
    this.folder = folder;
    this.leftOver = readAll(folder);
    long earlierMs = leftOver.isEmpty() ? 0 : leftOver.getLast().run() >> RANDOM_BITS;
    long ms = Math.max(System.currentTimeMillis(), earlierMs + 1);
    this.run = (ms << RANDOM_BITS) | new SecureRandom().nextInt(1 << RANDOM_BITS);
  }

  /** Hands over what earlier runs left, oldest first. */
  List<Spooled> takeLeftOver() {
    List<Spooled> all = List.copyOf(leftOver);
    leftOver.clear();
    return all;
  }

  /** Starts to sync the entries to disk, so that a disk which hangs keeps none from the keepers. */
  Spooled add(List<AuditEntry> entries) {
    var batch = new Spooled(run, ++serial, entries);
    long number = serial;
    unwritten.put(number, batch);
    lastWrite =
        CompletableFuture.runAsync(
            () -> {
              if (unwritten.get(number) instanceof Spooled wanted) {
                write(wanted);
                if (unwritten.remove(number) == null) {
                  delete(wanted);
                }
              }
            },
            writer);
    return batch;
  }

  /** Whether the disk has yet to take or refuse a batch. From any thread. */
  boolean isWriting() {
    return !lastWrite.isDone();
  }

  private void write(Spooled batch) {
    byte[] page = AuditPage.newBuilder().addAllEntries(batch.entries()).build().toByteArray();
    try {
      disk.accept(fileOf(batch), new Out().u8(FORMAT).bytes(page).put(Hash.of(page)).toBytes());
    } catch (RuntimeException e) {
      WARNINGS.warn("The audit trail is only in memory until it is saved: {}", e.toString());
    }
  }

  /** A damaged file loses only its own entries. */
  private static List<Spooled> readAll(Path folder) {
    List<Spooled> found = new ArrayList<>();
    File[] files = folder.toFile().listFiles((_, name) -> NAME.matcher(name).matches());
    for (File file : Stream.ofNullable(files).flatMap(Stream::of).sorted().toList()) {
      try {
        found.add(read(file));
      } catch (IOException | Malformed e) {
        LOG.warn("The audit trail lacks the entries of {}: {}", file, e.toString());
      }
    }
    return found;
  }

  boolean isLeftOver(Spooled batch) {
    return batch.run() != run;
  }

  void remove(Spooled batch) {
    if (isLeftOver(batch) || unwritten.remove(batch.serial()) == null) {
      delete(batch);
    }
  }

  private void delete(Spooled batch) {
    try {
      Files.deleteIfExists(fileOf(batch));
    } catch (IOException e) {
      WARNINGS.warn("Cannot delete a file of audit entries that are saved: {}", e.toString());
    }
  }

  private static Spooled read(File file) throws IOException {
    In in = new In(Files.readAllBytes(file.toPath())).format(FORMAT);
    byte[] page = in.bytes(Integer.MAX_VALUE);
    Malformed.unless(Hash.read(in).equals(Hash.of(page)), "a wrong checksum");
    return new Spooled(
        HexFormat.fromHexDigitsToLong(file.getName(), 0, 16),
        HexFormat.fromHexDigitsToLong(file.getName(), 17, 33),
        AuditPage.parseFrom(page).getEntriesList());
  }

  private Path fileOf(Spooled batch) {
    return folder.resolve(HEX.toHexDigits(batch.run()) + "-" + HEX.toHexDigits(batch.serial()));
  }
}
