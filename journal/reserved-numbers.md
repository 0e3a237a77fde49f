# Saving a proposal first, or reserving its number

**Problem.** An update waits for three saves in a row: the proposal, the acceptance and the complete
version. The first is there so that a party which crashes knows what it signed. If each save also
reserves the party's next number, that proposal can leave at once and never be written.

**Measured** with both built on the real `Party` ([harness and patch](alternatives/party/README.md)).
Each cell is saved first / reserved; times are simulated milliseconds, and counts are for each update.

| marks | round trip | p50 | p99 | saves | bytes saved |
|---|---|---|---|---|---|
| even, 20,000 a second | 0 | 12.7 / 8.7 | 15.0 / 10.5 | 3.00 / 2.00 | 1,306 / 771 |
| | 80 | 92.8 / 88.7 | 154 / 148 | 2.97 / 1.99 | 1,333 / 795 |
| Zipf 0.99, 20,000 | 0 | 13.3 / 9.3 | 21.7 / 21.4 | 2.26 / 1.63 | 1,075 / 713 |
| | 80 | 98.0 / 97.2 | 180 / 179 | 1.66 / 1.16 | 810 / 524 |
| one contract, 5,000 | 0 | 16.8 / 16.8 | 22.5 / 22.6 | 0.05 / 0.05 | 45 / 45 |
| | 80 | 137 / 137 | 180 / 181 | 0.00 / 0.00 | 19 / 19 |
| sparse, keepers 80 ms away too | 80 | 333 / 249 | 335 / 251 | 3.00 / 2.00 | 1,363 / 808 |
| sparse, after both ends restart | 80 | 92.7 / 181 | 95.0 / 184 | 3.00 / 4.82 | 1,366 / 2,231 |

Signatures and bytes sent are the same, except after a restart: 3.88 made and checked for 2, and 595
bytes for 314. Opens are unchanged.

**What reserving must give up or add.** A reserved number keeps rule 1. But after a crash the party no
longer knows *what* it signed, and rules 2 and 6 are about that.

| need | why |
|---|---|
| Only marks may leave unsaved. | Rule 2: the party must be content with a version that it has forgotten. Rule 6: it must know every lease that a version could name, and whether it signed a settlement. A retried payment would also be paid twice. With any step allowed, 22 of the simulator's first 5,000 seeds end with payments that differ from those reported. Channel versions all move money, so channels gain nothing (argued, not built). |
| The base must be saved. | Signing revokes everything below the base. A party that came back with an older version would claim with it and lose its bond. So a busy contract, whose base is always being saved, gains nothing. |
| A count of restarts, in the party's record and each contract's. | It tells a number reserved by this run from one that an earlier run, or a fenced copy that still runs, may have signed. Without it, 4 seeds sign two versions under one number; in three, one is a settlement. |
| After a restart, an empty version above the reserved number comes before any other. | The forgotten version could outrank what the other end proposes. Nobody knows which contracts have one, so each pays a round on its first use. |
| A new message, which hands a complete version back to its proposer. | If the other end accepted the forgotten version, the two have different bases and ignore each other for ever. |
| A way out of the host that waits for no save. | Today nothing signed leaves before its save, which is checked in one place. The patch adds this to the simulator and not to the node. |

With all six, the patch passes those 5,000 seeds.

**Choice.** Saving first, and not because it is faster. While nobody restarts, reserving wins on marks:
4 ms, a third of the saves and 41% of their bytes. It does nothing for payments, opens or the p99 of
skewed traffic, it doubles each contract's first update after a restart, and it puts an exception
into rule 1. Take the patch if writes limit the rate of marks, or if keepers are far away.

## On the engine

Small machines and far keepers meet that condition, so the design was built again on the real engine. [That patch](alternatives/unsaved-marks.patch) applies to `ee049096`, and is **not in the product**. The first patch could not be used as it was, since request ids are now exact, and a mark can pay in a `forward.1`.

| design | verdict |
|---|---|
| The other end signs first, on an unsigned request | Three round trips with nothing forgotten. But a read at that end can miss a confirmed mark, and there are still three saves. Not built. |
| The other end rolls a forgotten version back | No new message. But its reads would show a mark that no history has. Not built. |
| **One mark leaves unsaved, and a reminder gives back the version and the step** | Built, as the patch. A mark's first use after a restart takes no extra round, as it did in the first patch. Other steps take one. |

In it, only `forward.2` and `strip.1` reserve. Their marks never pay, so a forgotten one is no option (promise 10) and changes nothing that an ask rests on (promise 8). No node of 0.4.0 holds such a contract.
An old or empty disk is restored from the keepers, which have the count of starts. A watchtower has nothing new to do, since signing the mark revokes only what is below its saved base.

**What the simulator found.** The first draft passed 1,500 seeds. `Amnesia` then killed an end just as its mark had left, and 139 of 1,050 schedules reached a reminder.

| seed | fault | in the patch |
|---|---|---|
| 309 | A recalled mark was confirmed, and a cheat then claimed with a higher version that the end had signed without it. | Nothing is decided until a version outbids that one. |
| 648 | A mark that a cheat had refused was told that it failed, although the recalled version had it. | The same. |
| 2007 | A cheat changed the id in a reminder, so the mark acted twice. | The mark carries a tag: 53 bits of SHA-256 over a secret, the version and the id. The secret is a signature that never leaves. |

**Measured** against its parent, in turn and three times each, by [this method](update-costs.md). Each cell is the median, with the range in brackets. The host was not quite steady.

| | saved first | reserved |
|---|---|---|
| CPU, µs an update | 475 (458 to 504) | 506 (496 to 524) |
| Of that, the traders' network threads | 54 | 76 |
| p50, ms | 17.2 (16.7 to 19.6) | 14.4 (14.0 to 18.3) |
| p99, ms | 32 (29 to 75) | 26 (26 to 35) |
| p50 with 200 ms between all processes, at 100 updates a second, ms | 815 | 612 |
| Keepers' logs, KB an update | 5.4 | 3.6 |
| All files, as charged to threads; only the parent wrote a keeper's sorted file in the phase, at 0.6 | 7.2 | 4.8 |
| The device's own count, KB | 7.9 (7.6 to 8.0) | 7.6 (7.6 to 7.7) |

So it takes three round trips for four, and a third off the logs. It saves no CPU, although one run on a busy machine had suggested 9%. Probably marks that wait for no commit share fewer frames.
The device's count hardly fell, probably because the smaller logs were [still being filled with zeros](update-costs.md#by-the-devices-counters).

**Why it stays out.** After a crash the two ends can show different marks until the contract is next used. If it freezes at the forgotten version and the other end stays silent, the mark's repeat gets `TOO_OLD`.
And the tag is cryptography of our own making, which nobody outside has reviewed.
