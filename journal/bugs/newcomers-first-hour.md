# A newcomer's commands misled it when a step was missed

A model found these before 0.7.0 was released, by following the manual from an unpacked archive, out of order and with interruptions. None lost money.

| what happened | why | now | test |
|---|---|---|---|
| A node that was restored with `--listen` kept its old `node.address`, and an API and monitor on the lost host. This one was found by reading. | The restore changed only `listen`. | It drops that address, and moves the other two to the new host. With `0.0.0.0` it changes only `listen`, since it then knows no host. | `BackupTest` |
| `join` took a name that was in use, so that only the sponsor could find out. | It never read the directory. | It reads that first. If the ledger is silent for 10 s it goes on, since the ledger refuses the name anyway. | `JoinTest` |
| A repeat of an interrupted `join` said only that the process exists. | Nothing named `registration.txt`. | The refusal names that file, and `keelrow up`. | `JoinTest` |
| Before it was sponsored, a node's every answer advised `keelrow recover`. | Answers gave only what prevents readiness, and `not_admitted` is a warning. | A node that does not serve gives the keeper's reason. | `JoinTest` |
| After a switchover, a command on the old machine was told to try again shortly. | A standby's answer was its status line. | It says to use the other copy. | `StandbyTest` |
| The command that asks again could not be pasted if the release's path had a space. | Its arguments were quoted, but not the program. | Both are. | `ReleaseArchiveTest` |

A repeated `join` could have succeeded, and printed the registration again. It would then have ignored any other `--keepers` or `--rate` in silence.
`not_admitted` could have prevented readiness, but a node that is changing its keepers has that warning while it serves.

The upgrade check showed one more wrong message. A read that was under way when its node stopped got `INTERNAL`, which no client repeats, because the closed
cache threw a plain exception. It now gets `NOT_READY`, as `ApiErrorTest` checks.
