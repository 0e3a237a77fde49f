/**
 * The lease machine: arming, renewing, closing and handing off. Start at {@link
 * org.keelrow.protocol.party.lease.LeaseMachine}.
 *
 * <h2>Who hands off</h2>
 *
 * <ul>
 *   <li>A channel is claimed, by its owner or after a hub's long silence. One party next to that
 *       channel does so at once, for each lease in it. It is a hub, where there is one.
 *   <li>A hub declines to renew. A is told once a window, and keeps looking for another path.
 *       Failing that, the hub hands off at the lease's <i>slot</i>.
 *   <li>A renewal is still not complete after a quarter of the time that was left. The party next
 *       to the silent one does so at the slot.
 *   <li>The deadline is half a window away. Every hub that has not done so yet.
 *   <li>The deadline has passed. A window later, a hub next to an end closes a channel and hands
 *       off from it. Each hub further in waits two more windows.
 * </ul>
 *
 * <p>The slot is a height in the first half of the time left. A hash chooses it, so that leases
 * with one deadline do not crowd the ledger. If the party that is first in line does nothing, the
 * other hubs step in, and then the ends, at the times in {@code Margins}. A hub pings both
 * neighbours first, and takes the pot from its channel with the silent one, so that the other
 * repays it.
 *
 * <p>A party uses the fast form when it has over 48 leases to hand off, or when the ledger is busy
 * with hand-offs. It keeps to the complete form if the pot might not stand, or if it needs the
 * verdict anyway. A lease under half a window old can go fast only once its channel's claim is on
 * the ledger. If over a fifth of a channel's leases are that young, and it has over 480, the excess
 * waits for the claim or until it is old enough.
 *
 * <p>The sender claims its pots at a pace that leaves most of each block free. If it has gone, its
 * neighbour steps in after six hours, and then the ends. Until its pot is judged, a lease's proxy
 * in a closed channel is not paid.
 *
 * <p>An honest neighbour may also be slow to pay, while it waits for the verdict on a lease that
 * never armed or on an unjudged pot. So a party first claims that lease or pot, and closes the
 * channel only four windows later.
 *
 * <p>A lease that has closed and paid its ends can likewise be handed off unanswered. The ends then
 * release its pot at the split of the close, which returns any payout that a stale channel took
 * back. If the other end does not sign, an end claims the contract and collects.
 *
 * <h2>Mandates</h2>
 *
 * <p>The first end renews with a new mandate once a day, or within four minutes of waking. The
 * second end gives its hub one once a day, or within a minute of waking, so the ends need never be
 * awake together. The first hub leads an extension if the first end has not renewed two hours after
 * the term's middle. A lease from before mandates gets them at its next renewal, for which both
 * ends must run.
 *
 * <p>A node that wakes asks its hubs for the present term of each lease that has fallen due, and
 * renews at no higher rate until it has them. If it was stopped or paused for over an hour, it
 * first runs for an hour before it closes a channel over a missed deadline or an overdue payout.
 * Time spent on its backlog does not count. After a shorter absence it runs for two windows past a
 * deadline, and one for a payout. These times add up across restarts and pauses, from runs of at
 * least a third of a window. If the deadline that it knows is still ahead and its hub is silent, it
 * hands off a third of a window before that deadline, or as soon as it has run for so long.
 */
package org.keelrow.protocol.party.lease;
