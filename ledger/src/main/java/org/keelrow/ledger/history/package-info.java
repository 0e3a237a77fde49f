/** The ledger's history as a signed hash chain, which replicas make and anyone can replay. */
@NullMarked
package org.keelrow.ledger.history;

import org.jspecify.annotations.NullMarked;
