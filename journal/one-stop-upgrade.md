# An upgrade that stops everything, and the fourth keeper

## The problem

0.7.0 changes the keepers' protocol, gives each node a fourth keeper, and takes the sealing key out of the TLS identity. Folders of 0.4.0 to 0.6.0 had
to open whole, with one command on each machine, and a member that is away had to stay defended.

[The earlier procedure](upgrading.md) kept trading going while releases were mixed. It needed pinned processes, a fallback in every new request, and a
census of the ledger's followers, and it still left [read-7](bugs/read-7.md) open. A save at two of three and a save at three of four cannot be mixed
safely at all. While the ledger stands no window runs, so a stop costs minutes of trading and no money. All of that code is gone, and the greeting's
version keeps releases apart.

## Where the fourth keeper comes from

| option | verdict |
|---|---|
| The operator names one, and runs `keeper serve` on its machine. | It takes a second command on another person's machine for each node, during the stop. It is still possible afterwards, with `keeper use`. |
| A planner reads all the machines' folders, and places them evenly. | Nobody has all the folders once members have joined. Not built. |
| The node runs on its three until somebody acts. | Two quorums share two keepers only if a save takes all three, so any restart would stop the node. It is only the fallback for a node that is started by hand, with a warning. |
| A keeper on the node's own machine | Chosen. It needs only local edits, since the other three learn of it from the log. `plan` put the three on other hosts, so the four are on four. |

The cost is that losing the node's host also loses a keeper, so the restored node needs all of the other three. `plan` makes the same choice on four
hosts, and so needs no more hosts than before.

## Where the conversion runs

No record changes, since the old identity becomes the log's key. A keeper converts its own folder when it opens it. That leaves four small writes for
a node: its keys, `log.id`, the keeper's config and its own. Each is atomic, and each step sees from the files whether it is done, so there is no file
of progress that a backup could set out of step. The node's config is written last, because three keepers there are the sign of work left.

The supervisor runs the same code before it starts a node. My first plan was to convert the whole machine before anything starts. But one node whose
passphrase is missing would then keep the machine's keeper down, and with it the defence of others. It also means that a backup from before the upgrade
can still be restored.

## A change of identity

Under 0.6.0 a new identity meant a new log, made from a disk that might be old. Five files and a PEM block recorded how far the change had got, and most
of its bugs were a backup that brought back some of those without the rest. Now the command writes a new file and lists it. It keeps no state, so a
repeat makes another identity and costs each party another fee. That is cheaper than any way of telling a repeat from a restored backup.

A change that 0.6.0 left half done is refused, since its files cannot say for certain which identity has the latest log.

**What was given up.** The log's key cannot be changed. For a converted node it is the old `identity.pem`, so a thief who has that can be shut out at
the keepers, but could still read a copy of the records that a keeper gave him. What he saved before he was shut out stays in the log.
That was too much to give up, and [a second key](bugs/log-key-1.md) has since taken most of it back.
