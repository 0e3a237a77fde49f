# Torn opens in an exit

**Problem.** [On 300 machines](three-hundred-machines.md#on-300) opens were still under way when hub 0 died. One lease was funded at 55 s and not 17, the clock stopped at 137 s, and the audit had a finding.
We did not have that run's leases, so what follows is from the simulator and from small drills that show the same shapes.

## How the money comes back

`W` is the window. The dead hub is the first on the path.

| the open was torn | before | now |
|---|---|---|
| After the first end signed, with the complete version still in the dead hub | The next hub was first in line, and had nothing to show. The first end stepped in after `2W/3`, or later in a rush. | The next hub sends its signatures to the first end too, gets the version, and hands off at once. |
| Before that, and the next hub had signed | VOID at arm-by + `W`. The payout waited `W` more if the dead hub was owed more of the proxy. | A hub asks for a refund at once. |
| Before that, and it had not signed | It claimed the lease only after the channel had closed, so the windows ran one after the other. | It claims at arm-by if the channel is claimed. |

The first row fits the 55 s. The others fit the 137 s, because the clock waits until no hub has anything to recover. **Our wrong guess** was that one lease explained both.

A drill with 12 hubs, a window of 20 s and 600 opens a second through hub 0 ran once on each build, on a busy machine.

| | handed off | never armed | last pot, s | armed leases repaid, s | everything repaid, s |
|---|---|---|---|---|---|
| Before | 3,873 | about 127 | 15.0 | by the block at 17 | 63.2 |
| After | 4,015 | 130 | 4.2 | 7.1 | 45.6 |

A lease that never armed still takes up to two windows. Until arm-by somebody may yet sign it, and a window must pass in which a complete version could be shown.
A signed refusal from the first end could replace both waits, but that is a new document and a new rule of the ledger. We did not build it.

## The clock

Leases that never armed were not among the exit's `contracts`, and held up `repaid_s` only by chance, if their hub was being asked for another reason. Now they always count, as `unarmed`, and `armed_repaid_s` is given beside it.
A hub's total cannot tell the two kinds apart, and an event's height is only that of the hub's own view. So the drill notes each hub's last event number once a second, and dates every repayment by that, at most a second or so late.

The costs for each lease now end at `armed_repaid_s`. A file can name its quiet phase as the baseline, since a program cannot tell when the work left by a fault has ended.

## The audit's finding

The hub proposes a version that adds a proxy. The last end accepts it, and the hub dies before it hears. The end then cheats with version 0, and the hub's keepers answer with the version before the proposal.
The end's books were right: the stake came back in its free balance, and it said so. `StaleCloseTest` holds that against the ledger. Only its reason was misleading, and it now names the version that stood.

The audit excused a cheat's write-off only in an empty channel. That hid the case in small drills, where every pot is judged and the channel empties while the audit waits.
It now also excuses one whose lease never armed, if the honest neighbour has no such proxy and the amount is the stake. Believing the cheat's node about which version added the proxy would have checked nothing.

A drill attached to six machines' folders on one host then met the case for real, at three cheats whose channels were not empty. Its audit was clean, with 476 opens that never armed.

## The details in 0.7.0

A hub may die just before it passes on a lease that did arm. The next party then gets the complete version from the first end, once its channel with
that hub is claimed.
