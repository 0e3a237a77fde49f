# A torn open that went ahead on credit took over two windows to come back

It cost time, and no money.

**How it showed.** The busiest of 60 hubs died among opens, closes and re-routes, with 100,000 contracts open. The last torn lease should be repaid in 70 s,
which is a window of 30 blocks of 2 s and a little. It took 140 s, and the audit was clean. Of 37,368 armed leases all but one were repaid in 4 s, and that one at 62 s.
Another 171 were unarmed. A single window was still open at the end, so it began about 78 s after the exit.

**Cause.** Take a path from Alice through two hubs to Bob.

1. The first hub has credit with the second (`UnarmedLeases`), which therefore passes an offer on and locks its right proxy before it has a left one.
2. Bob signs the term as soon as his proxy counts. From then on he removes it only on a verdict.
3. The first hub dies after sending its offer, and before sending its proxy.

`LeaseClaims.advance` claimed a torn open at once only if the party had signed it, or had a proxy in a claimed channel. Neither was true of the second hub.
So it waited for an end to claim, though the ledger would take its own claim as soon as the dead hub's channel is claimed.

| in the simulator, in blocks after the exit begins | who claims | claimed | refunded |
|---|---|---|---|
| Alice has her proxy with the dead hub | not traced | not traced | 41 |
| The dead hub sent nothing but the offer | Alice | 32 | 63 |
| The same, and Alice then goes away | Bob, a third of a window after arm-by | 40 | 71 |

The last row is within a block of the drill's times. The drill's log does not name its lease, so that match is the only evidence that this was its cause.
Torn moves, other positions on the path and the one slow armed lease were not examined.

**Fix.** A hub that holds a right proxy of an unarmed lease claims it once either of its channels is claimed. The second row then ends within 36 blocks.
That can cost a fee for a lease which the next party has not signed, and would have given up for nothing. One run of the same drill then took 69.1 s, with a clean audit.

**Test.** `TailTest.soDoesOneWhoseProxyTheDeadHubNeverSent` in `sim` is the second row, and fails without the fix.
The other tests of the tail tear a path's first open, when no hub has credit.
