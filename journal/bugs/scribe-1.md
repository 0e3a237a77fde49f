# A node that was cut off from the ledger gave old index values as current

A model found it while it tested partitions on real processes. 20 s after a value of $20,000 was corrected to $2,000, the cut-off node still listed the
old one, and had no doubt about buying at it.

**Cause.** Only `GetCutOff` asked whether the node's view was fresh.

**Fix.** The API's gate asks that for `ListFixings`, `ListParties`, `GetDoubts` and `GetQuote`. It waits up to 5 s, so that an election fails no call.

**Cost.** While the ledger is away these give `NOT_READY`, and so the command line sends no deal. A party's own positions are still shown then, valued by
the last index that the node has.

**Test.** `LatestCopyTest.anOldViewOfTheLedgerGivesNoAnswer`.
