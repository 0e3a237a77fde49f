package org.keelrow.protocol.party.lease;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;

/** Opens a lease's stored form to the simulator. */
public final class LeaseCodec {
  private LeaseCodec() {}

  public static byte[] recodeCosts(byte[] value) {
    return UnpaidWork.Costs.decode(value).encode();
  }

  public static byte[] recode(int account, Hash address, byte[] value, Params params) {
    return LeaseRecord.decode(account, address, value, params).encode();
  }

  public static byte[] withoutUnfinishedRenewals(
      int account, Hash address, byte[] value, Params params) {
    LeaseState lease = LeaseRecord.decode(account, address, value, params);
    Round was = lease.round;
    Round round =
        new Round(
            was.draft(),
            was.offered(),
            was.signedTerm(),
            List.of(),
            was.signedRank(),
            was.greatestDeadline(),
            was.declinedBy(),
            was.declinedFor(),
            was.renewAt(),
            was.outrunFrom());
    return encode(lease, round, lease.proxies, lease.reference());
  }

  public static byte[] withUndatedProxies(int account, Hash address, byte[] value, Params params) {
    LeaseState lease = LeaseRecord.decode(account, address, value, params);
    Proxies was = lease.proxies;
    int at = lease.position;
    return encode(
        lease,
        lease.round,
        new Proxies(at, undated(was.on(at - 1)), undated(was.on(at)), was.removals()),
        null);
  }

  private static @Nullable Placed undated(@Nullable Placed placed) {
    return placed == null
        ? null
        : new Placed(placed.slot(), placed.proxy(), placed.paid(), Placed.UNKNOWN);
  }

  private static byte[] encode(
      LeaseState was, Round round, Proxies proxies, @Nullable String reference) {
    LeaseState lease =
        new LeaseState(
            was.address,
            was.terms,
            was.position,
            was.role(),
            was.agreement(),
            round,
            was.ending,
            proxies,
            was.mandates,
            was.status(),
            was.since(),
            was.reason(),
            reference);
    lease.restoreFirstVisit(was.firstVisit());
    return lease.encode();
  }
}
