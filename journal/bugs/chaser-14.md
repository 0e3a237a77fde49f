# chaser-14: revoked tokens' proposals keep their places

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** With all 48 places held by revoked tokens, nothing else could be proposed until those were rejected.

**Cause,** by reading. Nothing tells `Proposals` of a revocation.
