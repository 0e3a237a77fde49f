# A core for six milliseconds

**Problem.** After [the crew](crew.md) and [the keepers' changes](keeper-merges.md), 20,000 updates a second took about 8
cores, down from 11. But the median had risen to 14 ms and p99 to 25 or 30, against a goal of 25. Each of those changes
had saved wake-ups by waiting a little, and an update passes each wait three or more times.

**Options.** 200 hubs, 30,000 traders and 120,000 contracts, alone on 32 virtual cores. Three alternating runs each:
the median, with the worst in brackets. Every audit was clean.

| | thrifty | prompt |
|---|---|---|
| The third keeper gets an entry | within 20 ms (`alternatives/keeper/lazy-third.patch`) | at once |
| A busy keeper syncs at most every | 1 ms | 0.25 ms |
| Another thread is woken after | 0.5 ms | 0.2 ms |
| A commit waits for other shards for | 1 ms | 0.5 ms |
| Even updates: cores | 8.1 (8.9) | 8.9 (9.9) |
| p50, ms | 14.3 (15.3) | 10.9 (11.7) |
| p99, ms | 25.0 (26.8) | 19.2 (21.0) |
| Skewed updates: cores | 7.2 (8.1) | 8.1 (8.7) |
| p99, ms | 25.9 (30.2) | 19.6 (21.7) |
| 3,000 opens a second: p99, ms | 241 (457) | 234 (389) |

**Choice.** Prompt. Neither side reaches 6 cores, and only this one meets the latency. With three copies under way, a save
also waits for the faster two keepers and not for a fixed two, and the third's watchtower is never 20 ms behind. The four
changes were timed together, so we do not know each one's share.

**Once more, for six cores.** With [reads from the heap](node-store.md), on 120,000 contracts and a busy machine, one run each:

| | cores | p50, ms |
|---|---|---|
| As shipped | 8.7 | 8.3 |
| Two trader processes, not four | 7.8 | 11.2 |
| Commits every 2.5 ms, syncs every 0.6, a thread woken after 0.6 | 8.5 | 14.7 |
| Both | 6.9 | 16.0 |

Doubling the median does not reach six cores, so nothing changed. The crews cost 4.5 to 5 cores in every row, of which signatures are 2.5.

**No result.** The first seconds of an exit take code paths that the compiler has pruned, and it then used about 4 cores to
compile them again. We turned that pruning off (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`). In three
alternating runs, the p99 of updates in an exit was 191, 296 and 731 ms, against 170, 353 and 1,055. The spread followed
the host's other tenants and not the flags, so we left them out.
