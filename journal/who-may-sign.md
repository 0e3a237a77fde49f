# When a copy may sign an epoch

## The problem

To sign an epoch is to stop any other copy, and one with no standby stops for good. A standby first read the log and looked at the ledger. A copy with no standby signed as soon as a quorum of the
keepers that it remembered were silent, and read and asked afterwards. [restorer-1](bugs/restorer-1.md), [restorer-2](bugs/restorer-2.md) and [restorer-4](bugs/restorer-4.md) all took that way.

## The rule

`Standby.verdict` has it. An operator's yes to `recover`, a new log and a new key are orders, and skip it.

- A copy that did not sign the latest epoch reads the log first. A keeper's silence counts only once the copy has all that this keeper has, and only if the last entry names it.
- The ledger must show no recovery that the log lacks. A copy that has just booted may do without that if every keeper agrees, since none of them then serves a later copy. The start still asks
  the ledger before its first entry.
- A restored copy with no standby that has found another at work starts only when it is fit.

One lying keeper can withhold only its own vote, as it could before. It takes two to report a rival. A standby has a fresh view of the ledger, so a takeover makes no more calls than it did.

## Options that lost

None was measured.

| option | why not |
|---|---|
| Wait while any keeper hears a later epoch. | One liar could keep the node down. |
| Give the last keeper a few seconds to answer. | It slows every restart with a keeper down, and that keeper may be down for longer. |
| Only read the log first. | The keepers that a recovery gave up have nothing more to read. The one that it kept may be away, or may offer only a full copy, which takes two keepers' word. |
| Always ask the ledger first. | It would hide `start_refused` while the ledger is down, and add a round trip to every restart. |
| An unfit copy never starts. | A node whose only backup lacks one key could serve none of its parties. |

## What is left

These are by reading.

- An unfit copy that boots while the other is down takes it for dead, and replaces it.
- A recovery that 0.9.0 made has no mark, so the keepers that it gave up can still start an old copy.
- A mark may be in an entry that is not yet known to be saved. So a copy that has read such a first entry of an epoch leaves the ledger to its start.
