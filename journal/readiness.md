# One list of problems behind status, /ready and the alerts

**Problem.** Each of the three had its own idea of "ready". `status` called a keeper ready if its port accepted a connection, and a node
ready with a mistyped key while it held that party's contracts. Rolling restarts rely on `status`.

**Choice.** Each process has one `Problems`. Whatever knows of an obstacle adds a check to it, and all three outputs are made from that list.
There are three kinds, because callers need to know whether waiting helps: `up` and `restart` wait out *waiting*, and return at once on a *fault*.

| how `status` asks a process | why not, or why |
|---|---|
| The configured monitor port | Processes made by `up` and `keeper add` have none. |
| A status file that the process rewrites (not built) | A full disk is one of the things to report, and a frozen process leaves a good file. |
| A Unix socket in its folder (not built) | Paths are limited to about 100 bytes. |
| **A monitor on a free loopback port, with the address in the data folder** | The same server and answers as Prometheus gets. |

**What a stranger must not be able to trigger.** Anyone can register an account that names our node. So a missing key is judged by the records that we hold,
not by the ledger's listings.

**A wrong guess.** `NodeStatus.ready` first followed `/ready`. The drill reads it to learn whether a node is back, so one party short of fees would have made
its whole node look absent. That field still means "can carry out commands".

**A changed address.** Publishing `listen` whenever it differs would undo an address that a client published on purpose, for a host name or a forwarded
port. Remembering the last `listen` in the data folder fails in the main case, a new machine with no data. So the node dials the listed address, and publishes only if it does
not reach itself there. NAT that does not loop back defeats this test, which is what `node.address` is for.
