/** A drill on many machines: laying its network out, and attaching to it. */
@NullMarked
package org.keelrow.drill.remote;

import org.jspecify.annotations.NullMarked;
