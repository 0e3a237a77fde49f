/**
 * The keeper server: backup and watchtower for many nodes. Start at {@link KeeperServer}.
 *
 * <h2>Bounds</h2>
 *
 * <p>Only the nodes that a keeper serves, and their other keepers, reach a log. Where a bound is a
 * <i>fair share</i>, one holder may have as much as stays free.
 *
 * <ul>
 *   <li>A stranger's connection, while it is on offer: 20 s, with frames of 8 KB, and 64 calls at
 *       once in all. Beyond that: the connection closes.
 *   <li>A node's notices, at each of up to ten looks in a window: it reads 131,072 records or 128
 *       MB, and sends 1,024, for at most a tenth of a window. Beyond that: it sends a random sample
 *       of those that it has read and that are due.
 *   <li>Callers that a replica remembers as too old, for {@code status}: 4,096, for 6 s each.
 *       Beyond that: the earliest is forgotten.
 *   <li>Notices on their way to one replica: 16 KiB. Beyond that: that replica gets no more until
 *       it replies. The next also wait for any answer, for up to a tenth of a window.
 *   <li>Refused notices, which rest for up to four windows: 65,536. Beyond that: the oldest is sent
 *       again sooner.
 *   <li>Nodes that it admits by itself: its places, each with a quota and at most 200 accounts.
 *       Founders' nodes need none, if the offer says so. Beyond that: the node is refused, and so
 *       is a save or copy with a further account.
 *   <li>A node's records and history: twice its quota, or 19 times the free space. Its records may
 *       always have one quota. Beyond that: nothing more is saved for that node.
 *   <li>Entries not known to be saved: 36 MB a node, and a fair share of a quarter of the heap (72
 *       to 192 MB). Each write counts 48 bytes more than its length. Beyond that: the connection
 *       closes, and the node sends them again. A keeper that is catching up takes a full copy.
 *   <li>Values of one record that it answers from, among those entries: the latest 64. Beyond that:
 *       earlier ones are passed over.
 *   <li>What one peer sends, on all its connections: 1 MB in a pass over the sockets, and one read
 *       more for each connection. Each frame is handled as it is read. Beyond that: its connections
 *       are paused, and one comes back in each pass.
 *   <li>Replies that wait for a sync: 4,096. Beyond that: it syncs at once.
 *   <li>Entries in one frame: 65,536. Beyond that: the connection closes.
 *   <li>Full copies coming in: two from nodes and three from keepers, each within the size that its
 *       node signed. Those sizes must fit twice its quota, and all together the free space. Beyond
 *       that: the copy is dropped, and tried again.
 *   <li>A guest's time in those places, or in the one for guests' segments, while another log
 *       waits: twice that log's since the keeper started, and 10 s. Beyond that: the copy is
 *       dropped, and tried again.
 *   <li>A peer's reply: 17 MB for a copy, and otherwise one of 20 KB for each probe. Beyond that: a
 *       longer one closes the connection.
 *   <li>The time for a copy: 10 s, and 1 s more for each 250 kB. A reader that finds two keepers
 *       that slow allows four times as long, up to 64 times. Beyond that: the copy is dropped, and
 *       tried again.
 *   <li>New sessions that a peer causes, and forged epochs that are checked: one of each a second,
 *       and after about 15 sessions in a row one in 10 s. Beyond that: it must ask again.
 *   <li>Keepers that a node has it dial and admit: 72, beside those in its config. Beyond that: the
 *       list is not read.
 *   <li>Other keepers to which it applies for its admitted nodes: 16 at once, and each once in 10
 *       s. Beyond that: they wait.
 *   <li>Checkpoints that readers cause: one in 2 s. Beyond that: the reader gets the last one.
 *   <li>Full copies going out: two for each reader and log, and eight for each log. Beyond that:
 *       the oldest connection closes.
 *   <li>A peer's requests for entries or copies that wait: six, and one on each connection. Beyond
 *       that: the connection closes.
 *   <li>Log kept for a reader: 4 GB, if as much again is free. Beyond that: the reader copies
 *       again.
 *   <li>Answers on their way to the ledger: 6 MB. A log may have as much as stays free, and always
 *       one answer. Beyond that: they wait.
 *   <li>A log's answers to one dispute: the 16 highest at a time. Beyond that: the others are not
 *       sent.
 *   <li>A log's records that are read in one turn: 2 MB, or about eight records of over 16 KB.
 *       Beyond that: the rest wait for its next turn.
 *   <li>Further answers in windows that it has already answered: 2,048 windows at a time. Beyond
 *       that: they wait.
 *   <li>Accounts that a node names: 200,000. Beyond that: a save or copy with a further one is
 *       refused. A node with more keys than that refuses to start.
 *   <li>Files set aside as damaged, also at a node, or as replaced or dropped: of each kind the
 *       latest set, and the largest earlier one. Replaced and dropped sets are counted for each
 *       node. A keeper also keeps the last damaged set of each node for which it is blank, and a
 *       node the one that it last ran on. Beyond that: the others are deleted.
 * </ul>
 *
 * <p>A node sends a keeper at most 2 MB that it has not confirmed. At a round trip of 80 ms, that
 * allows 25 MB a second.
 */
@NullMarked
package org.keelrow.keeper;

import org.jspecify.annotations.NullMarked;
