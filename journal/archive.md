# Old events go to an archive, and only then leave the keepers

## The problem
Events were deleted after 45 lease lengths, and a statement then began at whatever was left, with exit 0. A one-year forward outlived the rows of its own opening.

## Options
| option | what is wrong with it |
|---|---|
| Never delete | By arithmetic the busiest hub adds 1.2 million events a day, about 24 GB a year at each of three keepers, and a restore must fetch them all. |
| Compress old events into records | Leases' addresses are half of each event and do not compress. |
| Delete only when the owner says that it has exported them | The default is then "never delete", and a hub meets its quota. |
| Archive everything old to files at the node | A node's disk is otherwise disposable. A desk that loses it would lose its books. |
| **The newest million events of each party stay at the keepers. Older ones go to files once they are past retention.** | Chosen. |

A desk with 50 live contracts makes about 100 events a day, so its books never leave the keepers. Only a hub has an archive to back up. The files never change once written.

The party deletes only what the archive has, and a store with no archive deletes nothing. A statement that meets a gap fails and names the events, where it used to skip them.
