/**
 * How a node gets a place at a keeper, with no command from that keeper's owner.
 *
 * <p>An account gets one place, which is for up to 100 parties, and the founders' nodes need none.
 * A keeper offers fewer places if they could fill over half of its free space. It refuses any save
 * or copy that would take a place past 200 parties.
 *
 * <p>A {@code keeper serve} line changes a node's identity, keys or keepers only if that node has
 * signed all of the line within a day. {@code keeper use} and {@code keeper replace} sign only once
 * the ledger has confirmed the node's identity, since a standby or a restored backup may have one
 * that was replaced.
 *
 * <p>No line sets a quota, and none counts if it was signed before the log's last change of
 * identity here. An identity that was shut out stays out. One that gives a served node another log
 * is refused until you forget that node. A node whose identity is still its log's only key, as
 * 0.6.0 made them, can sign for another log, and needs no signature at a keeper that has never had
 * it.
 *
 * <p>A problem with a node that the keeper admitted by itself is only a warning there. The
 * exception is its catching up after the keeper's start. The keeper waits for that for ten minutes
 * at most, or until it has had nothing to fetch for half a minute.
 */
@NullMarked
package org.keelrow.keeper.admission;

import org.jspecify.annotations.NullMarked;
