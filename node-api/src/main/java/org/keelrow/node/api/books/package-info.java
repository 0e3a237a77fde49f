/**
 * What clients read: a party's contracts, money, positions and statements, and the ledger.
 *
 * <p>{@code MonthValue} in {@code rules} is the one function that values a month. {@code DeskBook}
 * in {@code node-api} answers for any day from today's records and the events since that day, since
 * each step's event has the state before it and each end's has the terms. It keeps the last 45 days
 * in memory for as long as there is room, and reads a record again only after an event about it, or
 * once a day is over. Of a contract's steps it keeps one for each day's end. A report of an older
 * day, or one whose 45 days do not fit its {@code ReportRoom}, sums each contract as its events end
 * it and then forgets it. {@code LedgerCalendar} gives each block its day, and {@code BookDoubts}
 * says why a book may be wrong.
 *
 * <p>A curve's price is for the whole month, with the days that were posted by the curve's date.
 * The other weekdays share what is left of it, and a later value takes the place of its day's
 * share. So a month that has begun moves a little between the day's fixing and the day's curve. A
 * forward with its own pricing dates averages those shares.
 *
 * <p>{@code contract show} gives the price at which a forward settled and, if it matured, each
 * fixing that was averaged. In the API that is the contract's {@code outcome}. Ends that settle
 * early sign a gain and not a price, so the price is worked back from the gain, for a strip on the
 * months that had not matured. None is shown if a collateral ran out, or if no price gives that
 * gain.
 *
 * <p>A strip's gain at its close is shared among its months by the lots that were still open. Any
 * cut of a portfolio's gain is taken from its largest month.
 *
 * <h2>After a stale close</h2>
 *
 * <p>{@code CHANNEL_CLOSED} gives the free balance of the party's own version, and {@code
 * LEDGER_BALANCE} what was paid. {@code PROXY_PAID} gives the stake if the stale version lacks that
 * proxy, the principal that the ledger paid if it paid any, and otherwise 0. The rest is written
 * off once the channel has been empty for two windows and has no unjudged pot, since until then a
 * pot could come back.
 */
@NullMarked
package org.keelrow.node.api.books;

import org.jspecify.annotations.NullMarked;
