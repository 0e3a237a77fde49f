/** Finding and setting aside damaged files, for a keeper's disk and a node's cache alike. */
@NullMarked
package org.keelrow.keeper.damage;

import org.jspecify.annotations.NullMarked;
