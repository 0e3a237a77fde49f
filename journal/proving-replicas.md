# Proving a replica that cannot be dialled

[limit-2](bugs/limit-2.md)'s fix believes a replica's key only where the seat's address vouches for it. A replica behind a router that cannot be dialled was
then unproven after any restart, its own or another's, and could stop the ledger ([usher-1](bugs/usher-1.md), [usher-4](bugs/usher-4.md)).

That page had argued that such a replica and a thief send the same bytes from an equally unknown host. The host is not unknown: the others saw the replica
call from it while it was proven.

## What was chosen

A pass is a signature by a key that the process makes at its start, so one replica can vouch for another's process without being able to pose as it.
It also has a mark that is made from a secret in the data folder. While nothing answers at a seat's address, a caller is proven by any of these.

| evidence | covers |
|---|---|
| It calls from the listed host, at any of that name's addresses. | A closed port with no router. |
| Its process was proven before, by this replica's `data/passes` or another's word. | The other side's restart or lost disk, a newcomer, and a new outside address. |
| It has the last proven caller's folder and host. | Its own restart, and a restart of all. |
| The whole ledger is new, and this replica has yet to catch up. | A founder that could never be dialled. |

My first draft took the host alone. Behind a proxy that passes on every incoming connection, all callers have one host, and so the key alone would
again have been enough. So the folder is needed too, and a host from which two replicas call counts for neither.

A replica that cannot be dialled is still unproven if it restarts at a new host or with an empty disk, or was never proven since 0.7.0.

## What was not

These were weighed by reading, and none was built.

| option | why not |
|---|---|
| A leader that is refused resigns. | It does nothing for usher-4, or if both followers restart at once. |
| An unproven replica's acknowledgements never count. | With one more replica down, the ledger would stop with a majority running. |
| It passes on entries that the dead leader had signed. | Snapshots, and a restart of all, would need the signatures in the log's format. |
| It may lead, and followers check each entry. | Nobody can check that blocks leave nothing out, so a thief could run a dispute's window out. |
| A secret on its disk is enough. | A stolen folder would forge from anywhere, which is what limit-2 showed. |

## What replaced it

Release 0.9.0 [removed all four grounds](bugs/limit-2.md#removing-the-feature). Each had been added to keep one promise, that a replica which cannot be dialled
still counts, and the operator's guide had never made that promise. Keeping it had cost four bugs and about 500 lines, and left a thief a way to undo blocks.
The second option of the table above is what runs now.
