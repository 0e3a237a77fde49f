# A lease that armed on the ledger left its hubs with no mandates

**Found by** a model that tested 0.7.0.

**How it showed.** The first hub died just before the complete first term reached it, and the lease armed by a claim and an answer. When an end then
switched off, the lease was handed off within a day, though both ends showed mandates for 17 days.

**Cause.** The ledger's status gives a term with no signatures or mandates. The signed copy ranks no higher, so a hub ignored it, and nobody asked for it.

**Fix.** A party whose saved term has no signatures asks everyone on the path for them, at once and then every window, and takes them at the same rank.

**Test.** `MissedMailTest.eitherEndCanBeOffAfterAnOpenThatArmedOnTheLedger`, which failed for both ends before the fix.

**Cost.** Such a lease sends a few messages a window until one is answered. If no party that has the signatures runs before the renewal fails, the lease
is still handed off.
