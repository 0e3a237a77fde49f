package org.keelrow.protocol.doc;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * The fixed terms of a contract; their hash is its address.
 *
 * @param first A, the left end, which pays the hubs' interest
 * @param rules the name of its {@code ContractRules}
 */
public record ContractTerms(int first, int second, String rules, Blob params, Hash nonce)
    implements Writable {
  public static final int MAX_PARAMS = 512;

  public ContractTerms {
    Malformed.unless(first != second, "a contract has two different ends");
    Malformed.unless(params.size() <= MAX_PARAMS, "contract parameters too long");
  }

  public static ContractTerms read(In in) {
    return new ContractTerms(
        in.id(), in.id(), in.text(32), Blob.read(in, MAX_PARAMS), Hash.read(in));
  }

  public Hash address() {
    return Domain.CONTRACT.address(this);
  }

  public int account(Side side) {
    return side == Side.FIRST ? first : second;
  }

  @Override
  public void write(Out out) {
    out.count(first).count(second).text(rules).put(params).put(nonce);
  }
}
