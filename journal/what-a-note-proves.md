# What a note on one disk proves

## The problem

`last-save` could be *final*, which meant that nothing later was confirmed. That is true only of the moment at which it was written. The note is
copied with its disk, and another copy of the node may go on without it. Three bugs took it for more: [limit-3](bugs/limit-3.md),
[twin-13](bugs/twin-13.md) and [quorum-4](bugs/quorum-4.md).

## The rule

A note may let a start refill keepers, but only where those that could refute it have answered, and no other copy exists. It never proves to an
operator that nothing is lost. `LastSave.beside` and `besideAnotherCopy` say what is left of a note, and both a start and `recover` go by them.

## The options

| option | verdict |
|---|---|
| No final notes but an operator's | The least code. But every first start would need `recover`, and a node that stopped cleanly is promised to refill its keepers. Not built. |
| A new log's note names its keepers, and counts only beside a quorum of them | Chosen. It fits the note's existing list, so the layout is the same. |
| The same for a note of a clean stop | Built, and taken out. A start already waits for all keepers of the log on its disk, so it added only refusals. |
| Refuse a new log if its party has ever used the ledger | A party with channels from the genesis trades with no transaction, so it is no proof. Not built. |
| Ask the first keepers themselves, though the config has dropped them | It would spare a true first start its `recover`. The note has one sector, and no room for addresses. Not built. |
| Let `keeper use` rewrite the note of a node that has no records | Wrong: an image that was put back has none either. It rewrites the note only if all the old keepers are in the same folder, with no data. |

## A wrong guess

The keepers' simulator failed in seed 661 with "a start was refused". I took that for the rule about clean stops, and then for a disaster with
replaced keepers. The trace showed a config that changed half of its keepers 294 ms into the very first start. The node cannot tell that from limit-3, so
the simulator had required the bug. Its operator now runs `recover` in exactly that case, and only if nothing was ever saved.

That change also loosened two checks. Any refusal of such a start passed, and a lost save was forgiven wherever `recover` warned. Now the refusal must be
the verdict on the keepers' records, and `recover` must agree that it is needed. After a stop in good order no loss is forgiven.

## What it costs, and what is left

A node needs `recover` if half of its keepers are replaced before its first start, or if 0.7.0 planned it and it never ran.

An old copy of `data` is still believed when a quorum of its keepers have lost their disks too, which is beyond what keepers promise. That has not been run.
An operator's permission is [no longer on any disk](permissions-in-memory.md). A copy that is restored from a backup older than its
standby [learns of that from its log](bugs/sifter-6.md).
