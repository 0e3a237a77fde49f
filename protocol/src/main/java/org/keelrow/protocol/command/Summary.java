package org.keelrow.protocol.command;

import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;

/**
 * A party's totals, in cents unless they are counts.
 *
 * @param free the sum of its free balances in channels that have not closed
 * @param installing what has left its free balances for leases that are not armed yet
 * @param lent its money in armed leases: a hub's principal or an end's stake
 * @param recovering what ended or handed-off leases still owe it in their proxies
 * @param reserved its interest reserves in leases that have not ended
 * @param feeReserve what its ledger account needs in order to leave every lease and channel alone
 * @param leases how many are armed and neither closed nor handed off
 * @param atRisk how many of those have failed to renew and wait for their hand-off
 * @param calendar how many of those leases end in each span of one window, by its first height
 * @param renewals how many it has completed as a first end since it started
 * @param lastEvent the number of its latest event
 * @param trustUsed how much of its limit on trust is at stake or has been lost
 * @param closing the part of {@code free} that is being withdrawn, or is in channels which are
 *     being closed
 * @param halfSigned the part of {@code free} that versions which do not count yet would take
 * @param owed what closed channels have been too short to pay it, and may yet pay
 * @param inPots an end's stakes in handed-off leases whose pots have not paid
 * @param unjudgedPots how many of its leases have a fast hand-off's pot that is not judged yet
 * @param potBonds its bonds on those of them that it handed off
 * @param inDoubt what may be locked, and is in no other figure, since a stale close may have paid
 *     it back
 * @param withdrawnOffer the last that it withdrew, even if it has since published another
 * @param stalls by hub
 */
public record Summary(
    long height,
    Status.Balance balance,
    long free,
    long installing,
    long lent,
    long recovering,
    long reserved,
    long feeReserve,
    int channels,
    int leases,
    int installingLeases,
    int recoveringLeases,
    int atRisk,
    int liveContracts,
    int invitations,
    NavigableMap<Long, Integer> calendar,
    long renewals,
    long lastEvent,
    Policy policy,
    long trustUsed,
    long closing,
    long halfSigned,
    long owed,
    long inPots,
    int unjudgedPots,
    long potBonds,
    long inDoubt,
    Profile.@Nullable Offer withdrawnOffer,
    Map<Integer, Stall> stalls,
    HubFigures lending)
    implements Reply {
  /** Whether its opens with this other end now prefer to go round the hub. */
  public boolean doubts(int hub, int otherEnd) {
    Stall stall = stalls.get(hub);
    return stall != null && stall.countsFor(otherEnd, height);
  }
}
