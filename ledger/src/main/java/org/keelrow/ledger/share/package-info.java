/** How a replica's queues are shared among its clients. */
@NullMarked
package org.keelrow.ledger.share;

import org.jspecify.annotations.NullMarked;
