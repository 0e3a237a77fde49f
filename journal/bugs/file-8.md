# file-8: a test of a token's share waited for a state that could pass

**Found by** a model that ran the tests of `node` on a busy machine.

**How it showed.** `SharesTest.watchersThatNeverReadUseUpOnlyTheirOwnTokensShare` timed out once, waiting for the token to be refused.

**Cause.** By reading, each watcher that is refused ends and frees what it held. The last of the 141 can so leave the share just under its limit for good.

**Fix.** The test adds watchers until the token is refused. It asserts all that it did before, and the node is unchanged.

**Cost.** None.
