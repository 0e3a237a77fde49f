/** Follows the ledger, submits to it and asks it questions. Start at {@link LedgerClient}. */
@NullMarked
package org.keelrow.ledger.client;

import org.jspecify.annotations.NullMarked;
