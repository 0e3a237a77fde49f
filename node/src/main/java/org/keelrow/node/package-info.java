/**
 * Runs parties on real threads, sockets and disks. {@link org.keelrow.node.Node} wires the parts,
 * and {@link org.keelrow.node.Host} is what the client API sees of them.
 */
@NullMarked
package org.keelrow.node;

import org.jspecify.annotations.NullMarked;
