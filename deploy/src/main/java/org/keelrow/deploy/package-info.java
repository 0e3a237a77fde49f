/**
 * From a description of a network to running processes: {@link org.keelrow.deploy.Layout} writes a
 * {@link org.keelrow.deploy.Blueprint} to disk, and {@link org.keelrow.deploy.Fleet} runs one
 * machine's share of it.
 */
@NullMarked
package org.keelrow.deploy;

import org.jspecify.annotations.NullMarked;
