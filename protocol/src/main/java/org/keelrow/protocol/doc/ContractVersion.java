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
 */
public record ContractVersion(
    Hash contract, long number, long base, Hash lease, boolean settled, long gain, Blob state)
    implements Cosigned.Version {
  public static final int MAX_STATE = 160;

  public ContractVersion {
    Malformed.unless(state.size() <= MAX_STATE, "contract state too long");
  }

  public static ContractVersion initial(Hash contract) {
    return new ContractVersion(contract, 0, 0, Hash.ZERO, false, 0, Blob.EMPTY);
  }

  public static ContractVersion read(In in) {
    return new ContractVersion(
        Hash.read(in),
        in.count(),
        in.count(),
        Hash.read(in),
        in.flag(),
        in.signedCents(),
        Blob.read(in, MAX_STATE));
  }

  /** Reads what {@link #writeBriefly} wrote. */
  public static ContractVersion readBriefly(In in, Hash contract, Hash knownLease) {
    return new ContractVersion(
        contract,
        in.count(),
        in.count(),
        in.flag() ? Hash.read(in) : knownLease,
        in.flag(),
        in.signedCents(),
        Blob.read(in, MAX_STATE));
  }

  /** Leaves out the contract, and the lease if it is the one that the reader knows. */
  public void writeBriefly(Out out, Hash knownLease) {
    out.count(number).count(base).maybe(lease.equals(knownLease) ? null : lease);
    out.flag(settled).signed(gain).put(state);
  }

  @Override
  public Hash digest(Hash network) {
    return Domain.CONTRACT_VERSION.digest(network, this);
  }

  @Override
  public void write(Out out) {
    out.put(contract).count(number).count(base).put(lease).flag(settled).signed(gain).put(state);
  }
}
