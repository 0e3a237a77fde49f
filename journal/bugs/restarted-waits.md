# Each restart began a wait again

A fault check, written by a model, hung a hubs' node for blocks 678 to 899 and crashed both ends' nodes twice meanwhile. A window was 24 blocks.
Two of its rules failed. Each led to a wait that counted from the node's last start or pause. Neither fix would make that run pass, for the reasons below.

## A missed deadline

Leases with deadlines of 744 to 771 had no verdict at 897. Past the deadline an end can only close its channel, and the hubs may have extended the
lease by its mandate. So a waking end first waits an hour, or four windows if that is more. In the run that was at least 96 blocks, and the ends were awake
for about 23 and then 47. They did as the manual says. The check's rule allows one window, even for an end that was down.

The first guess was the two windows of `EndMandates.isCatchingUp`. Those put off only a renewal. The wait is in `LeaseExit`.

**The bug.** The hour began again at every start, so a node that restarted or paused hourly would never have got its stake back from a dead hub.

**The fix.** A lease's record holds the blocks that its end has been awake past the deadline. They are saved once a window, for at most the hour, so
a crash loses about a window of them.

| option | why not |
|---|---|
| Store the height of the first waking. | Time spent down would count. An end that woke for a second would later close an honest hub's channel without its hour. |
| Keep one count for the party. | Leases pass their deadlines at different times, so each would still need its own mark. |

**Still open.** The claim needs one run of two windows, in which the end asks every hub for a later term and can hear the answers.
`RepeatedRestartsTest.runsOfOneWindowAddUpToAClaim` is expected to fail. The hour that `Arrears` gives a hub to pay still begins again at a start.

## A withdrawal

A withdrawal was asked for just before the first crash, and its client heard `EXPIRED` 67 s later. It is good for 48 blocks, and the node was down for about 63.
The audit trail shows that it failed after 18 s, at the first restart, while the hub was still away. The client's three repeats that reached a serving node
each allowed 30 ms, and were answered `PENDING` when that ran out. No money moved.

**The bug.** A shorter outage could also make a withdrawal expire, since each start gave the neighbour another two thirds of a window to answer.

**The fix.** A restart puts off going alone only until a third of a window before the expiry. A node that starts after that goes alone at once, which
costs a window's delay if the neighbour would have signed. One that is down at the expiry still fails the request.

## Tests

`RepeatedRestartsTest.shortRunsAddUpToAClaim` and `restartsDoNotPutOffALoneWithdrawalUntilItExpires` fail without the fixes.
