# check-6: thirteen bounds had never been tried past their limit

**Found by** the check of the project's own tests that began the round.

**How it showed.** `docs/bounds.md` had marked thirteen bounds as untested, and the marks had been removed.

**Tests.** Eight of them now have one that goes past the limit.

| bound | test |
|---|---|
| A keeper's 200,000 accounts | `VaultTest.aNodeThatNamesTooManyAccountsLeavesItsEarlierOnesDefended` |
| The time for a copy | `SlowCopyTest` |
| Proposals, messages that wait, and a token's deals | `PartyBoundsTest` |
| Tokens | `TokensTest.theHundredThousandthTokenIsTheLastUntilOneIsRemoved` |
| The audit trail | `AuditTest.aTokenThatHasFilledItsDaysTrailIsRefusedAlsoAfterARestartAndOthersGoOn` and `AuditLogTest` |
| Unread refusals and public pages, with the limit set to 100 | `ConnectionsTest.aConnectionThatLeavesTooManyPublicPagesUnreadIsClosed` |

For proposals the test passes the 1,024 changes, and does not try that a newer proposal replaces an older one. The handshakes' CPU, readers' checkpoints, a
keeper's reply, failed paths and paid events are still untried, and the page says so.

**What they showed, and the fixes.**

- A restart gave each token another 64 MiB of that day's audit trail, because the count was only in memory. `Audit` now counts the day's earlier entries once the
  node serves. The test failed without that.
- By reading, nothing kept a node from hosting more parties than its keepers defend, and only a keeper's log would have said so. A node now refuses a file of
  more than 200,000 keys (`NodeFilesTest.moreKeysThanKeepersDefendAreRefused`). A keeper also counts accounts whose keys the node no longer has, so a node that
  changes its keys could still pass the bound.
- The page gave 8 MiB for the unwritten trail, but tokens are refused from 2 MiB. The page is corrected.

**Cost.** After a start, the day's audit trail is read once more, in the background. No format changes.

**Wrong guesses.** The mark on the keeper's accounts was out of date: `VaultTest` already passed that limit, though it did not ask whether the earlier accounts
are still defended.
