# Credits between peers

Figures from real processes are from a 32-core virtual machine that other work kept at a load of 60 to 95, one run each. "Before" is the build before [the engine](engine.md).
[The engine's entry](engine.md#credits) has the rules.

**Problem.** Each record repeated on its own timer, and a sender never learnt that its peer was only slow. Three pacers guessed at it from the sender's side, once a block.

**Options.**

- *Credit from neighbour to neighbour.* An offer would wait at a hub while its arm-by ran out, in front of offers for healthy paths. Not built.
- *Grants that a receiver sends unasked.* It would have to count each sender's rounds. And rounds that are stuck at a dead hub fill the places of a healthy one, which then sees no traffic and grants nothing. Not built.
- **The first end asks every party on the path, and says how much it has under way.** The receiver keeps nothing, and a light load sends no message. A healthy hub grants room beyond the stuck rounds.

## What went wrong on the way

| rule | result |
|---|---|
| Grant by how long this ask waited, up to three times as much | Opens move in waves, and an ask that fell between two tripled the grant. The simulator sent 4,469 offers for 1,480 opens. |
| Grow only by the longest recent wait | 3,769 for 1,656. Lucky asks still undid each cut. |
| Average the waits over time | 3,264 for 3,264, at 178 opens a block against a best of 182. That hub was three times as fast as in the rows above, so the rows do not compare exactly. |
| Ask again as soon as a grant comes | A whole burst of 600 moves was let in before the hub had felt the first. Now a quarter of the rounds must end, or a block pass. |
| A least grant of 8, and 15 ms for bulk updates | On the crowded machine 2,000 opens a second had a median of 6.8 s on under 5 cores. We take it that mail waited for a core, which no smaller grant cures. The least is now 32, and the wait 25 ms. That full-size run was not repeated. |
| Mail may wait an eighth of a block, not a twelfth | 3,478 offers for 3,030 opens. |
| A settlement asks only the other end | A slow hub was sent 1,060 closes for 600 leases. It now asks the hubs too. |

## The rule that stayed

An ask gives the number of rounds under way. The grant is that number times a factor from a half to two. The factor is 1 when the peer's mail waits a twelfth of a block (167 ms, and at least 150),
or for bulk updates an 80th (at least 25 ms). A grant is for 32 to 8,192 rounds. Rounds wait in order of the height at which they would begin anyway.

| fault | what happens |
|---|---|
| An ask or a grant is lost | The node asks again in the next block, and has 64 places meanwhile, or its last grant if that was smaller. |
| A round's end is never heard of | Its place is free after eight blocks. |
| Either node restarts | Waiting records are visited again, and ask anew. |
| An account lists another node's identity | The ends on one node share their credit, so the lost asks to that account can hold them all to 64 places. |

## On real processes

Both builds side by side, with `--cores 8` and 30,000 contracts. These are all the changes together.

| | before | after |
|---|---|---|
| Single updates during a fixing, p50 / p99 ms, twice | 257 / 985; 273 / 1,095 | 30 / 147; 35 / 160 |
| The same between fixings, three times | 17 / 53; 11 / 44; 10 / 35 | 27 / 51; 25 / 150; 20 / 36 |
| The fixing's last mark, s | 3.4; 3.3 | 2.5; 2.8 |
| 1,000 opens a second through one hub, p50 / p99 ms | 840 / 1,631 | 240 / 744 |

The goal of 100 ms during a fixing was missed here. It was not tried on a quiet machine.

**Updates at over three times the capacity**, with `--cores 2`. Both builds signed about 4,000 to 6,000 versions a second, and both worked off 258,000 updates in about 35 s, since marks that wait share a version.
The median was back in the next 5 s. So credits gained nothing here: a single update asks for none, and only its repeats do.

**Opens at over three times the capacity** were run only with [a variant that lost](engine.md#the-queue), and behind a backlog of updates. It completed 840 opens a second in the phase that offered 4,500, and then 1,120 to 1,450.
The build before completed 440, and then 950 to 1,310. The 90% goal for opens is therefore shown only in the simulator (`CreditsTest`).

**With faults.** Both ran with a least grant of 8, and neither against the build before.

- `one-thread-overload` had a clean audit. It met 2,817 of 2,817 deadlines, answered 401 of 401 stale claims, and no update failed in its last phase. But that phase's median was 9.8 s: the backlog outlasted the calm by about 15 s.
- `opens-through-a-sick-hub` had a clean audit and no stuck open. In its first phase 8,579 of 20,172 opens expired, and 13,413 were torn in all. We did not find out how many of those credits should have prevented.
