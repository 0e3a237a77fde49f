/**
 * A simulated machine for Keelrow's real programs, on which one seed gives one history. See
 * docs/internals/simulator.md#the-real-processes.
 *
 * <p>{@link org.keelrow.world.Simulation} starts a JVM for each run, with this package on its boot
 * class path. So the package can name only the JDK's classes, and reaches others by reflection.
 *
 * <p>Odd seeds run the promise check, and even ones a drill that is drawn from the seed. In a
 * <i>spell</i>, one process has a hung disk, a slow disk, a slow processor or a thin line. Three
 * kills in four are losses of power, which undo writes that were not synced. {@code
 * -Dworld.trace=FILE} writes every step and byte, and {@code -Dworld.stacksAtMs=TIME} every
 * thread's stack.
 *
 * <ul>
 *   <li>The time, a timeout or a random number: one from the queue of events, or from the seed. See
 *       {@code Time}, {@code Chance}.
 *   <li>A thread: a virtual thread. Each <i>step</i>, from one wait to the next, is drawn at random
 *       from those that are ready. See {@code Threads}, {@code Monitors}, {@code Program}.
 *   <li>A socket: a simulated one, under the real Netty, Armeria and Ratis. See {@code Sockets},
 *       {@code Wire}.
 *   <li>A file: a real one, whose unsynced writes are remembered. See {@code FileCalls}, {@code
 *       Disk}.
 *   <li>RocksDB: the real one, whose log a loss of power cuts. See {@code Rocks}.
 *   <li>TLS or ECDSA: a stand-in that shows certificates and hides nothing. See {@code PlainTls},
 *       {@code HashedSignature}.
 * </ul>
 *
 * <p>A step takes about 20 µs whatever it does. Making, renaming and deleting a file are durable at
 * once. All processes share static fields, and have no host names.
 */
package org.keelrow.world;
