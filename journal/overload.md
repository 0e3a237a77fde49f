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
