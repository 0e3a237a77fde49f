package org.keelrow.protocol.message;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Cosigned;

/**
 * A version of a channel or contract, the changes that lead to it, and its proposer's signature.
 */
public record Proposal<V extends Cosigned.Version, C extends Writable>(
    V version, List<C> changes, Signature signature) implements Writable {
  public static final int MAX_CHANGES = 1024;

  public static <V extends Cosigned.Version, C extends Writable> Proposal<V, C> read(
      In in, Function<In, V> version, Function<In, C> change) {
    return new Proposal<>(version.apply(in), in.list(MAX_CHANGES, change), Signature.read(in));
  }

  @Override
  public void write(Out out) {
    write(out, Writable::write);
  }

  public void write(Out out, BiConsumer<V, Out> layout) {
    layout.accept(version, out);
    out.list(changes).put(signature);
  }
}
