package org.keelrow.protocol.doc;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * A state of a contract.
 *
 * @param lease the lease that backs it; zero for none, as in version 0, and then every pot refunds
 * @param settled whether it is final
 * @param gain if settled, what the first end gains over its stake; otherwise 0
 * @param joint whether both ends may have signed it before either held it complete
 */
public record ContractVersion(
    Hash contract,
    long number,
    long base,
    Hash lease,
    boolean settled,
    long gain,
    Blob state,
    boolean joint)
    implements Cosigned.Version {
  public static final int MAX_STATE = 160;

  private static final int SETTLED = 1;
  private static final int JOINT = 2;

  public ContractVersion {
    Malformed.unless(state.size() <= MAX_STATE, "contract state too long");
    Malformed.unless(!(settled && joint), "a settled version is never joint");
  }

  public ContractVersion(
      Hash contract, long number, long base, Hash lease, boolean settled, long gain, Blob state) {
    this(contract, number, base, lease, settled, gain, state, false);
  }

  public static ContractVersion initial(Hash contract) {
    return new ContractVersion(contract, 0, 0, Hash.ZERO, false, 0, Blob.EMPTY);
  }

  public static ContractVersion read(In in) {
    return readRest(Hash.read(in), in.count(), in.count(), Hash.read(in), in);
  }

  /** Reads what {@link #writeBriefly} wrote. */
  public static ContractVersion readBriefly(In in, Hash contract, Hash knownLease) {
    return readRest(contract, in.count(), in.count(), in.flag() ? Hash.read(in) : knownLease, in);
  }

  private static ContractVersion readRest(
      Hash contract, long number, long base, Hash lease, In in) {
    long form = in.upTo(JOINT);
    return new ContractVersion(
        contract,
        number,
        base,
        lease,
        form == SETTLED,
        in.signedCents(),
        Blob.read(in, MAX_STATE),
        form == JOINT);
  }

  public ContractVersion asJoint() {
    return new ContractVersion(contract, number, base, lease, settled, gain, state, true);
  }

  @Override
  public boolean revokes(Side signer, long shown) {
    return joint ? shown < base : Cosigned.Version.super.revokes(signer, shown);
  }

  /** Leaves out the contract, and the lease if it is the one that the reader knows. */
  public void writeBriefly(Out out, Hash knownLease) {
    out.count(number).count(base).maybe(lease.equals(knownLease) ? null : lease);
    writeRest(out);
  }

  @Override
  public Hash digest(Hash network) {
    return Domain.CONTRACT_VERSION.digest(network, this);
  }

  @Override
  public void write(Out out) {
    out.put(contract).count(number).count(base).put(lease);
    writeRest(out);
  }

  private void writeRest(Out out) {
    out.u8((settled ? SETTLED : 0) + (joint ? JOINT : 0)).signed(gain).put(state);
  }
}
