/** What clients and replicas send each other. Applications use the {@code client} package. */
@NullMarked
package org.keelrow.ledger.wire;

import org.jspecify.annotations.NullMarked;
