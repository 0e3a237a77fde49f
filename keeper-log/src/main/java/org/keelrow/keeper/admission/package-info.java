/** How a node gets a place at a keeper, with no command from that keeper's owner. */
@NullMarked
package org.keelrow.keeper.admission;

import org.jspecify.annotations.NullMarked;
