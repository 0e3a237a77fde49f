/**
 * Quotes, and the way of a request to its party and back.
 *
 * <h2>Repeats</h2>
 *
 * <p>A request id has at most one try on its way to the party, which every repeat joins: see {@link
 * org.keelrow.node.api.commands.Try}. It enters the audit trail when it reaches the party.
 *
 * <p>{@code FAILED} is an outcome that the party has saved, or the refusal of an id of which there
 * is no trace, for the request's content or its token's rights. Any other refusal is {@code
 * PENDING}: see {@code Refusals}.
 *
 * <p>A repeat that names its contract by reference means the contract that its first try meant. The
 * node remembers each end's last eight steps on a contract, and other marks for 15 minutes. It
 * remembers an ask that it has turned away for two minutes, in up to 8 MiB and not across a
 * restart.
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
