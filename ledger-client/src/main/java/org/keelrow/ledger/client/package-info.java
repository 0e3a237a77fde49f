/**
 * Follows the ledger, submits to it and asks it questions. Start at {@link LedgerClient}.
 *
 * <p>A client keeps probing the ledger's height through a majority, so blocks that waited in a
 * buffer or came from a cut-off replica never look fresh. It gets a <i>bookmark</i> in the ledger's
 * history with each block, and does not follow a ledger that lacks that history. A node also saves
 * its bookmark at its keepers, so it knows even on an old or empty disk.
 */
@NullMarked
package org.keelrow.ledger.client;

import org.jspecify.annotations.NullMarked;
