# Portfolios in the API and the book

## The problem

[The core](portfolios.md) nets trades into lots and one sum of cash, and pays gains out as it goes. Everything that a desk reads was built for forwards,
which keep their own price and pay once. Left alone, `positions` would have left a portfolio out without a word, and a contract's `value` would have
been 0 for any portfolio with lots.

## What a month has gained

The state cannot say, since its cash belongs to no month.

| option | what it costs |
|---|---|
| One row for each portfolio, from its state | It needs no history, but a portfolio's lots would not net against forwards, and no result could be given by month. |
| Carry each month at its price at the start of the range, as a futures statement does | It reads only the range's events. But `unrealised` and the average price would then change with the range, and mean something else than for a forward in the same row. |
| Keep each month's cost in the party's record | It reads nothing. It is a new stored format, and gives no earlier day. |
| **Add up the `TRADED` events since the open** | The first report after a start reads all the party's events since its oldest portfolio opened. Later ones read only what is new. |

The node keeps each month's lots, cost and realised gain at the end of each of the last 45 days and of any day that is asked about, so a day is one look-up for each month. An
older day reads the events again. It first kept them after every block, which [killed a node](bugs/brink-6.md). The first read takes
[one or two seconds](large-books.md) for 100,000 trades. If that hurts, the third option is the way to bound it. If an event is lost, the report leaves the portfolios out and says so.

Netting is at the average cost. First in, first out would keep every open trade, and gives the same result for each day. The cost is kept in whole
cents and not as a price, so rounding only moves a cent between `realised` and `unrealised`.

Payments do not enter the result at all. They move a gain that the months already have, and the statement books them.

A running portfolio's months are not capped by the stakes, since the next margin step normally restores those. A cut is known only at the close, and
belongs to no month. It goes to the largest, so that the rows still add up to what was paid. The close is dated at the maturity and not at the payout.
Otherwise a winner that is off would see its result follow curves that no longer count.

## Two prices

The book uses the one function that values a forward's month, so one row has one price. The margin uses the curve that counts, which is four hours
older. `portfolio show` has the second, since that decides calls and payments.

## What refuses

| what | why it is not made to work |
|---|---|
| `GetPositions` | It sums signed marks, and a portfolio has none. A new field that counts what is left out would go unread by the risk feeds that exist. |
| Trading tokens | A daily limit on notional does not bound a loss, which can grow to the portfolio's limit with no further trade. That needs a right of its own. |
| Blotters | Matching assumes that a row is a contract, from the offer to the notices. A portfolio also takes one trade at a time, so its rows need a queue. |

## Repeats

An open's terms name a curve, a month and a cut-off, and all three are in its address. If the node chose them, a repeat after the next curve would be
another request. So `DraftPortfolio` fills them in, and the client keeps its answer, as it keeps a forward's cut-off.
