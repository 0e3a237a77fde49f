/** The bytes between a node and its keepers, and between keepers. */
@NullMarked
package org.keelrow.keeper.wire;

import org.jspecify.annotations.NullMarked;
