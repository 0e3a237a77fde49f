/** What a node was shown of the ledger's blocks, against which an export can be checked. */
@NullMarked
package org.keelrow.ledger.seen;

import org.jspecify.annotations.NullMarked;
