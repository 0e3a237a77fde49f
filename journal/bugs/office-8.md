# office-8: ten seconds of a slow clock across a midnight rewrote two closed days

**Found by** a model, on running processes. It was what [skeptic-2](skeptic-2.md) had left open. The replicas' clock was put back three days, to five seconds before a midnight, and was put
right ten seconds later. The first day then had all three days' lots, and the second a loss of $110,000, with no warning.

**Cause.** Each midnight was judged alone, by the last block that passed it. A slow clock that ran through one looked like a right clock after a fast one.

**Fix.** `LedgerCalendar` judges each step back once, and [dates the wrong spell by the blocks before it](../days-and-doubts.md#a-wrong-clock). Books, statements, `profit` and `hub interest` all take their
days from it. Where it cannot tell which spell was wrong, the book says that it is in doubt.

**Test.** `LedgerCalendarTest` has the case, and sweeps 700 wrong spells for a closed day that changes with no doubt. `BookDaysTest.soIsAClockThatHasGoneBack` and `CurvesOnNetworkTest` check that the doubt is told.

**Cost.** A statement's row from a wrong spell no longer has the time of its event, which stays the ledger's own.
