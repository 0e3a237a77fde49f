# check-6: thirteen bounds had never been tried past their limit

**Found by** the check of the project's own tests that began the work on 0.6.0.

**How it showed.** `docs/bounds.md` had marked thirteen bounds as untested, and the marks had been removed.

**Tests.** Eight of them first got one that goes past the limit.

| bound | test |
|---|---|
| A keeper's 200,000 accounts | `VaultTest.aNodeThatNamesTooManyAccountsLeavesItsEarlierOnesDefended` |
| The time for a copy | `SlowCopyTest` |
| Proposals, messages that wait, and a token's deals | `PartyBoundsTest` |
| Tokens | `TokensTest.theHundredThousandthTokenIsTheLastUntilOneIsRemoved` |
| The audit trail | `AuditTest.aTokenThatHasFilledItsDaysTrailIsRefusedAlsoAfterARestartAndOthersGoOn` and `AuditLogTest` |
| Unread refusals and public pages, with the limit set to 100 | `ConnectionsTest.aConnectionThatLeavesTooManyPublicPagesUnreadIsClosed` |

For proposals the test passes the 1,024 changes, and does not try that a newer proposal replaces an older one.

The other five got their tests later. Each test failed once the product's bound was loosened by hand.

| bound | test |
|---|---|
| Handshakes | `HandshakesTest`: one address gets 256 and no more, and another is still served. |
| Checkpoints that readers cause | `ReaderCheckpointsTest` |
| A keeper's reply | `LongReplyTest` |
| Failed paths | `PathFailuresTest` for the 10 windows, and `BlackHoleTest.aSilenceIsForgottenAfterSixtyWindows` |
| Events that others pay for | `PartyBoundsTest.aFloodLeavesNoMoreEventsThanItPaysCents` floods with payments and marks. The rule for proxies was only read. |

Those five showed no bug. The page had no row for failed paths, and has one now. It also says now that nothing limits how often an address repeats a
handshake, and no test measures the CPU that such a flood takes. `PathFailures` takes a height and a window in place of its party's context, so that a
test can drive it.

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

`LongReplyTest` first passed with the bound loosened, because its long reply was also malformed. It now checks that the reply decodes.
