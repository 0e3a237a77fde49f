/**
 * Quotes, and the way of a request to its party and back.
 *
 * <h2>Repeats</h2>
 *
 * <p>A repeat that names its contract by reference means the contract that its first try meant. A
 * token that lacks a command's role gets {@code PENDING} with {@code FORBIDDEN} if the party
 * already has that request's id, since an earlier try may have happened. The node remembers each
 * end's last eight steps on a contract, and other marks for 15 minutes.
 *
 * <p>A post of fixings or of a curve, a sponsorship or a withdrawal may reach the ledger in parts.
 * Once one part is there it can no longer fail, and is pending until the rest is.
 *
 * <p>A quote is saved at the keepers before it is shown, so it outlasts a restart. A trading
 * token's deal counts once, however often it is repeated. One that fails stops counting, except for
 * 24 minutes of interest on any lease that it had begun.
 */
@NullMarked
package org.keelrow.node.api.commands;

import org.jspecify.annotations.NullMarked;
