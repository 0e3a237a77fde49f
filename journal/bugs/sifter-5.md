# A node whose volumes all failed to mount over a planned folder began a second log

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** The planned `data` of a node and its keepers was copied to volumes, which were mounted over it. After a transfer, all five restarted without
their mounts. The node was ready on an empty log, and a repeat of the request paid $50,000 again.

**Cause.** The leave to begin a log is `data/last-save`. The first start used up only the copy on the volume.

**Fix.** Once its log is open, and before it serves, a node writes an empty file beside its tokens, named for the log. A start that finds both that mark and a
leave takes the leave away, and so waits as on an empty disk. `BegunLog` has both steps.

**Test.** `RecoverTest.thePlannedDataUnderAMountPointBeginsNoSecondLog`.

**Cost.** The first start makes one more synced write. If the mark cannot be written, the node logs that and serves, since it may have money to defend.

**What that left.** If the volume covers the node's whole folder, with its config and keys, the mark goes with it. Beside four blank keepers, nothing on any
disk then tells that start from the first.

**Not taken.** A mark next to `data` would be on the volume too if `data` is a folder within it.

## The leave runs out, in 0.9.0

The aim was that only a command creates a log, and never a start. But a planned machine is first started with `keelrow run`, which is also what a boot runs.
A folder that has gone back is the same byte for byte, so what differs must be off the disk.

| option | why it won or lost |
|---|---|
| `plan` gives no leave, and `up` always does. | Every script that runs `plan` and then `run` would stop. And `up` is what many run after a boot, so it would begin the second log itself. |
| The ledger's accounts are the witness. | A founder can sign thousands of versions on the channels of the genesis, and leave no trace there. |
| Each node sends a transaction before it first serves. | It costs a fee, and a block for each few hundred nodes. Where the replicas share the keepers' volumes, the ledger goes back too. |
| The replicas note each node that has served. | It needs a new message and a new stored form, and fails in the same way. |
| The leave must be newer than the machine's boot. | A container or an image always has its folder before its boot. |
| **The leave lasts for an hour.** | It needs one field, and the clock is the one witness that no volume covers. |

The note has the time of the command. A process that starts more than an hour from then takes the leave away, and its status says what to do. One that started in
time keeps it for as long as it waits. Only `up --begin` gives a new one.

At first plain `up` did so too for a node that had joined, since it may wait days for its sponsor, and its keepers do not share its owner's mistakes. But `up`
is what the guide has a desk run after each boot, so four lost disks and one old folder were enough. We could have let `up` renew the leave only while the ledger
shows no channel of that account. That makes a command that starts processes ask the ledger, and believe a replica that may be behind. We took the exception out.

**Tests.** `RecoverTest.aWholeFolderFromOverAnHourAgoBeginsNoSecondLogAtABootOrAnUp` and `LateFirstStartTest`.

**Cost.** A network that is started over an hour after its plan needs one more command on each host with a node. So does a folder of 0.8.0 that has never run, and a
newcomer's node that is restarted while it waits for its sponsor.

## The ledger is asked too

We had dropped the ledger as a witness because it cannot close the case by itself. But it adds to the hour, and the payment that showed this bug was a transaction.

A node that has a leave now looks up its parties' accounts before it opens its log. If one has paid a fee or made a transfer, the node takes the leave away and
waits as on an empty disk. `up --begin` does not help then, and `recover` does. `LedgerWitness` asks, and waits for as long as the ledger is silent.

**Test.** `RecoverTest.norDoesOneThatWasJustPlannedAndHasSentATransaction`.

**Cost.** A first start waits for the ledger before it opens its log, and not after. It makes two look-ups for each party. A node whose identity was replaced before
it ever ran has paid a fee for that, and so needs `recover`.

## What is left

The node's whole folder and all its keepers' disks can still go back to before the first start, and start again within that hour. If none of its parties has sent a
transaction, or the ledger has gone back too, all that the node can read is as it was the first time. A founder may by then have signed versions on the channels of
the genesis. `RecoverTest.norDoesOneThatWasJustPlanned` is expected to fail, with one violation: the node serves without a policy that it had confirmed.

| option | why it is not built |
|---|---|
| A hub is the witness. | It would catch a node that had paid over a channel whose hub is up. But a start would have to wait for every hub, or pass when one is away, and that test's node has told nobody but its keepers. |
| A second mark, in the user's home folder. | It catches a volume over the node's folder, and not a machine or container that goes back. A service often has no home that it can write. |
| A shorter leave. | It narrows the case and closes nothing. A plan must still reach its hosts. |
| No leave from `plan`, and `up --begin` is told to a node that is running, which keeps it only in memory. | This would close it, since no disk would hold a leave. Every script that runs `plan` and then `run` would stop, and each node of a new network would need a second command while it runs. |
