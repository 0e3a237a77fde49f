# A keeper restarts while its node and one peer are down

Release 0.7.0 replaced this quorum by [three of four](keeper-quorum.md).

**Problem.** With keeper C away, keeper A restarted on B's pledge only once its running node had told it what was sent. A node starts only with two keepers that count. So if the node was down too, each waited for the other
until C came back. A cannot simply trust B's log: it may have saved entries with C that B never saw, and its own disk may be old.

| option | cost |
|---|---|
| A pledged keeper's vote counts only together with B's (not built) | If B dies just as C returns, a running node stops saving. Today it goes on. |
| A tells B its last entry when it stops in good order (not built) | No help after a crash. |
| **While the node is silent and B's log equals its own, A promises B to take no entries** | One exchange of probes when the node returns. |

After a restart, B's word that it holds such a pledge means that it holds every save, so A counts once it has B's log. A keeper now also has at most one pledge out. With two, one later life could go on by C's word
and leave the idle pledge at B standing for the next. That rule rests on argument.

**Evidence.** The simulation's usual faults come and go within a few ticks. A first profile with long random outages passed 3,000 seeds with either of the two main rules taken out, so it proved nothing.
The profile that stayed follows the story, with random lengths and cuts. It fails at seed 336 if an idle keeper takes entries, and at seed 10 if a restarted one counts before it has B's log. With the rules in, 10,000 seeds pass,
as do 20,000 of the usual profile and 6,666 with a liar.

**What remains.** If the node was running when A stopped, and dies before A is back, both still wait for C. And a lying B can make an A that has lost its disk count early. That is two faults at once, and the node's own disk and C still stand against it.
