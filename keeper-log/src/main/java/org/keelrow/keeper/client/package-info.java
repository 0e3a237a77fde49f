/** A node's log, replicated on its keepers. Start at {@link KeeperLog}. */
@NullMarked
package org.keelrow.keeper.client;

import org.jspecify.annotations.NullMarked;
