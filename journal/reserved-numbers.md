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

The design was built again on the real engine, with a simulated end that forgets its mark. [That patch](alternatives/unsaved-marks.patch) applies to `9468945a`.
It has not lost: it was neither measured nor run over enough seeds to ship.
