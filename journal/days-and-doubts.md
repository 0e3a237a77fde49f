# Which day a figure belongs to, and when it is in doubt

## The problem

A figure must be right for the day that it names, or say that it is in doubt. Testers showed that [two ends could date one step days apart](bugs/office-11.md), that [a wrong clock could rewrite closed days](bugs/office-8.md),
and that [a doubt did not reach a spreadsheet](bugs/known9-10.md). Three reports also had three rules for a block's day.

## Steps

| option | what goes wrong |
|---|---|
| Date a step by its event, and doubt the days for which an end was off | Those days could never be closed. |
| Backdate the event | Events are in the order of their blocks, and money that came meanwhile is booked first. |
| Let each end date it by its own signature | An acceptor that is paused across midnight has it a day later than the proposer. |
| Put the date in the signed version | It changes what is signed and what the ledger reads, and protects nobody before edition 6. |
| **Let the proposal name the block of its signature** | The acceptor has to bound what it is told. |

The last was built. I first chose the third, and dropped it on seeing that it broke a case which had been right. A proposal already had a field for the block that it relies on, so 0.9.0 reads it. The acceptor takes
no block before its contract's last progress, so a cheat cannot move a trade to before its approval. The ends can therefore still differ if the contract made other progress while the proposal was on its way, or if
the proposer runs 0.9.0. The simulator's audit allows them the four windows after which an unanswered step is claimed.

## A wrong clock

A right clock never goes back, and an outage looks like a clock that became fast. So a step back either ends a fast spell or begins a slow one, and the times alone cannot always say which.

| option | what goes wrong |
|---|---|
| Judge each midnight alone | That was the bug. |
| Always take the shorter spell for the wrong one | A clock that had been two hours fast for a year would have all those days moved, a year later. |
| Doubt every day that a step back covers | Seconds of a clock that is a month out would spoil a month's reports for good. |
| **Drop the shorter spell if it lasted at most a day, or as long as its error, and otherwise doubt** | A longer spell leaves the days near it in doubt for good. |

A step back that is undone within an hour counts as a slow spell even if it is the longer, and is then in doubt too. Steps of under a minute are left alone. A statement has no place for a doubt, so where the
calendar cannot tell, it still dates each row by the ledger's time.

## Doubts

The node words each doubt once, in `BookDoubts`, and clients only show the words. The CSV has them in a last column, and has one empty row if it would otherwise have none. Refusing a doubtful report was the other
option. It lost because a desk needs its open positions even when yesterday's end is uncertain.

## Smaller wrong answers, found by reading

- `hub interest` counted days in blocks from the ledger's start, so they drifted from the statement's with each outage. `BookDaysTest.interestHasTheSameDays` checks that they no longer do.
- The book valued a portfolio's later month as a forward's. So a month that curves left out jumped to the index while its margin kept the old price, and a half day's odd cent was rounded the other way.
  Until a month has values, the book now uses the margin's price (`MonthsTest`).
- Two publishers' rows of one index looked alike in `positions` and in `risk_feed.py`. They now name the publisher and the unit.
