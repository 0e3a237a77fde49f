package org.keelrow.node.api.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.AuditEntry;

class AuditLogTest {
  private static final AuditEntry FIRST =
      AuditEntry.newBuilder().setToken("operator").setParty("miller").build();
  private static final AuditEntry LAST = FIRST.toBuilder().setParty("charterer").build();

  @TempDir Path folder;

  @BeforeEach
  void writeTwoEntries() throws IOException {
    AuditLog log = new AuditLog(folder);
    log.add(FIRST);
    log.add(LAST);
    log.sync();
  }

  @Test
  void noPartOfATornEntryIsShownAsAnEntry() throws IOException {
    byte[] whole = Files.readAllBytes(file());
    for (int lost = 1; lost <= LAST.getSerializedSize(); lost++) {
      Files.write(file(), Arrays.copyOf(whole, whole.length - lost));
      assertThat(entries()).as("with %d bytes lost", lost).containsExactly(FIRST);
    }
  }

  @Test
  void zerosThatAPowerCutLeftAreNoEntries() throws IOException {
    Files.write(file(), new byte[100], StandardOpenOption.APPEND);
    assertThat(entries()).containsExactly(FIRST, LAST);
  }

  @Test
  void whatIsAddedBeyondEightUnwrittenMegabytesIsCountedAsLost() throws IOException {
    AuditLog log = new AuditLog(folder);
    AuditEntry large = FIRST.toBuilder().setDetail("x".repeat(1 << 20)).build();
    for (int i = 0; i < 11; i++) {
      assertThat(log.isBehind()).isEqualTo(i >= 2);
      log.add(large);
    }
    log.sync();
    assertThat(log.isBehind()).isFalse();
    assertThat(log.takeDropped()).isEqualTo(3);
    assertThat(entries().size()).isEqualTo(2 + 8);
  }

  @Test
  void whatAFailedWriteLeftOnTheDiskIsNotShownTwice(@TempDir Path aside) throws IOException {
    Files.delete(file());
    AuditLog log = new AuditLog(folder);
    log.add(FIRST);
    log.sync();
    Path file = file();
    Path kept = Files.move(file, aside.resolve("kept"));
    Files.createSymbolicLink(file, aside);
    log.add(LAST);
    log.add(FIRST);
    assertThatIOException().isThrownBy(log::sync);
    Files.move(kept, file, StandardCopyOption.REPLACE_EXISTING);
    try (var out = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
      LAST.writeDelimitedTo(out);
    }
    log.sync();
    assertThat(entries()).containsExactly(FIRST, LAST, FIRST);
  }

  @Test
  void aFileThatOutlastedItsDayIsReadForTheNext() {
    List<AuditEntry> found = new ArrayList<>();
    long later = System.currentTimeMillis() + Duration.ofDays(2).toMillis();
    new AuditLog(folder).scan("", later, each -> found.add(each.entry()));
    assertThat(found).containsExactly(FIRST, LAST);
  }

  @Test
  void aFileThatWasEmptiedHidesNoLaterOne() throws IOException {
    Files.write(file(), new byte[0]);
    AuditLog log = new AuditLog(folder);
    log.add(LAST);
    log.sync();
    assertThat(entries()).containsExactly(LAST);
  }

  private List<AuditEntry> entries() {
    List<AuditEntry> found = new ArrayList<>();
    new AuditLog(folder).scan("", 0, each -> found.add(each.entry()));
    return found;
  }

  private Path file() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.findAny().orElseThrow();
    }
  }
}
