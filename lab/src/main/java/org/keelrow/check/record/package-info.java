/** All that clients sent and got back, and its file. */
@NullMarked
package org.keelrow.check.record;

import org.jspecify.annotations.NullMarked;
