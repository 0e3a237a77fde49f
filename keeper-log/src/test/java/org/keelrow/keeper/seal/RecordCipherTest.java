package org.keelrow.keeper.seal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Identity;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

class RecordCipherTest {
  private static final Signature ANY = new Signature(new byte[64]);
  private static final Answer ANSWER =
      new Answer.OnChannel(
          new Cosigned<>(new ChannelVersion(7, 3, 0, 0, Amounts.NONE, Hash.ZERO), ANY, ANY));
  private static final Write CHANNEL =
      new Write(
          Records.key(1, Records.Kind.CHANNEL, 7), Records.begin(ANSWER).text("secret").toBytes());

  private final Identity node = Identity.generate();
  private final RecordCipher cipher = new RecordCipher(node);

  @Test
  void aKeeperReadsTheAnswerAndNothingElse() {
    Write sealed = cipher.seal(CHANNEL);
    byte[] value = requireNonNull(sealed.value());

    assertThat(sealed.key()).isEqualTo(CHANNEL.key());
    assertThat(requireNonNull(Records.answer(new In(value))).encode()).isEqualTo(ANSWER.encode());
    assertThat(new String(value, ISO_8859_1)).doesNotContain("secret");
  }

  @Test
  void noBitCanChangeUnnoticed() {
    Write sealed = cipher.seal(CHANNEL);
    for (int bit = 0; bit < 8 * requireNonNull(sealed.value()).length; bit++) {
      byte[] changed = requireNonNull(sealed.value()).clone();
      changed[bit / 8] ^= (byte) (1 << bit % 8);
      assertThatThrownBy(() -> cipher.open(new Write(sealed.key(), changed)))
          .isInstanceOf(Malformed.class);
    }
  }

  @Test
  void theIdentityFileAloneOpensEveryRecordAndSealsItAlike(@TempDir Path folder) {
    node.write(folder.resolve("identity.pem"));
    RecordCipher later = new RecordCipher(Identity.read(folder.resolve("identity.pem")));
    for (int length = 5; length <= Records.MAX_KEY; length++) {
      Write plain =
          new Write(Records.key(1, Records.Kind.NOTE, new byte[length - 5]), new byte[length % 7]);
      Write sealed = cipher.seal(plain);

      assertThat(bytes(later.open(sealed))).isEqualTo(bytes(plain));
      assertThat(bytes(later.seal(plain)))
          .isEqualTo(bytes(cipher.seal(plain)))
          .isEqualTo(bytes(sealed));
      assertThat(bytes(sealed).length - bytes(plain).length)
          .isLessThanOrEqualTo(RecordCipher.OVERHEAD);
    }
  }

  @Test
  void anotherIdentityOpensNothing() {
    assertThatThrownBy(() -> new RecordCipher(Identity.generate()).open(cipher.seal(CHANNEL)))
        .isInstanceOf(Malformed.class);
  }

  @Test
  void aMadeUpHiddenKeyIsRefusedAndLeavesTheCipherWhole() {
    Write plain = new Write(Records.key(1, Records.Kind.NOTE, 7), null);
    Write sealed = cipher.seal(plain);
    for (int length = 5; length <= Writes.MAX_KEY; length++) {
      Write forged = new Write(Arrays.copyOf(sealed.key(), length), null);
      if (length != sealed.key().length) {
        assertThatThrownBy(() -> cipher.open(forged)).isInstanceOf(Malformed.class);
      }
      assertThat(cipher.open(sealed).key()).isEqualTo(plain.key());
    }
  }

  @Test
  void aDeletionOutsideAllAccountsIsRefused() {
    Write ofALink = new Write(new byte[] {(byte) 0x80, 'l', 0, 0, 0, 0, 0, 0, 0, 1}, null);

    assertThatThrownBy(() -> cipher.open(ofALink)).isInstanceOf(Malformed.class);
  }

  private static byte[] bytes(Write write) {
    return Writes.encode(List.of(write));
  }
}
