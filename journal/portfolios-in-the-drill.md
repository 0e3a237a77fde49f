# Portfolios in the drill

## The problem

The drill knew only forwards, so nothing had tried thousands of margin steps at once, or after a hub's death. Its audit takes every stake and split
from its own requests. A portfolio's nodes choose both by themselves.

## Auditing steps that nobody asked for

| option | what it costs |
|---|---|
| Believe the state's `paid`, and check that the leases agree | Two ends that share a wrong formula would pass. |
| Replay the first end's events in order | The audit would rest on the order and the words of the events that it should check. |
| Stop the trades around each curve | The race between a trade and a step is what the drill should find. |
| **Find each payment among the model's values** | It tries every trade of a portfolio at every curve, for each payment. |

A payment must equal, to the cent, the gain after some confirmed trade at a curve that counted, and a later lease must have that point's targets.
Payments must come in the order of the trades and the curves. Trades have random prices, so a wrong payment is unlikely to match by chance.
`PortfolioErrorsTest` plants errors of one cent, including one that every document agrees on.

## Counting steps

A step is due by the model, from the lease that backed the portfolio when the curve came to count. Polling 30,000 portfolios would have loaded the nodes
that it timed, so the times come from events afterwards. Those have only a block, and `max_ms` rounds up to its end.

## Approvals

Trust approves nothing in a portfolio, so the drill is both owners. It works an ask's id out from its request's. Reading the other end's asks would add a
query to each trade. A desk that must read them first will be slower by that query.

## What it does not try

No month matures, no limit binds, and nobody waives a call. A portfolio has one index. No act cheats on one.

## Close-outs on a machine that is too small

A day of 30,000 portfolios, meant for 32 cores, was run on 8. The audit was clean, but 5,438 honest portfolios were closed out. Calls had two minutes. The
machine used 6 to 7.4 cores, and by the signatures made about 260 steps a second beside 5,000 marks. About 80 s into that, the busiest hub was killed.

| run on three shared cores | steps done after the first jump | closed out |
|---|---|---|
| 1,500 portfolios, 200 marks a second | 1,500 | 0 |
| 4,000 portfolios, 700 marks a second | 1,490 | 2,510 |

So the close-outs follow the lack of CPU, and profiles of the small runs showed no loop. A step that meets a call does not displace marks, which went
on being confirmed. With a real day a call has 16 hours.

One thing is not explained. After the second jump the large run spent 2.7 ms of CPU for each signature, against 0.4 ms after the first, and refused 87% of marks
for four minutes. It was also judging 32,000 pots then. The small runs cost about as much after either jump.
