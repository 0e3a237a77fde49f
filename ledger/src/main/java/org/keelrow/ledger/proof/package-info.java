/** Exports the ledger's history to a file, and verifies such a file with no network. */
@NullMarked
package org.keelrow.ledger.proof;

import org.jspecify.annotations.NullMarked;
