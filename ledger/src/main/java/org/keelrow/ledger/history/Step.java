package org.keelrow.ledger.history;

import java.util.List;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** One event in the ledger's history. Hashes cover these bytes, so they never change. */
public sealed interface Step extends Writable {
  static Step read(In in) {
    return switch (in.u8()) {
      case 1 -> new Offers(in.list(Integer.MAX_VALUE, each -> Blob.read(each, Integer.MAX_VALUE)));
      case 2 -> new Adoption(Edition.read(in));
      case 3 -> new Seating(in.id(), Blob.read(in, Attestation.MAX_FIELD_BYTES));
      case 4 -> new Signing(in.id(), in.count(), Blob.read(in, Attestation.MAX_FIELD_BYTES));
      case 5 ->
          new BlockEnd(in.count(), in.id(), in.flag(), in.count(), Hash.read(in), Hash.read(in));
      default -> throw new Malformed("an unknown kind of step");
    };
  }

  /** Submissions that were offered to the queue, each an encoded {@code Admitted}. */
  record Offers(List<Blob> submissions) implements Step {
    @Override
    public void write(Out out) {
      out.u8(1).list(submissions);
    }
  }

  /** These rules are in force from the next block on. */
  record Adoption(Edition edition) implements Step {
    @Override
    public void write(Out out) {
      out.u8(2).put(edition);
    }
  }

  /** The replica in this seat signs under this certificate from now on. */
  record Seating(int seat, Blob certificate) implements Step {
    @Override
    public void write(Out out) {
      out.u8(3).count(seat).put(certificate);
    }
  }

  /** A replica's {@link Attestation} of a recent block, without what the chain already holds. */
  record Signing(int seat, long height, Blob signature) implements Step {
    @Override
    public void write(Out out) {
      out.u8(4).count(seat).count(height).put(signature);
    }
  }

  /**
   * A block was made, with these arguments to {@code Ledger.nextBlock}.
   *
   * @param results the digest of its statuses, which a replay gives again
   */
  record BlockEnd(
      long height, int ration, boolean packsHandOffs, long epochMs, Hash results, Hash hash)
      implements Step {
    @Override
    public void write(Out out) {
      out.u8(5).count(height).count(ration).flag(packsHandOffs).count(epochMs);
      out.put(results).put(hash);
    }
  }
}
