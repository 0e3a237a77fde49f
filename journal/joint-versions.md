# A mark in two saves

The fix of [caveat-7](bugs/caveat-7.md) has since given back the round trip that this page gains for a reply.

**Problem.** An update waits for three saves and two messages in a row. With 200 ms between all processes it took 843 ms, and the goal is 680. Nothing may
be confirmed before both ends have it on their keepers' disks.

**Roofline.** The other end must save before its signature leaves, and the proposer must save that signature. That is two saves and a round trip, or 600 ms.

| design | round trips | writes | messages | verdict |
|---|---|---|---|---|
| The ordinary round | 4 | 3 | 2 | Kept for near keepers, and for every step but a mark. |
| [The proposal leaves unsaved](reserved-numbers.md) | 3 | 2 | 2 | The proposer forgets what it has signed. |
| The other end proposes, on an unsigned request | 3 | 3 | 3 | It needs no new rule, but a read at that end can miss a confirmed mark. |
| **Both save their signatures on an unsigned draft** | 3 | 4 | 4 | Built, as `JointVersions`. |

## What it needed

An acceptor that restarts after its signature has left may not hold the version complete.

| question | answer | not chosen |
|---|---|---|
| What may that end claim? | The base. A version says that it is *joint*, and then revokes only what is below its base. | The same rule for every version would let any payee try a stale claim for free. |
| How do the ends agree again? | It proposes the unchanged state under a higher number. A proposer that holds the joint version sends that back, and the acceptor takes it and proposes again. | If the proposer kept the version pending until its acceptance, it would need a fifth write, and reads would wait for that. |
| Can it refuse what it has drafted? | Yes, until the proposer shows it its own signature. | Otherwise a cheat could complete a mark long after it had left the band. |
| What if the proposer forgets its draft? | A draft has the lowest number that is free, so the next proposal is no lower. One under the same number is refused, and made again. | |
| How does a proposer that restarts know that the acceptance had come? | It does not. A repeat of its last mark asks the other end again, and is pending while that end is away. | A fifth write would narrow that case and not end it. |
| Which steps? | Marks that set no payout, on a contract with no ask. Then it is all one whether the version or its base stands. | A payer's own payments would be safe too, but the payee would have to book a version that it learns of after proposing others. |
| When? | If no save of the last minute took under 10 ms, and the log is not congested. | The usual time of a save also rises with load, when a write more does harm. The 10 ms are a guess. |

## Checks

`FarKeepers` switches it on in three schedules of ten. It kills either end as a draft or countersignature leaves, and has cheats draft any step and forge
reminders. With `-Dsim.far=100`, seeds 0 to 3,399 passed at the first try. These mutations show that the simulator reaches the round.

| mutation | caught by |
|---|---|
| `joint-revokes-base` | `NO_BOND_LOST`, in `JointVersionsTest` |
| `joint-confirm-early` | `REPLIES_TRUE`, in seed 61 |
| `joint-sign-unsaved` | `END_PAID`, in seed 581 |
| `joint-above-pending` | `JointVersionsTest` |

A small model of one honest end and a cheat was searched in full, with five versions and two unsaved writes. It holds in 99,852 states. Without the ledger's
rule it loses a bond. If an end signs a draft while a proposal of its own is out, it loses money, since the draft can stand above a confirmed payment.

On real processes, `keelrow check --seed 7 --seconds 90` held with the round forced on. A drill at 20 ms had a clean audit of 23,984 operations, while its traders were killed
and wiped, and 48 contracts were claimed at stale versions.

## Measured

`far-apart.toml` ran once on five cores of a busy machine, and was stopped before its audit. Updates had **a median of 641 ms**, and a p99 of 1,189. Its
fixing of 12,524 marks took 8.1 s, and the median open 3.5 s. A run with a fifth of its book and load had 645 ms and a clean audit. The old round was not run
again here. It took [840 ms](saves-in-a-row.md) on such cores.

[With near keepers](commit-costs.md#a-second-sweep), at 20,000 updates a second, its best setting took a quarter off the median for a fifth more CPU, and gave no clearly better p99. So it stays off there.
