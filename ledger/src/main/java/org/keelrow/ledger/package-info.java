/** A replica of the ledger: the pure rules, put on a replicated log and behind a port. */
@NullMarked
package org.keelrow.ledger;

import org.jspecify.annotations.NullMarked;
