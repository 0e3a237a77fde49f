/**
 * The channel machine: versions, the tree of proxies, withdrawals and claims. Start at {@link
 * org.keelrow.protocol.party.channel.ChannelMachine}.
 *
 * <h2>Lone withdrawals</h2>
 *
 * <p>Beside the ledger's rules, an honest party keeps to these:
 *
 * <ol>
 *   <li>It asks only for what is its own in every version that could stand, less any debt of its
 *       neighbour's.
 *   <li>While a window is open, it treats the total as spent, and forgets none of the channel's
 *       leases.
 *   <li>It accepts a version that leaves a balance negative, but no lower than it was.
 *   <li>It arms and renews no lease while its neighbour's balance is negative, and a hub signs no
 *       close while its left neighbour's is.
 * </ol>
 *
 * <p>A neighbour that signs for a proxy only after the lease's verdict gets three windows from then
 * to pay it out. A hub's withdrawal for a payout goes before its owner's next one.
 */
package org.keelrow.protocol.party.channel;
