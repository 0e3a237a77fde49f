# Where a backlog waits

**Problem.** The first full-size run was offered 100,000 updates a second on a machine that it
shared with other work, and could do about 35,000. That should have cost latency in that phase only.
But the next phase, at 20,000 a second, confirmed 124,630 of 800,580 in time, and the one after that
was no better.

**How we knew.** The traders' collectors were using 6 to 7 cores. A heap histogram of one trader
process showed 330,000 requests and 475,000 contract versions in a 917 MB heap, of which the book
itself needed about 200 MB. Proposing is cheap (one signature) and accepting is dear (a check and a
signature), so a node took in work far faster than its peers could finish it. After two blocks each
waiting proposal was sent again and checked again.

**Wrong guess.** We thought that the limits on queues were enough. They were counts chosen so that
nothing legitimate would be refused: 200,000 commands a shard and 100,000 a stream. A request whose
wait had run out left the stream's count, stayed in the party, and came back as a retry.

**Options.**

- A much lower limit on commands without a reply. Updates to a party that is down would then fill it
  and shut out everyone else. Not built.
- Refuse with OVERLOADED. The client then spends its time and ours on retries. Kept only as the last
  resort.
- Stop reading the stream while 4,096 commands *of the last second* are under way. Commands that wait
  for an absent party age out of that count.

**Choice.** The last. The backlog stays with the client, under HTTP/2's own flow control.

## Admission and classes in 0.9.0

**Problem.** That constant let in 4,096 commands a second, whatever a node could do. On a fifth of a core, at five times its capacity, a node completed 20
versions a second in place of 569, and [did not recover](bugs/swamp-2.md). [Repayments waited](bugs/swamp-1.md) behind its marks, and it [closed honest channels](bugs/swamp-4.md).

**Choice.** The constant is gone.

- A client's new work waits outside its party, in a queue for each party and peer's node, until this node has room and the peer has granted credit.
- A queue refuses only after five seconds of growth while work was done, so a burst, a client with a window or an outage is not refused. It then holds two seconds of work.
- Mail has four classes, with shares of 8, 4, 2 and 1, and equal parts for senders. Repeats take a bounded part of a flush.
- No neighbour is late while old answers lie unread.

A model that tested 0.8.0 tried four patches, each alone and once. The busiest hub was left with 12,543 leases while one trader had twice its capacity.

| option | all repaid, s | versions a second, late in the overload | recovers |
|---|---|---|---|
| 0.8.0 | 163 | 5 | no |
| Mail before commands | 43.5 | 307 | no |
| Input about channels and leases first | 17.1 | 20 | no |
| Credit for marks, with no expiry | 15.8 | 420 | no |
| Credit, and a mark fails after two blocks without it | 11.9 | 597 | yes |

The last refused 137 marks of an innocent burst of 15,038, and 14% of a light load on a short clock. That is why a queue's growth decides, and not its age.

| option, none of them built | why not |
|---|---|
| A final refusal | It must be saved, so it costs a write. A refusal of one try costs none. |
| Only slow the stream | One slow peer would hold up the stream's other requests. |
| A window from the time to a reply, with no credit | It takes distant keepers for a queue. Only opens have one, since their hubs are not yet chosen. |

