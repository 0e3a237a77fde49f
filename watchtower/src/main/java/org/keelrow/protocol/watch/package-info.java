/** The watchtower: which saved documents a keeper shows the ledger, and when. */
@NullMarked
package org.keelrow.protocol.watch;

import org.jspecify.annotations.NullMarked;
