# retest-2: a node with no key confirmed a token's change without saving it

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** A node started with an empty `party.keys`, and confirmed a lower limit and a revocation. With the keys back the old limit stood
again, and with `tokens` from a backup the revoked token paid.

**Cause.** `TokenRecords.save` took a node that hosts no party for one that has no records. The next start put the older record over the file.

**Fix.** A node that has records but hosts no party answers `NOT_READY`. A token that is being revoked stops, and stays listed. So the file is never
ahead of the records, other than by that stop, which a start keeps.

**Test.** `StoppedTokensTest.aNodeWithRecordsButNoKeyConfirmsNoChange` failed without the fix.

**Cost.** Such a node cannot change a token until it has a key that it can use.

Since [sifter-3](sifter-3.md) such a node saves the change, and that page's test has replaced this one.

**Wrong guesses.** None.
