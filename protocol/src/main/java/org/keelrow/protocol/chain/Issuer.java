package org.keelrow.protocol.chain;

import java.util.List;
import java.util.Set;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * An account in whose name money enters and leaves the ledger.
 *
 * @param threshold how many of the signers must sign an order
 * @param signers their accounts; none once it is retired
 */
public record Issuer(int account, int threshold, List<Integer> signers) implements Writable {
  public static final int MAX_COUNT = 32;
  public static final int MAX_SIGNERS = 16;

  public Issuer {
    signers = signers.stream().sorted().toList();
    Malformed.unless(signers.size() <= MAX_SIGNERS, "an issuer has at most 16 signers");
    Malformed.unless(Set.copyOf(signers).size() == signers.size(), "a signer is named twice");
    Malformed.unless(
        threshold <= signers.size() && threshold >= Math.min(1, signers.size()),
        "an issuer needs from one to all of its signers' signatures");
  }

  public static Issuer read(In in) {
    int account = in.id();
    int threshold = in.id();
    List<Integer> signers = in.list(MAX_SIGNERS, In::id);
    var issuer = new Issuer(account, threshold, signers);
    Malformed.unless(issuer.signers.equals(signers), "an issuer's signers are out of order");
    return issuer;
  }

  public boolean isRetired() {
    return signers.isEmpty();
  }

  /** Whether all of its accounts exist on a ledger that has so many. */
  public boolean isAmong(int accounts) {
    return account < accounts && (isRetired() || signers.getLast() < accounts);
  }

  @Override
  public void write(Out out) {
    out.count(account).count(threshold).counts(signers);
  }
}
