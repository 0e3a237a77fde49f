package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.CustodyFile.Kind;
import org.keelrow.protocol.codec.Blob;

class CustodyFileTest {
  private final List<Custodian> three =
      Stream.of("ann", "ben", "cy").map(Custodian::generate).toList();
  private final byte[] secret = Keys.random();
  private Path file;

  @BeforeEach
  void seal(@TempDir Path folder) throws IOException {
    file = folder.resolve("sealed");
    List<Custodian.Card> cards = three.stream().map(Custodian::card).toList();
    CustodyFile.write(file, Kind.BACKUP, new Blob(new byte[] {7}), cards, secret);
  }

  @Test
  void eachPairOpensItAndNobodyByShowingAnothersCard() {
    for (Custodian one : three) {
      for (Custodian other : three) {
        if (!one.equals(other)) {
          assertThat(open(one, other)).isEqualTo(secret);
        }
        assertThatThrownBy(() -> open(one, new Custodian(other.card(), one.key())))
            .isInstanceOf(DeployException.class);
      }
    }
  }

  /** So a rehearsal by two also shows that the third's halves are as they were written. */
  @Test
  void aChangeToAnyByteIsRefused() throws IOException {
    String[] words = Files.readString(file).strip().split(" ", -1);
    for (int at = 0; at < Base64.getDecoder().decode(words[2]).length; at++) {
      byte[] bytes = Base64.getDecoder().decode(words[2]);
      bytes[at] ^= 1;
      Files.writeString(
          file, String.join(" ", words[0], words[1], Base64.getEncoder().encodeToString(bytes)));
      assertThatThrownBy(() -> open(three.get(0), three.get(1)))
          .as("byte %d", at)
          .isInstanceOf(DeployException.class);
    }
  }

  private byte[] open(Custodian one, Custodian other) {
    return CustodyFile.at(file, Kind.BACKUP).open(List.of(one, other));
  }
}
