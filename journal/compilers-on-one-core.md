# Compilers on one core

**Problem.** On [115 machines](a-hundred-machines-for-0.9.0.md) a traders' node that had lost power served again after 15 to 26 s. But its core then stayed full
for 60 to 140 s, under a load that had left two fifths of it idle. Such nodes appear to have been the exit's tail. On one, the optimising compiler (C2) had 5% of
the core for those two minutes, and 81% as soon as the load ended. It runs at a niceness of 7. Until it is done, hot methods run in the quick compiler's (C1)
code that profiles them, which keeps the core full, which keeps C2 waiting.

**Method.** The same machines ran 20,000 updates a second on a book of 100,000. Twenty-three traders' nodes were killed at once and started again, with one of
four settings each, and watched for 125 s. There were two such rounds, which were not audited. Each cell is the median of five or six machines, with the worst
in brackets. Times are from the kill, and the idle share was read every 12 s.

| setting | serves, s | its core is a tenth idle again, s | mean update since the start, s | machines that refused updates |
|---|---|---|---|---|
| As built | 13 (16) | about 105 (never) | 2.8 (3.7) | 0 of 5 |
| C2 at the usual priority | 13 (19) | about 60 | 3.3 (4.6) | 0 of 6 |
| C2 above the workers, which needs root | 17 (20) | about 45 | 3.3 (6.7) | 3 of 6 |
| C1 alone | 11 (12) | about 25 | 1.6 (2.1) | 0 of 6 |
| Second round: fewer methods profiled at once (`Tier3DelayOn=1`) | 12 (13) | about 75 (never) | 2.1 (3.4) | 1 of 5 |
| No profiles from the cache (`-AOTReplayTraining`) | 14 (14) | about 65 | 3.8 (5.8) | 2 of 6 |
| Both of those | 15 (17) | about 110 (never) | 6.8 (14.4) | 4 of 6 |
| C1 alone, again | 9 (11) | about 25 | 1.2 (1.7) | 0 of 6 |

**What I chose first.** I gave a node on one core C1 alone. Once warm, those machines were about 22% idle, and those with optimised code about 32%. I took
that for a fair price. Then the full market ran on 115 new machines with that build, 99beaaed.

| one run each, on different machines | with C2 | C1 alone |
|---|---|---|
| The book, s | 1,038 | 1,182 |
| Its opens that never succeeded | 56,556 | 84,327 |
| The median traders' machine at peak, busy | 65% | about 83% |
| Updates at peak: p50; p99, ms | 41; 156 | 93; 1,665 |
| Refused of those 601,082, with no fault | 0 | about 14,500 |

That run's hosts also took more from a few machines, up to 58%. But the median rose too, and the slowest traders had no room left.

**Choice.** Nodes keep both compilers, and [the patch](alternatives/quick-compiler-alone.patch) is the loser. It shortens a bad minute after a rare restart, and
costs every machine a fifth of its core all day. So a restarted node on one full core is still slow for a minute or two. The best trial that keeps C2 was
`Tier3DelayOn=1`, whose gain was within the spread. Compiling the cipher first, as keepers do, has not been tried on such machines.

**Wrong guesses.** I expected a higher priority for C2 to be the cure. It has about 20 s of work, and whenever it does that, requests wait. I then expected
less profiling to give C1's start and C2's end, but it only put the end off. [An earlier page](cold-processes.md) had dropped C1 alone for its warm cost, and was
right. My trial compared it with nodes whose C2 had not finished, which hid half of that cost.

**The rest of the run with C1 alone.** Its audit was clean, over 8.7 million operations. The exit took 104 s, with nine tenths repaid by 21 s and 99.6% by 43. At peak the p99 ended at 1,906 ms, with 14,864
updates refused, and 113,030 more were refused in the exit. About 74,000 replies were still owed 100 s after the load had ended, for [reasons found later](late-peers.md).
[Later runs](where-the-time-goes.md) traced the exit's tail to slow hubs, and not to restarted traders.
