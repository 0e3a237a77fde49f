/** The keeper server: backup and watchtower for many nodes. Start at {@link KeeperServer}. */
@NullMarked
package org.keelrow.keeper;

import org.jspecify.annotations.NullMarked;
