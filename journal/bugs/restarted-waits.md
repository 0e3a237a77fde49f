# Each restart began a wait again

A fault check, written by a model, hung a hubs' node for blocks 678 to 899 and crashed both ends' nodes twice meanwhile. A window was 24 blocks.
Two of its rules failed. Each led to a wait that counted from the node's last start or pause.

## The kind

A party gives its neighbours time after a restart or a pause, since nobody could reach it meanwhile. It did not know how long it had been away, or had run before.

- An end that restarted every hour never closed the channel of a hub that withheld a payout. One that restarted every two minutes never closed a dead hub's.
- One that restarted every minute never handed off, and so missed the deadline.
- A brief restart was taken for a sleep. The hub got up to three hours more, and the end missed its `back_by`, which 0.6.0 kept.

**The fix.** The party's record holds its `Uptime`: the height up to which it has run, its last waking and its latest absences. `MachineContext.afterGrace`
and `afterWaking` count the blocks run since something was due. The record is saved three times a window, and only while a wait is being put off,
or an end's hub is late with a payout or a term. An idle party saves nothing. Time that is not known counts as an absence, so a lost write or
an older release's record can only give a neighbour longer. The record is in the keepers' log, so a standby goes on with the same count.

| option | why not |
|---|---|
| Store the height of the first waking. | Time spent down would count. An end that woke for a second would later close an honest hub's channel without its hour. |
| Count in each lease's record. | This was the first fix. It mended one wait, and cost a write a window for each lease. |
| Store only the height at which the party last ran. | That tells a restart from a sleep, but a member who is on for half an hour a day would never close a cheat's channel. |
| Save that height in every block, or every window. | A node holds hundreds of idle parties. |

**What still needs one run.** A run under a third of a window may be too short to hear an answer, so it does not count. A hub takes a neighbour to be away only
after a whole window of unanswered pings, and does not close its channel before it could have found that out. A hub's hour for a [silent hub](../../docs/desk.md#leaving-a-silent-hub)
also begins again, and its leases are handed off by their deadlines anyway.

**Wrong guesses.**

- We first blamed the two windows of `EndMandates.isCatchingUp`. Those put off only a renewal.
- By reading, an end that was down for most of a wait gave its hub only a window, and a restart forgot a waking. Tests of both passed on the old code.
  A visit to a record is not saved, so a start found visits that seemed hours overdue, and took that for a sleep. The new code did so too until ten tests showed it.
- The list held 16 absences, and then joined the oldest two by moving the second back. We took that to be safe. But when the second was a sleep, a deadline
  within it seemed long run out, so 15 restarts or stalls after waking cut an honest hub's hour to as little as five minutes. Two are now joined only once the party has
  run for that hour since the second, or at 256, of which the default hour can fill 180. Moving the first forward would be safe too, but short runs would never add up.

The fault check's rule allows one window past a deadline, even to an end that was down then. 0.6.0 did not meet that either: an end's claim comes two windows after the deadline at the earliest.

## A withdrawal

A withdrawal was asked for just before the first crash, and its client heard `EXPIRED` 67 s later. It is good for 48 blocks, and the node was down for about 63.
The audit trail shows that it failed after 18 s, at the first restart, while the hub was still away. The client's three repeats that reached a serving node
each allowed 30 ms, and were answered `PENDING` when that ran out. No money moved.

**The bug.** A shorter outage could also make a withdrawal expire, since each start gave the neighbour another two thirds of a window to answer.

**The fix.** A restart puts off going alone only until a third of a window before the expiry. A node that starts after that goes alone at once, which
costs a window's delay if the neighbour would have signed. One that is down at the expiry still fails the request.

## Tests

`RepeatedRestartsTest`, `WakingEndTest`, `FlappingEndTest` and `UptimeTest`. Without the fixes, the cases fail in which runs must add up, a brief restart must keep the promise,
or a lone withdrawal must not expire.
