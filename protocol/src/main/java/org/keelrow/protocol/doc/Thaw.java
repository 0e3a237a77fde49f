package org.keelrow.protocol.doc;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * Both ends' order to let a frozen contract go on, good up to the height {@code expiry}.
 *
 * @param claimedAt which freeze it ends, as the contract's status gives that
 * @param number what the frozen version is to be numbered, above all that either end has signed
 */
public record Thaw(Hash contract, long claimedAt, long number, long expiry)
    implements Cosigned.Document {
  public static Thaw read(In in) {
    return new Thaw(Hash.read(in), in.count(), in.count(), in.count());
  }

  /**
   * The version that the contract goes on from. It needs no signatures, and nothing lower stands.
   */
  public ContractVersion floorFrom(ContractVersion frozen) {
    return new ContractVersion(
        contract,
        number,
        frozen.number(),
        frozen.lease(),
        frozen.settled(),
        frozen.gain(),
        frozen.state());
  }

  @Override
  public Hash digest(Hash network) {
    return Domain.THAW.digest(network, this);
  }

  @Override
  public void write(Out out) {
    out.put(contract).count(claimedAt).count(number).count(expiry);
  }
}
