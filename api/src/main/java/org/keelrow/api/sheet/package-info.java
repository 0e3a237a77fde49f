/**
 * CSV files as spreadsheets save them. What could be read in two ways is refused.
 *
 * <h2>Cells with two readings</h2>
 *
 * <p>A slip in one cell can make other rows bad, but never changes what they mean.
 *
 * <p>{@code 1,250} and {@code 10.285} are read by the decimal mark that two of these three point
 * to, provided that no amount in the file has the other mark:
 *
 * <ul>
 *   <li>The separator. Semicolons go with a decimal comma, and commas and tabs with a point.
 *   <li>The unit. Three digits are decimals in a price a tonne, and thousands anywhere else.
 *   <li>Two other amounts that can be read in only one way.
 * </ul>
 *
 * <p>{@code 03/04/2030} is read in the order that two other dates of its column show, and {@code
 * 03.04.2030} with its day first, provided that no date there disagrees. {@code 24-Mar-30} has its
 * day first if its column has several such dates and only that puts them all in the last 31 days,
 * or if two of them would otherwise be over a year ahead.
 *
 * <p>A time with a zone makes a date an instant, and {@code 2030-05-31T23:00Z} is 1 June in London.
 * Such a row is bad until {@code --time-zone} says where its days are counted. Without that option
 * a midnight stands for the date that is written. With it, a midnight that would change its day is
 * bad, unless its column has other instants.
 *
 * <p>A month that is written as {@code 01/03/2030} is read in the stated order, or else in the one
 * that makes it a first day, provided that no cell of its column disagrees. If its other reading is
 * within 31 days of today, two cells must show the order.
 *
 * <h2>Other columns</h2>
 *
 * <p>A reader states what it takes each row for with {@link Row#mustMean}. Each other cell must
 * then agree with that, or be listed as ignored in the file's {@link Reading}, or it stops its row.
 * These columns are understood if they hold what follows them.
 *
 * <ul>
 *   <li>{@code status}, {@code state}, {@code action}, {@code event}, {@code transaction type}: a
 *       word such as {@code live}, {@code new} or {@code NEWT}, or for a price {@code final}. A
 *       word such as {@code cancelled}, {@code void} or {@code EROR} cancels the row.
 *   <li>{@code cancelled}, {@code deleted}, {@code void}: yes or a tick, which cancels the row, or
 *       no.
 *   <li>{@code currency}: {@code USD}.
 *   <li>{@code type}: {@code forward}, {@code FFA}, {@code swap} or {@code future}, or for a price
 *       a word such as {@code spot} or {@code settlement}.
 *   <li>{@code product}, {@code instrument}: a word such as {@code FFA}.
 *   <li>{@code strike}, {@code premium}: nothing, or 0. {@code put/call}: nothing.
 *   <li>{@code side}, {@code lots}, {@code quantity}, {@code unit}, {@code month}, {@code period}:
 *       what the row or its contract has. A size is in the unit that its cell, its heading or a
 *       column such as {@code Qty Unit} states, and otherwise in lots or tonnes. A strip's may be
 *       for one month or for all. A fixing's period must hold its date.
 *   <li>{@code index}, {@code route}, {@code counterparty}, {@code cpty}: that of the row.
 * </ul>
 *
 * <p>Under any other heading, a month, a quarter or a year must be the row's own, also among other
 * words. A date is understood if it is the period's first day, or from the 20th of its last month
 * on, or the date of its curve or fixing. Any other contradicts a curve's row, and one from the
 * 20th of the month after the period on contradicts any row.
 *
 * <p>A row under a second header that differs from the first is bad too. A word such as {@code
 * cancelled} still cancels its trade, unless that header has {@code trade_id} in another place. A
 * yes or a tick does so only if both headers have {@code trade_id} and its column in the same
 * places.
 *
 * <h2>Doubts</h2>
 *
 * <p>Free text can put a row in doubt, and nothing else in the file lifts that. A word in a remark
 * stops its row, one in a title or caption stops the rows under it, and one in a line of sums or
 * under the last row stops them all. The names of trades, parties and indexes in their own columns
 * raise no doubt, and no doubt stops a cancellation. A word that is known to cancel a row, or to
 * mean an option or another currency, cannot be accepted in a status, type or currency.
 *
 * <p>An exporter's digits past the fifteenth are dropped. A file with a cell of several lines that
 * holds a row's separators is refused, since that is what two stray quotes make.
 */
@NullMarked
package org.keelrow.api.sheet;

import org.jspecify.annotations.NullMarked;
