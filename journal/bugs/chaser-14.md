# chaser-14: revoked tokens' proposals keep their places

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** With all 48 places held by revoked tokens, nothing else could be proposed until those were rejected.

**Cause.** Nothing tells `Proposals` of a revocation.

**Fix.** When all places are taken, the unapproved proposals of ended tokens fail with `EXPIRED`. Until then they stay listed, since a revocation is saved outside the party.

**Test.** `ProposalsTest.thoseOfAnEndedTokenMakeRoomAndFailForGood`.
