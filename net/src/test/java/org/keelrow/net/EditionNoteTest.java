package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.protocol.chain.Edition;

class EditionNoteTest {
  @TempDir Path data;

  @Test
  void aFolderThatALaterEditionHasWrittenIsRefused() {
    new EditionNote(data).raiseTo(Edition.LATEST + 1);

    assertThatThrownBy(() -> EditionInForce.keepIn(data))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(data.resolve("edition").toString())
        .hasMessageContaining("upgrade it");
  }

  /** A later release must write this form, or this one would open its folders. */
  @Test
  void itsFormIsFrozen() throws IOException {
    assertThat(readAfterWriting("0000006\n".getBytes(StandardCharsets.US_ASCII))).isEqualTo(6);
  }

  @Test
  void noFlippedBitOrLostEndMakesItTheNoteOfAnotherEdition() throws IOException {
    Path file = data.resolve("edition");
    for (int edition = 1; edition <= Edition.LATEST; edition++) {
      EditionNote note = new EditionNote(data);
      note.raiseTo(edition);
      assertThat(note.read()).isEqualTo(edition);
      byte[] whole = Files.readAllBytes(file);
      for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
        byte[] damaged = whole.clone();
        damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        assertThat(readAfterWriting(damaged)).isIn(0, edition);
        assertThat(readAfterWriting(Arrays.copyOf(whole, bit / Byte.SIZE))).isIn(0, edition);
      }
    }
  }

  @Test
  void thePlainNumberOf090IsNotBelievedButThatReleaseCanReadANote() throws IOException {
    assertThat(readAfterWriting(new byte[] {'7', '\n'})).isZero();

    new EditionNote(data).raiseTo(6);

    assertThat(Integer.parseInt(Files.readString(data.resolve("edition")).strip())).isEqualTo(6);
  }

  @Test
  @Timeout(60)
  void aWriteThatFailsIsTriedAgain() throws Exception {
    Path obstacle = Files.createDirectories(data.resolve("edition/obstacle"));
    EditionNote note = new EditionNote(data);
    note.raiseTo(Edition.LATEST);
    assertThat(note.read()).isZero();

    synchronized (note) {
      Files.delete(obstacle);
      Files.delete(data.resolve("edition"));
    }

    while (note.read() != Edition.LATEST) {
      Thread.sleep(20);
    }
  }

  private int readAfterWriting(byte[] content) throws IOException {
    Files.write(data.resolve("edition"), content);
    return new EditionNote(data).read();
  }
}
