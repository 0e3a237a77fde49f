# One command in place of the marker files

## The problem

Under 0.6.0 an operator steered a stuck node by creating `accept-loss` or `accept-unsealed`, or by deleting `last-save` or each keeper's `mending`. None
of those showed what would be lost. Each was a standing permission, which a backup could bring back at a later failure.

## The options

| option | verdict |
|---|---|
| Keep one marker, such as `accept-loss`. | It shows nothing, and permits any loss at any later time. |
| A call of the node's API | The node may be down, and it would let a token give up saves. Not built. |
| A command on each keeper's machine | Keepers belong to other people, and none of them sees the other disks. Not built. |
| A command on the node's machine, which asks the keepers and writes the node's `last-save` | Chosen. |

The note names the entry that the operator saw, and the keepers that were declared lost. A start never goes on from less, and it replaces the note
before it confirms anything. So the permission is for one loss, once. The command itself fences nobody and changes no keeper: the ordinary start does
the refilling, so there is no second path for the simulator to miss.

## Details

- **The operator may think for a long time.** So after a yes the command stops the node, locks its folder, and asks the keepers again. It gives up if
  less can be reached than was shown, or if another keeper has gone.
- **It always stops the node.** My first plan was to write the note under a waiting start, which polls it. But from outside, a start that waits looks
  like a node that has lost its quorum, and the start might get through just before the write. The lock on the folder settles both.
- **A script must name the entry**, with `--lose-after`, as an approval names its ask. A bare `--yes` would have been the marker file again.
- **An absent keeper always needs a yes**, even where the others must hold every save. That holds only if none of them lies or has an old disk.

## Consent while the node still runs

A node without a quorum goes on sending entries to the keepers that it has. In one run its log grew from entry 19 to 21, so the command refused the
`--lose-after=19` that it had just printed. The option now also holds for a longer log of the same epoch, if the node has noted no save after the named
entry. Accepting any lower number would have made `--lose-after=0` a bare yes, and stopping the node before the survey would have made each refusal a
restart. The first guess was that a typed yes was applied to the old survey too. It was not, since the decision already came from a survey under the
folder's lock. But that check let a yes to one possible loss cover saves that were confirmed while the prompt was open, and it stopped the node before
it refused. Now a possible loss is refused if the last save has moved, and a typed yes is also checked before the stop, which leaves alone a node whose
keepers have come back. If the disks change during the stop itself, nothing is given up, and the command ends as partly done.

The option at first carried only a number. If that was still the last entry in reach, it accepted whatever its own run showed: another absent keeper,
more confirmed saves beyond the entry, or the same number in another epoch. It is now the number and a checksum of the log, the epoch, the absent
keepers and the last save that is at risk. The log may still grow past the number. Any other change is refused with a new code, even one for the
better, since a checksum cannot be compared for less and a code that spelt out the keepers would be too long to type.

## What it costs

A node that crashed no longer refills empty keepers by itself, since its note is written in the background and may lag. The promise check used to kill
the nodes after it had spoiled all keepers, and start them again. It now also runs the recovery, and still requires that nothing confirmed is lost.

## The details in 0.7.0

[What a note proves](what-a-note-proves.md) has the rules since.

Only `plan`, `up` and `join` begin a log, by a note in the new node's `data`. So a node and keepers whose disks all failed to mount wait for them, and
a copy of `data` from before the first start cannot be told from a first start. The code of `--lose-after` holds only for the loss and the absent
keepers that the earlier run showed.
