/** The segments of a node's history, as the node and its keepers hold, copy and mend them. */
@NullMarked
package org.keelrow.keeper.history;

import org.jspecify.annotations.NullMarked;
