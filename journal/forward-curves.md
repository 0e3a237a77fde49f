# Forward curves, and the result of any day

## The problem

Release 0.8.0 valued every later month at today's index. With the index at $14,000, a third quarter that was bought at a fair $24,000 at once showed a
loss of all its collateral, raised `COLLATERAL_LOW`, needed `--confirm`, and was refused to trust and to trading tokens. The only other figure came from
signed marks, which need the other firm, move no cash, and disagreed with the first. `positions` had no date, no CSV and no result for the day. A model
that tried the release as a customer put this among the reasons not to use it.

## How a curve gets onto the ledger

| option | for | against |
|---|---|---|
| A new ledger item that holds a whole curve | One transaction, and few bytes | A new rule, snapshot and price, and nothing else needs it. |
| **Ordinary fixings, and a seal** | No change to the ledger or to anything signed | Ten cents a price, so $9.70 a day for four indexes of 24 months |
| Ordinary fixings with no seal | The least code | A curve takes several transactions, which land in any order. Readers would value a book on half of one. |

The design named the prices `INDEX/F` and the seal `CURVE`. But a publisher may already have an index with such a name, so they also got units that no
request can give. That makes them invisible to `forward.2`, to the check of an index's name and to `ListFixings`, whose users expect no future dates.

The seal is sent by the publisher's node, and not by the command line. So a program needs one request, and a crash between the prices and the seal is
finished at the next start. The seal's value is the curve's date, which the design did not have. Without it a curve that is posted the next morning
falls into the wrong day, and no spreadsheet agrees with either day.

My first thought was to post only the prices that changed, as for fixings. That loses each price's date, which the next section needs.

## What a month is worth

For a month that has not begun, the answer is the curve's price. The current month was the hard case, since an exchange's price for it includes the days
that are already fixed.

| option | what goes wrong |
|---|---|
| The curve's price stands in for each missing date | Fixed days count twice. With half a month at $14,000 and a price of $21,000, a trade at the curve loses $3,500 a lot. |
| The curve's price, until the month matures | If the files drop the current month, its value sticks while the index runs away, and no alert comes. |
| **The other days share what is left of the price** | Nothing that I found. It is exactly the price on the curve's day, and becomes the average as the values come. |

The shares are whole cents, and the odd ones are dealt out, so that the average is the price to the cent. A quarter's price is spread over its months
in the same way. That also gives a value for a forward with its own dates, with no second rule. So `Pricing` has one loop, in which the curve only
changes what stands in for a missing date, and all four of the ways in which trust weighs a price got the curve at once.

Trust needs both the newest curve and the one that has stood for four hours. For a month's first curve there is no older one, and falling back to the
index would have doubted every fair trade for four hours. So the first is taken at once, as an index's first value is.

A publisher may try curves once and stop. I first let a price lapse when the index had a value over 30 days newer. But one value with a wrong year would
then have ended every curve for good, and so would a rehearsal that posts a later month's values. It now lapses after 20 separate postings.

## The result of an earlier day

| option | cost of today's result | what goes wrong |
|---|---|---|
| Save the positions each midnight | One read | A node that is off has no midnight, and desks may be off for two weeks. A late curve cannot be taken in. |
| Events carry the state after each step, and are replayed from the first | All history at each start | That grows for ever, and contracts of 0.8.0 have no such events. |
| **Events carry the state before, and are undone from today's records** | The records, and today's events | An old day costs all the events since. |

An end's event also carries the contract's terms, since its record is deleted after 90 days. A step's event grows by about 20 bytes and an end's by about
80. Marks have no event and need none, because no result goes by them. A running balance has a step for each payment, so it keeps no state in them.

`GetPositions` stays as it was, since programs read its marks. It must read every record, because a mark leaves no event. `GetBook` is new, and reads a
record again only after an event. Its query could not be added to `GetPositions` without changing that call's request type in every Java program.

Where there is no curve, the marks are still shown beside the result, since they are then all that a desk has for a later month.

## Timings

Milliseconds over five calls by curl, on a whole network of ten processes that shared three cores with other work. The trades were on four indexes and
24 months, and a fifth were quarters. `cli/src/test/timing/book` makes such a book from blotters. For the larger one I stopped it after about 10,000 rows,
and opened the rest through the API, so only those rows had a book.

| call | 100 trades | 42,200 trades |
|---|---|---|
| `GetBook`, the first after a start | 271 | 1,116 |
| `GetBook` | 35 to 98 | 77 to 123 |
| By book | 27 to 55 | 101 to 182 |
| With 30 days | 48 to 55 | 123 to 176 |
| As CSV, by all four groupings | 27 to 47 | 150 to 249 |
| `GetPositions`, which reads every record | 32 to 56 | 641 to 822 |
| `keelrow positions` | 858 to 945 | 979 to 1,116 |
| `keelrow --version`, which is Java's start alone | 834 to 1,126 | 895 to 1,336 |

The goal was 100,000 trades in under a second, and that size was not run, since these cores opened only about 125 trades a second. In proportion it
would take 0.2 to 0.6 s. The first call after a start would take over 2 s, and so miss the goal. So would a desk's first table while one of its months
has no curve, since the marks come from `GetPositions`.

## What is left

- Steps from before the upgrade cannot be undone. A report counts the contracts that this may affect.
- A trade that was opened by hand has a book only once a blotter row with its id is imported.
- A file with a column for each index is not read.
