/** A node's history: packing it into segments, and reading it from them. */
@NullMarked
package org.keelrow.node.history;

import org.jspecify.annotations.NullMarked;
