# One entry for each request

## The problem

Since commands wait for admission, a try can be under way with no record. Each repeat was a try of its own: it was checked, charged, audited and queued again. Eleven bugs of 0.9.0 came from that. Four called a
payment or mark `FAILED` that was made ([wire-1](bugs/wire-1.md) and others), and three let repeats fill a share or the audit trail ([brink-2](bugs/brink-2.md) and others).

## Repeats

| option | why not |
|---|---|
| A repeat replaces the earlier try | It loses its place in the queue, so a client with short waits never gets a turn. |
| Free a try's share when its client leaves | The try still takes memory, which nothing would then bound. |
| The entry is in the engine | Repeats would still be charged and audited before they got there. |
| **The API has one entry for each id, which repeats join** | Chosen. A request costs one ticket, one place in the queue and one line in the trail. |

A try joins only if its party would take it for a repeat. Another request under the same id goes to the party, which refuses whichever comes second.

Joining makes one thing matter that repeats used to hide: a party must answer every ticket with no second try. The simulator's clients repeat every four blocks, so they could not
show a ticket that is never answered. With those repeats left out for as long as a ticket was open, 300 schedules still passed.

A reply can fall between two of a client's tries. So the engine also lets a repeat skip the queue if it would start nothing.

## Refusals

The first plan was that only the party says `FAILED`, for everything. That would let a read-only token write records and use up ids, and would make every slip wait for the keepers.

| the refusal is for | what happens if the id has no trace | why that is true |
|---|---|---|
| The request's content | `FAILED`, and nothing is saved | Every try of that request has the same content. |
| What may differ between tries, such as the wait | The party saves the refusal | A good try may be on its way, and now finds the id taken. |
| The token's role | `FAILED`, and nothing is saved | It is not quite: a try that another token sent before may still be on the network. The guide says to treat such a repeat as pending. |
| A token that has ended | `PENDING` | |

If the id has any trace, each of these is `PENDING`. Taking an ask's lifetime from `age_ms` was dropped too, since the clients take that from an id that may have been made long before.

## Streams

A stream is not read while half of its token's share is used, so that a burst waits and is not refused. A first draft ended that hold after five seconds with no reply, which would have turned a pause of the
keepers into refusals. It now ends when one of the stream's own waits has elapsed, which the client has chosen.

## The cost

This is the API's work for one mark that gives its age, from its check to its result, against a party that answers at once. Each figure is the best of 25 rounds of 100,000, in processor time on a busy machine. The
builds ran alternately.

| build | three runs, in ns | bytes allocated |
|---|---|---|
| 0.9.0 | 804, 1,219, 1,058 | 1,384 to 1,496 |
| The first draft, beside 783 to 1,166 for 0.9.0 | 2,546, 2,544, 2,417 | 1,440 to 1,464 |
| Now | 1,126, 1,372, 1,265 | 1,168 to 1,192 |

So a mark costs about 0.2 µs more, which at 20,000 a second is under 1% of a core. The first draft matched each contract's id twice against a pattern, to see whether it was a reference. The engine does not look up a
mark that is under a second old. It looks up each payment or ask once more, which was not measured, and nor was a whole network.
