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
versions a second in place of 569, and did not recover (swamp-2). Repayments waited behind its marks (swamp-1), and it closed honest channels (swamp-4).

**Choice.** The constant is gone. New work waits outside its party, in a queue for each party and peer's node, until this node has room and the peer has
granted credit. A queue refuses only after five seconds of growth while work was done, so a burst or an outage is not refused. Mail has four classes, with
shares of 8, 4, 2 and 1, and equal parts for senders. Repeats take a bounded part of a flush. Old unread answers count as being behind.

| option, none of them built | why not |
|---|---|
| A final refusal | It must be saved, so it costs a write. A refusal of one try costs none. |
| Expire whatever has waited two blocks | It refuses part of an innocent burst. |
| Only slow the stream | One slow peer would hold up the stream's other requests. |
| A window from the time to a reply, with no credit | It takes distant keepers for a queue. Only opens have one, since their hubs are not yet chosen. |

**Measured,** in one run with admission and bounded repeats but no classes, on 20,000 contracts and a fifth of a core.

| load, as a part of capacity | 0.5 | 1 | 5 | 0.5 again |
|---|---|---|---|---|
| Versions a second | 315 | 621 | 489 | 314 |
| Refused | 0 | 0 | 103,160 | 608 in the first 30 s, then 0 |

No request was late. The 489 are 79% of capacity, against a goal of 90%. We guess that the rest goes on reading refused requests and their contracts, but
took no profile. No change was measured by itself. The queue at a sender still has no classes.
