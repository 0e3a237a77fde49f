package org.keelrow.protocol.doc;

import java.util.function.Function;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Keyring;
import org.keelrow.protocol.crypto.Signature;

/** A document of two parties with both signatures. */
public record Cosigned<D extends Cosigned.Document>(D body, Signature first, Signature second)
    implements Writable {

  /** Something that two parties sign. */
  public interface Document extends Writable {
    Hash digest(Hash network);
  }

  /** A version of a channel or contract. Version 0 is implicit and needs no signature. */
  public interface Version extends Document {
    long number();

    /** The highest version that the proposer held complete. */
    long base();

    /** Whether the given side, by signing this, has revoked the given version. */
    default boolean revokes(Side signer, long shown) {
      return shown < (Side.proposerOf(number()) == signer ? base() : number());
    }
  }

  public static <D extends Document> Cosigned<D> read(In in, Function<In, D> body) {
    return new Cosigned<>(body.apply(in), Signature.read(in), Signature.read(in));
  }

  public static <D extends Document> Cosigned<D> of(
      D body, Side side, Signature own, Signature others) {
    return side == Side.FIRST
        ? new Cosigned<>(body, own, others)
        : new Cosigned<>(body, others, own);
  }

  public Signature by(Side side) {
    return side == Side.FIRST ? first : second;
  }

  public boolean isValid(Hash network, Keyring keys, int firstAccount, int secondAccount) {
    Hash digest = body.digest(network);
    return first.isBy(keys.keyOf(firstAccount), digest)
        && second.isBy(keys.keyOf(secondAccount), digest);
  }

  @Override
  public void write(Out out) {
    out.put(body).put(first).put(second);
  }
}
