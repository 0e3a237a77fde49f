# surge-3: marks for a counterparty that was off blocked all of a desk's commands

**Found by** a model that tested 0.7.0. A desk marked 300 forwards 336 times while their other end was off. It could then neither pay another party nor
settle alone.

**Cause.** A contract queued up to 10,000 marks, which suits a burst. Each kept its place among the party's 100,000 commands until the other end came back.

**Fix.** Once a contract's marks have made no progress for a window, a further mark gets `OVERLOADED` if two steps wait. A burst in that first window, or very
many contracts, could still fill the places. So payments and unwinds have a twentieth more, other commands a tenth more, and marks get two thirds of a token's share.

**Other options.** Failing a mark that a later one replaces would leave the latest mark waiting. But it makes a final outcome for a step that an
earlier try may have signed, and a refusal decides nothing.

**Tests.** `LongWaitsTest.marksForAnEndThatIsOffAreRefusedOnceTwoWaitAndTakenWhenItIsBack`, `CallersTest.updatesLeaveRoomForSettlingAlone` and
`SharesTest.marksThatWaitLeaveRoomForOtherCommands` fail without the fix. `CallersTest.marksLeaveRoomForPaymentsAndThoseForSettlingAlone` covers the room for
payments, which the first fix lacked. The script and its control hold.

**Cost.** A contract has an old mark when its other end wakes, until it is marked again. A raw operation of other rules may be a mark, and is counted as one.
