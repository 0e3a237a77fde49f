/**
 * The watchtower: which saved documents a keeper shows the ledger, and when.
 *
 * <p>A keeper hears of windows by <i>alarms</i>, whose form is frozen. Each record starts with the
 * signed version that defends it, which is all that a keeper can read. When the ledger shows a
 * claim or hand-off with a lower version, the keeper answers in the next block. It repeats that
 * until a block shows it, and answers again if a better record arrives.
 *
 * <p>It answers whether or not it is current, since the ledger checks each version and takes only
 * higher ones. It uses a record's last saved value and the latest 64 that it has after that. A
 * party's answers only rise, so a write that is never saved hides nothing.
 *
 * <p>A keeper checks no signatures, and any log may name any account. So each log is answered for
 * by itself. It has its own repeats, an equal turn at the reads, and a fair share of what may be on
 * its way to the ledger. Forged records therefore use up only their own log's share.
 */
@NullMarked
package org.keelrow.protocol.watch;

import org.jspecify.annotations.NullMarked;
