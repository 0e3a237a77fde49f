# The closing checks of 0.8.0

Models ran these side by side on one machine of 32 cores, mostly at a load of 100 to 400. Fixes landed meanwhile, so each row names its build. They do not all hold.

| check | build | result |
|---|---|---|
| The promises, listed again | `e282928f` | [24 are weaker](promises-of-0.8.0.md) than in 0.7.0. |
| Clients' records under faults, with new seeds | `e282928f` to `de5c850c` | Eight runs with 53,600 requests and 158 faults lost nothing. One switchover was refused, probably by [notary-1](bugs/notary-1.md). Two alarms were the checker's own errors. |
| A cheat and a hub's exit during a partition | The same | All seven runs were right to the cent. |
| 129 scripts for the bugs of 0.7.0, without their controls | `e282928f` | 120 held, and limit-8 showed. Seven need their ports, and limit-9 gave a verdict only at its second run. spec-1, 2 and 7 and twin-14 no longer reach their triggers. |
| 113 scripts for earlier bugs | `e282928f` and later | 109 held, and two need their ports. stress-3 and strain-1 ran out of time, and gave no verdict. |
| 130,000 new seeds of the simulator | Builds from `e282928f` on | Seven failed, and are mended. |
| 210,000 more | The final protocol | Six failed, none by a loss. Four are [leads](open-bugs.md). In 7427096 an end has not collected its pot by the bound, and in 7376129 a promised height is missed. Neither was traced. |
| Eleven scenarios | `0120567c` | Nine kept every line of safety. One closed 18 channels, with the symptom of [k1-9](bugs/waking-ends.md) but at hubs too, and none in a second run. One [failed its audit](bugs/an-offer-before-its-save.md). |
| The four scenarios of the whole market | | They were not run. |
| An upgrade from 0.7.0, with a member that was away and was cheated | `10171e79` | Its money was right to the cent, and its ledger verified. |
| The time of an exit | `4e7db3d4` | [Its median is 4% longer](cost-of-0.8.0.md). |
| The README's commands, from a clone and from the archive | `e282928f` | All worked. The demo took 118 s and 185 s on that busy machine. |

## What we got wrong

Running everything at once made the machine so slow that timeouts hid what was real. It also showed three true races that a quiet machine had not:
[one in the keeper](bugs/history-between-tail-and-records.md), [one in a test of `recover`](bugs/a-code-for-one-epoch.md), and a deadline in another test.

The promise check went into CI before it had been run many times. Its judge then raised three kinds of false alarm in 17 runs. And a fix of
[strict-1](bugs/strict-1.md) that rested on a guess was worse than the bug.
