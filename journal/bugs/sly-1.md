# sly-1: one claim blinded all of a sleeper's keepers

**Found by** a model that played a cheating member against release 0.9.0, on real processes.

**How it showed.** A trader won $50,000 and switched off. Its hub signed a lease among three accounts of its own, with the greatest deadline. In one block it claimed that lease, and the
trader's channel at version 0. Four honest keepers logged "number out of range" and sent no answer, so the hub took the $50,000 back for $10.02.

**Cause.** A mandated term's rank passes 2^62 for the 127 greatest deadlines. An alarm carried the rank as a count, which is written up to 2^63 but read only up to 2^62. A keeper then dropped
the whole part of the block, with every other alarm in it, and met the same bytes at each replica until the window had ended.

**Fix.** There are three parts, and none changes a format.

- A replica caps the rank in an alarm at 2^62, since a keeper of 0.9.0 may never upgrade. A keeper compares that with the true rank of its own version. So where the cap makes two ranks
  look equal, it answers, and the ledger judges.
- A keeper or node reads any rank, since a replica of 0.9.0 caps none.
- An alarm with a field out of range is skipped and logged, and the others in its part are used.

A guest could also save a record under the number that stands for every account, and so make its keeper follow all windows of the market. A keeper now takes none of the request's reserved numbers for an account.

**The whole kind.** `ExtremesTest` runs a story with every kind of item and answer again and again, each time with one field at the greatest or least value that the ledger reads. It finds the fields and their limits by
trial. Every block, alarm, posting, snapshot and image must then be readable, and each alarm also by the reader of 0.9.0. It varies no list's length, and no two fields at once. It found one more fault:
a short hand-off with stakes out of range failed its sender's whole request, and is now refused as invalid.

| a rule in the codec | outcome |
|---|---|
| Read every count up to 2^63 | Sums of counts could overflow, and readers of 0.9.0 would stay as they are. |
| Throw on writing a count above 2^62 | A member that found a way to cause one could stop a replica or a hub, where today one message is lost. |
| **Assert it** | Chosen. Every test and every run of the simulator checks each count that it writes. Narrower readers, as of cents, are checked only by reading back. |

On real processes the claim was answered with this release alone, with keepers of 0.9.0 behind its replicas, and with its keepers behind replicas of 0.9.0.

**Tests.** `ExtremesTest`, `AlarmTest`, `FrozenFramesTest.aReplicasReplies`, `WatchtowerTest.ranksThatAnAlarmCannotTellApartAreAnswered` and `VaultTest.aNodeCannotMakeItsKeeperFollowEveryAccount`.

**Cost.** A keeper that holds a version with one of the 127 greatest deadlines repeats it until the window ends, even if the ledger shows it. No honest party signs one.
