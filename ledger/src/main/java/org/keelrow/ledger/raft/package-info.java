/**
 * A replicated log on Apache Ratis that stays safe when one replica's disk is old or empty. It
 * knows nothing of the ledger.
 */
@NullMarked
package org.keelrow.ledger.raft;

import org.jspecify.annotations.NullMarked;
