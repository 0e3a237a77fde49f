package org.keelrow.keeper.admission;

import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.keeper.admission.Application.Proof;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.seal.Purpose;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;

/**
 * A node's word on a {@code keeper serve} line. Its identity and each key of its log sign all of
 * the line and the time, so that whoever has seen a line can neither alter it nor use it for long.
 *
 * @param signedAt in seconds since 1970
 */
public record NameProof(long signedAt, List<Proof> proofs) {
  public static final NameProof NONE = new NameProof(0, List.of());

  private static final Duration LIFE = Duration.ofDays(1);

  /**
   * @param keys the node's identity, and its log's keys
   */
  public static NameProof sign(Served node, List<Identity> keys, Instant now) {
    byte[] message = messageOf(node, now.getEpochSecond());
    return new NameProof(
        now.getEpochSecond(), keys.stream().map(key -> Proof.by(key, message)).toList());
  }

  /** Reads a {@link #text}, or throws {@link IllegalArgumentException}. */
  public static NameProof parse(String text) {
    try {
      return In.decode(
          Base64.getUrlDecoder().decode(text),
          in -> new NameProof(in.count(), in.list(3, Proof::parse)));
    } catch (IllegalArgumentException | Malformed e) {
      throw new IllegalArgumentException("the proof is damaged or cut short", e);
    }
  }

  public String text() {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(new Out().count(signedAt).list(proofs).toBytes());
  }

  public boolean isBy(Served node) {
    byte[] message = messageOf(node, signedAt);
    return Stream.concat(Stream.of(node.fingerprint()), node.logKeys().stream())
        .allMatch(key -> proofs.stream().anyMatch(proof -> key.equals(proof.signerOf(message))));
  }

  /** The signer's clock may be ahead. */
  public boolean isFreshAt(Instant now) {
    return Math.abs(now.getEpochSecond() - signedAt) <= LIFE.toSeconds();
  }

  private static byte[] messageOf(Served node, long signedAt) {
    Out out = Membership.putList(new Out().count(signedAt), node.keepers());
    out.raw(node.fingerprint().bytes());
    node.logKeys().forEach(key -> out.raw(key.bytes()));
    return Purpose.NAME.of(out.toBytes());
  }
}
