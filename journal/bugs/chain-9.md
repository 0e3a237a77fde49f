# A replica behind a line of 3 Mbit/s was sent the same part of a snapshot for ever

A model that tested 0.7.0 found it. The leader sent 41 MB for a snapshot of 4.2 MB, and the replica did not catch up.

**Cause.** Every call between replicas had 5 s, whatever its size.

**Fix.** `Caller.transfer` carries snapshots, entries, the archive and finished records. Its limit leaves out the time that a line of 256 kbit/s needs
for the requests that are unanswered, and does not end while a reply is arriving. A dead peer is found as before, since its connection closes. A
snapshot whose connection is really cut still begins again.

**Test.** `LongTransfersTest.anEmptiedReplicaGetsALargeSnapshotOverASlowLine`.

**Cost.** A large call to a replica that is connected and stuck fails later.
