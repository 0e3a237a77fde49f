/** The node's local copy of its saved records. The copy that counts is at its keepers. */
@NullMarked
package org.keelrow.node.store;

import org.jspecify.annotations.NullMarked;
