/**
 * A replica's finished leases and contracts, on disk. The segments' files are the truth, and the
 * index can be built again from them. journal/ledger-memory.md has the reasons.
 */
@NullMarked
package org.keelrow.ledger.cold;

import org.jspecify.annotations.NullMarked;
