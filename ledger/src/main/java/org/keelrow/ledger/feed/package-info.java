/** Streams blocks from a replica to its followers. */
@NullMarked
package org.keelrow.ledger.feed;

import org.jspecify.annotations.NullMarked;
