package org.keelrow.keeper.admission;

import java.util.Base64;
import java.util.List;
import org.keelrow.keeper.admission.Application.Proof;
import org.keelrow.keeper.seal.Purpose;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;

/**
 * The word of a log's keys on the name in a {@code keeper serve} line. Each signs the identity and
 * all of the keys, so that whoever has seen a line can add no key to it.
 */
public record NameProof(List<Proof> proofs) {
  public static final NameProof NONE = new NameProof(List.of());

  public static NameProof sign(Served node, List<Identity> logKeys) {
    return new NameProof(logKeys.stream().map(key -> Proof.by(key, messageOf(node))).toList());
  }

  /** Reads a {@link #text}, or throws {@link IllegalArgumentException}. */
  public static NameProof parse(String text) {
    try {
      return new NameProof(
          In.decode(Base64.getUrlDecoder().decode(text), in -> in.list(2, Proof::parse)));
    } catch (IllegalArgumentException | Malformed e) {
      throw new IllegalArgumentException("the proof is damaged or cut short", e);
    }
  }

  public String text() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(new Out().list(proofs).toBytes());
  }

  /** Whether each of these keys has signed this node's name. */
  public boolean isBy(List<Fingerprint> keys, Served node) {
    byte[] message = messageOf(node);
    return keys.stream()
        .allMatch(key -> proofs.stream().anyMatch(proof -> key.equals(proof.signerOf(message))));
  }

  private static byte[] messageOf(Served node) {
    Out out = new Out().raw(node.fingerprint().bytes());
    node.logKeys().forEach(key -> out.raw(key.bytes()));
    return Purpose.NAME.of(out.toBytes());
  }
}
