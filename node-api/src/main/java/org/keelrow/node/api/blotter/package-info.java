/**
 * A desk's blotter: its files, its saved rows, and their matching with the other end's.
 *
 * <h2>Finer rules</h2>
 *
 * <p>docs/reference/files.md has the rules that users need. The two nodes work out the maturity by
 * themselves, and their results may be 12 hours apart. A row waits while its node's clock is over
 * an hour from the ledger's time. A row remembers the last 32 sets of terms that were cancelled,
 * and an amended row stands no longer than its earlier terms did.
 *
 * <p>An import that was cut short is safe to repeat. A contract already opened by hand, with that
 * counterparty and reference, is taken as the row's. So a cancelling line withdraws an offer made
 * by hand, and is bad once that has opened. A cancelled or expired row changes its state if a
 * person opens its trade.
 *
 * <p>A purchase that had no path at its import, or that a release before 0.9.0 saved, takes the
 * price of its first path. If any hub has raised its rate or begun to lend by then, it waits for
 * {@code --accept-rate}.
 *
 * <p>If both sides entered a sale, the nodes tell each other by a <i>notice</i>, which is an offer
 * that locks no money and cannot open. A rejected offer is made again when either side enters or
 * amends its row, and otherwise after 8 days. One that fails for another reason is made again after
 * a pause, which grows to 12 hours. If a row ends or gets another counterparty, the former one is
 * told by a similar notice, and its own row waits again.
 */
@NullMarked
package org.keelrow.node.api.blotter;

import org.jspecify.annotations.NullMarked;
