/**
 * A keeper's disk: a synced append log that all nodes share, with RocksDB written behind it. Start
 * at {@link Vault}.
 */
@NullMarked
package org.keelrow.keeper.disk;

import org.jspecify.annotations.NullMarked;
