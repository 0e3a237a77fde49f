# Remembering marks

**Problem.** A mark had no record of its own, only a place among its end's last eight steps in the
contract's record. A retry of an older one was applied again and could overwrite a newer mark, and one
that had failed could succeed later. With the simulator's checks for that and for false failures, 192 of
6,000 schedules failed.

Ids are opaque, so a node cannot tell a forgotten id from a new one. It must either keep them all or be
told a request's age.

| option | cost | result |
|---|---|---|
| A record for each mark, for 90 days like other requests | 31 bytes a mark on the node and each of three keepers: 9 GB an hour at 20,000 a second (computed, before RocksDB's own) | Built first. Exact, but the disk is not flat. |
| A filter in the contract's record | Grows on the hot path, and refuses some new marks | Not built. |
| A log of ids for each party, with a table on the heap | About 700 MB of heap at that rate for 15 minutes (estimated) | Not built. |
| A record for 15 minutes, from a contract's ninth step on, and the age from the client | One more read for each mark, and a write and a delete on busy contracts | Chosen. |

The last eight stay in the contract's record, so a contract that is marked daily still knows a week of them.

**Deleting.** Keys are in no order of age, and an index by time would be another write. Instead every 256
filed marks pay for reading the next 768 records. That needs no timer and never holds up a flush for long.
`OutcomesTest` marks for four times the filing time, and finds under one and a half times the young marks.
With 512 it found 3,023 for 1,800 young ones, where we expected 2,400: records lie thickest just ahead of the sweep.

**Age, not a time.** The client sends how long ago it first tried, so its clock need not agree with the node's.

**Clients that give no age.** A curl script that retried after 15 minutes applied its mark again.

| option | why not, or the cost |
|---|---|
| Refuse a mark with no age | Breaks every documented JSON program. |
| Keep such marks for 90 days | Needs a second kind of mark in the party, and a read on every filed mark to tell them apart. Not built. |
| **Save the first try's height, in the API** | One more save before the mark, and one record for 90 days. The party is unchanged. |

The record is a refusal under an id of its own, since a party already keeps those and repeats the first one's words. Streams were left out at first,
since they carry the volume that the 9 GB an hour was computed for. But that default applied a mark twice, and a client in volume can give the age.

The Java client used to send an age of 0 for an id that its caller chose, which switched that off. It now sends none.

**Wrong guess.** We meant to skip the read for contracts that had filed nothing. But a mark can fail
before its contract exists, and that failure must be found too.

**Not measured.** What the read and the write add to an update's CPU time.

## The details in 0.7.0

- A repeat that names another `accept_rate_ppm` is a different request, and is refused. One that names its contract by reference means the contract
  that its first try meant.
- If the node's keys have changed since the first try, a repeat that names no party is `PENDING` until it names the party that took it.
- A token that lacks a command's role gets `PENDING` with `FORBIDDEN` if the party already has that request id, since an earlier try may have happened.
- While a mark is remembered, any other request on its contract that reuses its id is refused. A request elsewhere is carried out, and each of the two
  keeps its own outcome.

On the command line, a command that is refused before it is sent leaves its id unused. A command exits with 3, and not 1, in these cases too:

- It cannot learn what became of its id, as when its token has ended or no node here hosts its party.
- It is `bulk mark`, `bulk settle` or `contract accept-rate`, and stops before it sends under the given id. An earlier run may have found other contracts.
- It is an operator's command, and fails after it may have changed something.
