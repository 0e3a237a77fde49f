/**
 * What every Keelrow process needs to start and talk: its {@link org.keelrow.net.ProcessConfig},
 * its {@link org.keelrow.net.Identity} and a {@link org.keelrow.net.Transport}.
 */
@NullMarked
package org.keelrow.net;

import org.jspecify.annotations.NullMarked;
