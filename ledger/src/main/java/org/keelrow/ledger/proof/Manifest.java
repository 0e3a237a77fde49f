package org.keelrow.ledger.proof;

import java.util.List;
import org.keelrow.ledger.history.Attestation;
import org.keelrow.ledger.history.ChainHead;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * What an export holds, and who vouches for it. It comes first, so that the state is known to be
 * right before any block is blamed.
 *
 * @param claim what the replicas signed: the last block, and the state that the first follows
 * @param replicas all that the ledger had, as the exporter knew them
 */
public record Manifest(Attestation.Claim claim, List<Hash> replicas, List<Attestation> signatures)
    implements Writable {
  public static Manifest read(In in) {
    return new Manifest(
        new Attestation.Claim(Hash.read(in), in.count(), Hash.read(in), Hash.read(in)),
        in.list(ChainHead.MAX_SEATS, Hash::read),
        in.list(ChainHead.MAX_SEATS, Attestation::read));
  }

  @Override
  public void write(Out out) {
    out.put(claim.network()).count(claim.height()).put(claim.block()).put(claim.state());
    out.list(replicas).list(signatures);
  }
}
