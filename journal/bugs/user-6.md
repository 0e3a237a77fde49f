# user-6: a restore with an earlier identity, and then a new one, undid confirmed deals

**Found by** a model that tested the operator's tools before 0.6.0 was released.

**How it showed.** A node went from identity A to B and traded. It was then restored from a backup with A, which its keepers still served, and started
from A's old log with `key_unlisted`. After `keys new-identity` it was ready, without an unwind and a contract that it had confirmed under B.

**Cause.** The check for an old disk compared epochs, and epochs follow the clock. The run under A took a later one than B's last, and left the mark of a
stop in good order.

**Fix.** The command notes in `listed-identities` under which identities the ledger listed the node. The start goes on only from records of one of
those, or from a `previous-identity.pem` that is one, unless `accept-loss` is there. The command also no longer renames `identity.pem` before it refuses
a node with no records.

**Test.** `ProceduresTest.aRunUnderTheIdentityFromBeforeAChangeDoesNotMakeItsRecordsTheLatest`, which failed before. The renaming has no test.

**Cost.** If the listed identity was lost before the node ever started under it, the disk is whole and still needs `accept-loss`.

**Wrong guesses.** I first meant to ask the keepers whether the listed identity has a log. But the backup may name keepers that were replaced since,
and they do not show a log that 0.5.0 began under another identity.
