/** A scenario's network as processes on this machine, and the faults that are done to them. */
@NullMarked
package org.keelrow.drill.local;

import org.jspecify.annotations.NullMarked;
