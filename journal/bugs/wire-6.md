# One token paid the day's amount again and again, with no approver

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Under a policy that let $50,000 a day pass alone, a clerk's token paid $249,995. After each large transfer it sent a cent, under a request id that it had searched for beforehand.

**The cause.** A count was kept under 64 bits of a hash of its request's id, and a new count first gave back whatever had that key. Two ids with one key take half a minute to find. [seam-2](seam-2.md) had left
these ids short because only a party's own clients choose them, but this policy guards against those clients.

**The fix.** A count takes the next place that is free, and is never found by its place. Only the failure of the very step that it was made for gives it back, and a whole digest names that step. See
[ids that clients choose](../chosen-ids.md). The audit trail also took two commands with one 64-bit key for one, and now compares their ids and digests too.

**The test** is `ChosenIdsTest`, which cuts every id to eight bits.

**The cost.** A deal's count has 32 more bytes while the deal is under way, and is written once more when it is done. Release 0.9.0 reads past them. A deal that 0.9.0 counted, and that fails after the upgrade,
counts until its day is over.