**Measured,** once each, on a machine with a load of 30 to 270. [Another page](figures-of-0.8.0.md#past-a-nodes-capacity) has the curve.

| trial | 0.8.0 | now |
|---|---|---|
| That exit, with the trader at three times its capacity | 8,841 repaid in 45 s | All in 12.2 s, and 13.7 s in a second layout |
| 40 s of too many marks, on 1,500 leases of 150 s | All handed off, and 86 channels closed | None, and none, also in a second layout |
| `naps.toml`, on six cores that another drill shared | Up to 18 channels closed in some overloaded runs | None closed. After the nap, 38% of the updates and 41% of the resizes were refused, so it missed that line. |

**What a refusal costs.** The first runs did 79% and 86% of capacity at five times the load, and we blamed the reading of refused requests' contracts. A profile gave that 3% of the
node, and the API's thread 19%. Most of that went on HTTP/2 messages, which a client sends each millisecond however few requests they hold. The book also grew dearer
during those runs, since a contract files its marks once it has had eight. On a book that is past that point, the same code did 603 a second at five times the load, and 561 at once the load.

| change | at five times the load | kept |
|---|---|---|
| Refusals wait for the stream's next result or tick, and the client [gathers its requests](alternatives/gathered-stream.patch) for 20 ms while it is refused | 640 against 603, in one pair of runs | The first only. The gain is within the noise, and the second needs a timer. |
| A request asks for the node's state, and not its whole health | 6% of the API thread's samples. It was in both runs of that pair. | Yes |

**Mistakes that a review and the simulator found.**

- Every open went through admission, the node's own too. A blotter takes the reply to its next command as proof that its offers are saved, so it could have offered a trade twice.
- A mark's age left out its wait in the queue. A repeat that waited for minutes could have passed for a new mark.
- The simulator's flood did 61% of capacity. A queue held a second of work, and a block there is ten minutes, so a beat is now half a block if that is longer. That gave 82%. The
  rest was the test's own error. It timed a burst, whose replies come before the other end's last writes, and so took 651 a block for a capacity of 500.

**What is left.**

- Each queue finds its own overload, and needs five finished commands for that. With fifty traders on the slow node, 297 of 5,000 updates a second were done, with a p99 of 23 s. Thousands of small queues would take minutes.
- The queue at a sender has no classes. Replicas are unchanged.

### A cold or starved node

Five seconds of growth cannot tell an overload from a node that is not yet compiled, or whose host has taken its core for a while. Such a node then threw away all but two seconds of its queue.

| option | |
|---|---|
| Ask the JVM whether its compiler is busy | Not built. It says nothing of a starved node, and on a fifth of a core the compiler is busy for minutes. |
| Compare with the best rate so far | Not built. A cold node has none. |
| **Also wait until the queue holds ten seconds of work, and the rate has stopped rising** | A short overload is then a burst. At five times the capacity nothing changes, since five seconds bring twenty of work. |

The price is at slighter overloads. At twice the capacity the first refusal comes after about 10 s and not 7, and a request can wait that long. `AdmissionTest` has a cold node, a starved one and a slight overload.

### A renewal in a node's own mail

A hub with the complete term in its unread mail took the renewal for failed, and planned a hand-off. It now reads that mail first, for at most a quarter of the time that is left until the deadline.
A neighbour can keep the mail old, and the rest is needed for the hand-off. `BehindHubTest` has both sides of that bound. The others on the path cannot know why a party is late,
so a renewal that it has not yet signed still fails at the usual height.

### Swamped keepers

The log counted as congested at 2 MB, and credit looked only at unread mail. Slow keepers take many seconds for 2 MB, and their nodes read all mail at once.
A node is now *swamped* while it has a quorum, and some hundreds of updates wait for a save that is over a second old. It then halves its grants for updates, and begins one command for every 16 messages.
Renewals keep their credit.

All four keepers had a fiftieth of a core each, and 6,000 updates a second were offered for 30 s.

| | done a second | p50 / p99, s | late | p50 from 5 to 20 s after the load fell, s |
|---|---|---|---|---|
| Before, once | 1,485 | 18.7 / 28.2 | 253 | 8.3 |
| After, twice | 1,473; 1,531 | 13.2 / 22.6; 11.1 / 20.9 | 5; 0 | 6.5; 2.2 |

Work done counts all that was begun in those 30 s. We had expected a collapse, and there was none. **Recovery in 5 s is still missed,** though such keepers took a second or two for an update even at 300 a second.
About 5,000 updates stay inside the parties, and a keeper that is silent for 2 s no longer counts as a quorum's member, which ends the throttle.

### Swamped by opens

With opens in the load, the same keepers did not recover for 40 s. Four shared 0.12 of a core, and got 4,000 marks and 300 opens a second for 30 s, and then 100 marks a second.
Their collections were blamed, but one keeper's log showed none over 0.4 s. The keepers were simply still at work: the nodes had refused 362 of 9,134 opens, and owed the rest.

Opens have a window, and a queue that refuses. Both were kept for each party, peer and named path. The drill names its hubs, as a desk may, so no window filled and no queue grew.
An open that has begun cannot be refused, and it then kept the marks out.

**Choice.** An engine whose keepers were swamped in the last 5 s has at most 128 opens under way. Opens for one node are measured together, whatever hubs they name, so their queue is seen to grow.
Each path still has its own queue and window, so a dead hub holds up no other.

| once each, on three cores | marks a second in the overload | opens refused | marks done in the 5 s from 0, 5, 15 and 30 s after it | their p50, s |
|---|---|---|---|---|
| Before | 566 | 362 | 0%, 30%, 12%, 40% | none, 10, 17, 7 |
| [Commands get back in only as others end, and a crowd of parties shares one window](alternatives/slow-return-after-swamping.patch) | 526 | 126 | 6%, 9%, 8%, 6% | 25, 20, 11, 10 |
| **Now** | 1,578 | 7,992 | 96%, 100%, 100%, 100% | 2.3, 1.1, 0.8, 1.0 |

Before the overload the p50 was 0.6 to 0.8 s. The losing patch was our first guess, that the queues rush back in whenever the keepers catch up. Its window was still one for each path.
The two halves of the choice were not run apart. The first row's build also lacked that day's other changes to admission.

**Cost.** While the keepers are swamped, 128 opens that wait for an approval hold back all others, for a third of a window at most.

**Stale claims.** Twenty seconds into the same overload, on 1,000 contracts, every node was paused and a hub's neighbours claimed their channels with old versions. The keepers still had their
0.12 of a core, and what the nodes had already sent. All 25 stale claims were answered, the slowest in 8 blocks of a window of 24. That ran once.

### A bystander

A node of six traders had a fifth of a core, and was offered 5,000 updates a second, nearly all between two members. That is about eight times what it did. A client of a quiet party marked one contract, ten times a second at most.
It ran once, on a crowded host.

| the quiet party is on | usual p50 / p99, ms | in the flood | refused |
|---|---|---|---|
| The flooded node | 69 / 498 | 770 / 1,819 | none of 44 |
| The node that floods it, and deals with the flooded member | 28 / 402 | 714 / 1,955 | none of 46 |

0.8.0 took 24 s in a like case. **The goal of three times the usual p99 is missed,** at 3.7 and 4.9 times. Both parties share one line of credit with the flood, which may be why.
Our first probe used the next busiest traders, and 125 of 134 marks of one were refused. Its own load was half of the node's capacity, so it was no bystander.
