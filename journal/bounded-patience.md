# Bounded patience

**Problem.** Lateness was misjudged both ways. A cheat could stop a node's clocks ([sly-3](bugs/sly-3.md)) or gain time by saying that it was late ([late-excuse](bugs/late-excuse.md)).
Honest parties that were only overloaded had their leases handed off ([brink-7](bugs/brink-7.md)) and their channels closed.

## Every excuse has a bound

| excuse | what it puts off | for at most |
|---|---|---|
| This node has old mail, or a late agenda | Any wait for others, to a window after it has caught up | Six hours |
| The neighbour says that it is late | Repeats and pings, and no collection | Two windows |
| This hub has old mail, and the neighbour's node answers | A lone withdrawal | As long as answering pings would |
| Either of the last two | Closing a channel for a debt | Four minutes from when the debt arose |

The last row changes nothing on the default clock, where a debtor has six hours. On the drills' clock it had 18 s, and an overload is no shorter because blocks are.

| not built | why not |
|---|---|
| Count only the mail of the neighbour that is waited for | That neighbour is the one with a reason to keep it old. |
| Spare a debtor for as long as it pays something | A cheat with 680 leases could pay one a window. |
| Put the six hours into `back_by` | Every figure would double for a case that needs a flood of hours. The page on waits says so instead. |

## Credit for closes

A lease that backs nothing is handed off after four minutes, and keepers hold a notice for that. To wait longer for a late hub would let it earn interest at will. So the step waits, before anything is signed.

| what we tried | handed off in `OldMailTest` |
|---|---|
| The credit that opens take | 146 of 150 settlements. A node has 64 places unasked, which was more than the hub could close in time. A hundred nodes would do the same to a real hub. |
| Lines of their own, which begin with 8 places and grow only while used. A hub that is silent for 8 blocks has no limit. | No settlement, but 28 of 60 moves. One long turn of the hub let the whole queue in. |
| A silent hub's places grow by half a block | 2 of 60. Places came free while their closes were still queued. |
| And a close keeps its place while its hub has lately been late | None. On real processes, `brink-7.py` did only 402 of 6,484 settlements, since the limit fell to one. |
| **And a close that took under 20 s earns a further place** | **None.** The script did 918, and refused 5,566. |

A tester then got a whole burst [past that design](bugs/laggard-1.md), and the script's figures are from before the fix.

Separate lines also keep a burst of settlements from holding up margin steps. On the shared lines, renewals, margin steps and moves off a leaving hub go before opens.

**Costs.** What a hub cannot close in three minutes is refused. Through a dead hub only four of a node's settlements with one other node begin in the first 16 s.
A hub that lies can hold a node to one settlement in four minutes, until the owner hands those leases off.

## Honest channels under overload

We ran `weekend.toml` beside `naps.toml` on four cores. A shorter run with a patch that logged channels' mail showed the causes.

- The hubs' node was 75 blocks behind, and traders gave up on it after 72. They claimed for payouts and for half-signed proxies, and the one that we traced knew that its hub was late.
- Pings were 34,000 of the 48,000 channel messages that the hubs read. Each party repeated them in every block while the first lay unread.
- Hubs withdrew alone from traders whose answers they had not read. A hub signs nothing in a channel for the window that this takes.

| one run each, on shared cores | channels closed | hand-offs | lone withdrawals |
|---|---|---|---|
| `weekend`, before | 13 | 930 | 261 |
| `weekend`, after | 0 | 1,000 | 726 |
| Its book and 50 s of updates on two cores, before | 1 | 1,000 | 166 |
| The same after, beside the simulator, so that the book took 234 s and not 49 | 0 | 499 | 0 |
| `naps`, before | 0 | | |
| `naps`, after | 0 | 145 | 171 |

The runs were not starved alike. The later full runs opened its books faster, and then shared the cores with the simulator's tests.

## What is left

- Starved hubs still hand off `weekend`'s leases, whose renewals have 4 s. Both drills still refuse updates after their faults on so few cores.
- The slow hub of `brink-7.py` closes about five leases a second, and its report gave about ten for an unpaced burst.
- An open through an overloaded hub still fails after three minutes. A hub that is offered more than it can do must refuse something, and we tried nothing to refuse sooner.
- The six hours are for each wait, so waits that follow each other can each be put off.
- By reading: on a fast clock, an end that is behind can put off a mandated lease's hand-off past its deadline. On the default clock it gives up 18 hours before that.
- A settlement and a move of one contract share one place, and each sends the other to the back of the queue until they are refused.
- A channel whose lease has passed its deadline is closed whoever is late. We did not see that in these runs.
