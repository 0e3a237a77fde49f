/** The parties, channels and contracts that a scenario's seed stands for. Nothing here does I/O. */
@NullMarked
package org.keelrow.drill.market;

import org.jspecify.annotations.NullMarked;
