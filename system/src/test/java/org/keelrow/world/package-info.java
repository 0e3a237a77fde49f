/**
 * A simulated machine for Keelrow's real programs, on which one seed gives one history. See
 * docs/internals/simulator.md#the-real-processes.
 *
 * <p>{@link org.keelrow.world.Simulation} starts a JVM for each run, with this package on its boot
 * class path. So the package can name only the JDK's classes, and reaches others by reflection.
 */
package org.keelrow.world;
