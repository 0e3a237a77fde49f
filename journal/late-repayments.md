# Late repayments go first, and old requests come back later

**Problem.** A traders' node that restarts on a slow core, under most of the load that it can bear, did not recover for minutes. In an exit it repaid its hubs after 57 s, where a healthy node took 6.

**Method.** [The scenario](alternatives/cold-exit.toml) has two traders' nodes with 400 parties each, 24,000 contracts and 600 updates a second. One node is pinned to a core of which a real-time loop takes
three fifths, and the load then uses 85% of the rest. It is killed, serves again about 35 s later, and 60 s after the kill the busiest hub is left with 9,000 leases. The machine was crowded.

**What the profile showed.**

- The outage left 45,000 requests in doubt, which their client must repeat until each has an outcome. The two nodes refused them 1.4 million times, since each was told to come back in a second.
- The peer repeated its proposals, and the slow node shed 335,000 messages. [Another page](late-peers.md) has that.
- The backlog, which holds repayments, had a third of the parties' thread. Nearly a quarter of that went on rebuilding the warnings of low collateral.
- Each stream walked all of its waiting requests ten times a second, which took 6% of the node.

**Choice.**

| change | cost |
|---|---|
| The time to retry is a quarter to three quarters of the request's age, counted up to 30 s. | The last request of an overload may wait 22 s while the node is idle. |
| Once a node has been repaying for 4 s without a rest, its backlog gets four fifths of the time. Warnings and sweeps wait meanwhile. | Updates on such a node get a fifth. |
| A stream keeps its requests in the order in which their waits end. | None |

| build, once each | repaid, s | replies owed when the load ended | until the last, s |
|---|---|---|---|
| Before | 57.0 | 47,000 | 165 |
| These changes alone, in a first form that began at 6 s and left the warnings alone | 65.6 | 55,000 | 185 |
| That form, with the pacing of late peers | 34.9 | 4,700 | 25 |

The new share was then timed by itself, on a build with all the other changes. Two pairs ran side by side, and swapped their cores.

| | repaid, s | updates done in the 45 s of the exit |
|---|---|---|
| A third of the time | 26.3, 32.4 | 8,325; 5,260 |
| Four fifths when late | 15.6, 37.2 | 16,361; 2,616 |

**So its own gain is not shown.** It lies within the spread, and nearly all that was gained came from the pacing of late peers. We kept it because issue 52 puts repayments before new work, and
`RunQueueTest` shows that it does that. It was part of why other updates' p99 in an exit doubled on one large machine, and [it now begins later](lanes-in-an-exit.md). The other two changes were not timed alone.

| option that was not built | why not |
|---|---|
| Never refuse a repeat, since a refusal cannot end it | Each wait that elapses would add another copy to the queue. |
| Drop a try whose wait has elapsed | A client may send with a short wait, and ask for the outcome later. |
| Give each refusal the next free moment | Refused first tries mostly never return, so the moments would run far ahead. |
| Four fifths from the first repayment | On one large machine an exit is bound by CPU, and every update in it would queue. |
| Native code for the digest, which is slow until it is optimised | It was 5% of the cold node, and our library has no AES in counter mode. |

**Wrong guesses.** We expected cold code to be the cause, and it was the repeats. We then expected these changes to help by themselves. They did not, while the peer's repeats still filled the core.
Our first rule for putting off chores also kept a party from answering the ledger for 4 s, which a second model saw by reading.
