/**
 * Runs parties: routes what arrives, chooses who works next, and holds every effect until its
 * writes are saved. It has no threads, I/O or clock, so a node and the simulator run the same code.
 */
@NullMarked
package org.keelrow.protocol.engine;

import org.jspecify.annotations.NullMarked;
