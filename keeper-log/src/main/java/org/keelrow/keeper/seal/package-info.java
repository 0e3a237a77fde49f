/**
 * What lets a node do without trusting its keepers. Each record is encrypted, and each entry ends
 * with a signed {@link org.keelrow.keeper.seal.Seal} that names the whole state after it.
 */
@NullMarked
package org.keelrow.keeper.seal;

import org.jspecify.annotations.NullMarked;
