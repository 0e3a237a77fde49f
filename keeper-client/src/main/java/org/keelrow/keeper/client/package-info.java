/** A node's log, replicated on its three keepers. Start at {@link KeeperLog}. */
@NullMarked
package org.keelrow.keeper.client;

import org.jspecify.annotations.NullMarked;
