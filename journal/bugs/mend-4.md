# mend-4: a node that was restored in the middle of a change went on from a replaced identity

**Found by** a model that saw that the manual's backup lacks `listed-identities`, before 0.6.0 was released. Another showed it on real processes.

**How it showed.** A node went from identity A to B, lost B, and began a change to C. It was restored from C's `identity.pem` alone, and was given A as
its previous identity, which its keepers still served. It was ready on A's log, with no refusal.

**Cause.** The check of [user-6](user-6.md) reads `listed-identities`, and passes if there is none.

**Fix.** During a change `identity.pem` holds that list too, and a start writes the file again from it. So the backup needs no further file.

**Test.** `ProceduresTest.aBackupOfTheNewIdentityAloneKnowsWhichOneItReplaces`, which failed before.

**Cost.** One more line in `identity.pem` during a change.

**Wrong guesses.** None.
