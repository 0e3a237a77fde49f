/** A real network on this machine, and the faults that the drill and the check do to it. */
@NullMarked
package org.keelrow.rig;

import org.jspecify.annotations.NullMarked;
