/** A desk's blotter: its files, its saved rows, and their matching with the other end's. */
@NullMarked
package org.keelrow.node.api.blotter;

import org.jspecify.annotations.NullMarked;
