# No disk holds a permission to forget

## The problem

A node may begin with no records at its first start, and may go on from less than it saved once its operator has accepted the loss. Up to 0.9.0 both permissions were notes in `data/last-save`,
and replicas on empty disks needed none. A note comes back with any old copy of its disk, as under a volume that fails to mount. The node then forgot what it had signed and paid:
[sifter-5](bugs/sifter-5.md), [chaser-5](bugs/chaser-5.md), [chaser-6](bugs/chaser-6.md) and [chaser-7](bugs/chaser-7.md).

## Who may begin

| option | why it won or lost |
|---|---|
| `plan` gives no permission, and plain `up` always does. | Many run `up` after a boot, so it would begin the second log itself. |
| A mark outside `data`, or in the user's home folder | A volume may cover the whole folder, a container goes back as a whole, and a service often has no home. |
| The permission lasts an hour, as in 0.9.0, or less. | It narrows the case and closes nothing. |
| It must be newer than the machine's boot. | A container or an image always has its folder before its boot. |
| The ledger's accounts are the witness, as in 0.9.0. | A founder can sign thousands of versions on the channels of the genesis and leave no trace there, and the ledger may go back too. |
| Each node sends a transaction before it serves, or the replicas note each node. | It costs a fee or a new message, and fails in the same way. |
| A hub is the witness. | A start would have to wait for every hub, or pass when one is away. |
| **A command tells the running process, which keeps that in memory.** | It closes the case, as `cockroach init` does. Every script that runs `plan` and then `run` needs one more command. |

The hour is gone. We meant to delete the mark and the look at the ledger too, but kept them for another job: they overrule an operator who gives `--begin` by mistake. So do a keeper that
has the node's log, and a `data` folder that is empty and not as it was planned. For replicas the command itself refuses, if a node or keeper that it can ask has seen the ledger run.

The planned note stays, in the form that 0.9.0 reads as a permission that has run out. So a folder can go back to 0.9.0, where `up --begin` starts it too.

## How the word gets there

| option | why it won or lost |
|---|---|
| A call of the node's API | Replicas have none, and a token could give up saves. |
| A Unix socket in `data` | A path has at most 108 bytes, and tools that copy a folder fail on a socket. |
| A file that names the process's run | It gives no answer, and the process would have to watch for it. |
| **The monitor's port, with a key that each run writes to `data`** | Whoever can read that key could also replace the data. An old copy of it opens nothing. |

On other machines the agent passes the word on. Its call and its report each have one new field, which only `up --begin --all` uses, so agents of 0.9.0 go on understanding all the rest.

## A yes is for the disks that were shown

Keeping the yes in memory is not enough. A process can hang with it while its standby goes on, and wake beside keepers that are blank once more.

| option | why it won or lost |
|---|---|
| The yes lapses after some minutes. | It narrows the case again, and a start on a small machine may itself take a minute. |
| The node compares the keepers' answers with those that were shown. | Blank keepers answer alike each time. |
| Each keeper names its run in its answers. | It is a new message, so it would protect nobody before the next edition. |
| **The yes ends with any connection to a keeper that it counts on.** | A keeper changes its disk only by restarting. It needs no clock and no format. |

The command keeps the connections of its last survey open. It offers the yes to the restarted node, which connects to the keepers but does nothing yet. The command then asks each keeper once more
on its old connection, and confirms. So the two sets of connections overlap, and there is no moment at which a disk could change unseen. `Consent` has the node's side.

The disk goes on naming the saves that are to be given up until the start has succeeded. It only gains a flag that some may have been, so that a later start still revokes the tokens.

## What it costs, and what is left

A first start needs `up --begin`. `recover` needs the machine to run, and must be repeated if the node or a keeper restarts before the node serves. A node with a standby never refills blank keepers
unasked. A node or replica writes one more small file at each start.

A node with no standby still notes on its disk that it stopped with all its saves, and then refills blank keepers. That is a fact and not a permission, but an old copy of it is
[believed too](what-a-note-proves.md) if a quorum of its keepers have lost their disks as well.

The start looks at its connections between its steps. A hang in the instant between such a look and the dial of a refill would escape it. `--begin` on a network whose disks have all gone back
cannot be told from the first time.
