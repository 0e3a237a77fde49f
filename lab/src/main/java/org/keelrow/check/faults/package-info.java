/** A small real network, and what is done to it. */
@NullMarked
package org.keelrow.check.faults;

import org.jspecify.annotations.NullMarked;
