/**
 * The ledger's history on a replica's disk.
 *
 * <p>It is one stream of records, with the same bytes at the same offsets at every replica. Each
 * record's checksum covers its offset, so a gap reads just as damage does, and both are mended by
 * copying the same offsets from another replica. Records point back to earlier ones, so there is no
 * index to load or rebuild. Copies of the ledger's state lie beside the stream, for replays to
 * start from.
 */
@NullMarked
package org.keelrow.ledger.archive;

import org.jspecify.annotations.NullMarked;
