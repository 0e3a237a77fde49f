/**
 * A replica of the ledger: the pure rules, put on a replicated log and behind a port.
 *
 * <h2>Bounds</h2>
 *
 * <p>Addresses take turns in a replica's queues. Where a bound is a <i>fair share</i>, one holder
 * may have as much as stays free. A snapshot with 400,000 leases takes 50 MB while their pots are
 * unjudged, and 209 MB with their versions and open windows.
 *
 * <ul>
 *   <li>Clients' connections: 131,072, one for each 32 KB of heap, and nearly all its file
 *       descriptors. Seven eighths may follow. Beyond that: an idle one that follows nothing is
 *       closed. Then an unlisted peer, such as a keeper, makes way for a listed node or a less
 *       crowded address. Otherwise the newcomer is refused.
 *   <li>Notices that only one keeper has sent: 65,536. Beyond that: the oldest is forgotten, and
 *       keepers send it again.
 *   <li>Handshakes: 500 a second for each thread, half of them for one address. Beyond that:
 *       closed, and dialled again later.
 *   <li>Its operator's approvals of changes: 64, each for a day. Beyond that: the one that was used
 *       least lately is forgotten.
 *   <li>A request: 1 MiB. Beyond that: {@code INVALID}.
 *   <li>Open requests: 1,024 a connection, and a fair share of 1/32 of the heap. Beyond that:
 *       {@code OVERLOADED}.
 *   <li>Unanswered submissions: a fair share of 1/8 of the heap. Beyond that: {@code OVERLOADED}.
 *   <li>Submissions that wait to be checked: for each of three kinds, 2 MiB a thread and 1/64 of
 *       the heap. Beyond that: {@code OVERLOADED} for the address with most.
 *   <li>An account's transactions since the replica started: 32 KiB for each fee that it has ever
 *       paid, and 4 KiB for each claim, hand-off, verdict or payout of its leases. On top of that
 *       it has 48 MiB for hand-offs, of which claims can use 8 and the rest 0.5. Beyond that:
 *       {@code OVERLOADED}, except for one that can succeed in each lane of each block.
 *   <li>Rising answers in one window: 16, and any CLOSED. Beyond that: {@code OVERLOADED}, but the
 *       highest is still queued, four times a block.
 *   <li>Followed accounts: 200,000 a connection, and a fair share of 1/16 of the heap. Beyond that:
 *       {@code OVERLOADED}.
 *   <li>Recent blocks, kept for followers: 2,048 blocks, 64 MB and 1/8 of the heap. Beyond that: a
 *       follower that is further behind gets a snapshot.
 *   <li>An account's postings that a starting node fetches, to date what it missed: 1/128 of the
 *       node's heap, at about 35 bytes a transfer, and its reference. Beyond that: older money says
 *       {@code or_earlier}.
 *   <li>The archive: {@code archive_days}, which has no limit by default. Beyond that: the oldest
 *       blocks are deleted.
 *   <li>Snapshots being sent: 16, at most 8 to an address, for 60 s each and a second more for
 *       every 2 MB. Beyond that: others wait.
 *   <li>The log on disk: 20,000 entries, 4 s of CPU to apply them, or the larger of 64 MB and a
 *       snapshot. Beyond that: a snapshot replaces it, unless the replica has halted.
 *   <li>Half-received snapshots: one. Beyond that: the earlier is deleted.
 * </ul>
 */
@NullMarked
package org.keelrow.ledger;

import org.jspecify.annotations.NullMarked;
