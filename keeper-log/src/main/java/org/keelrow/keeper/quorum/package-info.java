/**
 * The decisions behind a node's replicated log, with no I/O, clock or threads: {@link Writer} at
 * the node and {@link Acceptor} at each keeper. journal/keeper-quorum.md gives the argument for
 * them.
 */
@NullMarked
package org.keelrow.keeper.quorum;

import org.jspecify.annotations.NullMarked;
