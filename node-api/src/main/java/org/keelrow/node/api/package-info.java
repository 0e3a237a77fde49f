/**
 * The client API's server. {@link org.keelrow.node.api.KeelrowService} lists the calls. Each passes
 * {@link org.keelrow.node.api.access.Access} before it touches a party.
 *
 * <h2>Bounds</h2>
 *
 * <p>These are for all tokens together, though the operator's has shares of the heap of its own.
 * docs/reference/bounds.md has those of one request or token.
 *
 * <ul>
 *   <li>Connections that have shown no token: 1,024. No body is read without a valid token. Beyond
 *       that: the address with most loses its oldest.
 *   <li>Unread refusals, preflights and public pages: 4,096. Beyond that: the connection with most
 *       is closed.
 *   <li>Open streams, unsent frames such as answers to pings, and 160 bytes for each frame or chunk
 *       that no call has read, of all connections: an eighth of the heap, or 32 MB if that is more.
 *       Beyond that: the connection with most is closed.
 *   <li>Requests that wait for their answers on one HTTP/1.1 connection: 128. Beyond that: the
 *       connection is closed.
 *   <li>Requests being read, with 160 bytes for each frame or chunk, and unread answers: a quarter
 *       of the heap. Beyond that: {@code OVERLOADED}.
 *   <li>What a stream of commands has sent and the node has not read: 1 MiB a stream, which counts
 *       towards the bound above from the stream's start. A token opens streams only while half of
 *       its share is free. Beyond that: the stream waits. A new one gets {@code OVERLOADED}.
 *   <li>Its parties' commands for one other node, once their queue has grown for 5 s and holds 10 s
 *       of work: what is done in two seconds. Bulk updates are exempt. Beyond that: {@code
 *       OVERLOADED}, with {@code retry_after_ms}.
 *   <li>Commands with no outcome: a quarter of the heap, 200,000 a shard and 100,000 a party.
 *       Commands that cannot be marks get a twentieth more places, and the node's own a tenth.
 *       Marks get two thirds of a token's share. Beyond that: {@code OVERLOADED}.
 *   <li>Updates that wait for the other end of a contract: 10,000, or for a mark two if none has
 *       gone through for a window. Beyond that: {@code OVERLOADED}.
 *   <li>Mail and replies that wait for a save that has taken 5 s: 8 MB a shard. Beyond that: {@code
 *       OVERLOADED}, and parties with unsaved writes wait.
 *   <li>Queries that are worked on at once: one for each 48 MB of heap, from 4 to 64. Beyond that:
 *       they wait.
 *   <li>What books hold while they are worked out: a quarter of the heap, and 4 MiB for each.
 *       Beyond that: a book is made again with only its own days and the contracts that are live
 *       together, and then gets {@code OVERLOADED}, or {@code NO_CAPACITY} if it would not fit
 *       alone.
 *   <li>A party's trades, kept between its reports: those of the last 45 days. Beyond that: the
 *       heap drops what is kept, and the next report reads it again.
 *   <li>Blotter files being read: one. Beyond that: they wait.
 *   <li>Notices that a blotter's row owes to former counterparties: 8. Beyond that: the oldest is
 *       dropped.
 *   <li>Saved blotter rows: the token's daily limit, and the keepers' quota. Beyond that: {@code
 *       FORBIDDEN}.
 *   <li>Saved quotes: 4,096 a party, for an hour. Beyond that: the oldest is merged with others, at
 *       their lowest rate, which then holds its token's opens that have no quote.
 *   <li>The unsaved audit trail: 2 MiB, or 8 MiB for the operator. Beyond that: {@code OVERLOADED}.
 *       For the operator, a gap is recorded.
 *   <li>Writes that are not yet saved, or not yet in the node's cache: 32 MB and 48 MB. Beyond
 *       that: {@code OVERLOADED}, and parties wait.
 *   <li>What a party writes in one step: 8 MB in one entry of the log. Beyond that: it is saved in
 *       instalments, still whole or not at all.
 *   <li>Writes that are held as deltas: 1/64 of the heap, 2 MB in one entry, and records of up to 4
 *       KB. Beyond that: they are written whole.
 *   <li>Proposals: 48 a party and 16 a token, each of 64 KiB, for 24 hours. Beyond that: {@code
 *       OVERLOADED}, or {@code INVALID} for a longer one.
 *   <li>Tokens: 100,000. Beyond that: {@code INVALID}.
 * </ul>
 *
 * <p>A command that holds its {@link org.keelrow.node.api.access.ReservedPlace} passes the bounds
 * on commands, and may fill the unsaved audit trail to 4 MiB.
 *
 * <p>A token's share is 12 MiB at least for what is in transit, and 24 MiB for commands with no
 * outcome. It has one query at a time for each 192 MB of heap, and two at least. A call counts for
 * 8 to 16 KiB, an answer for about five times its binary size, and a stream of commands or a
 * statement for 1 MiB. Streams may take half of a share.
 *
 * <p>The node pings a connection that has been silent for 15 s, and closes it after 30 s.
 */
@NullMarked
package org.keelrow.node.api;

import org.jspecify.annotations.NullMarked;
