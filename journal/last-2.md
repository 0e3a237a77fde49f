# last-2: trust settles a forward at values that it can never count (open)

**Found by** a model that tried to break this round's last fixes on real processes.

**How it showed.** A trusted seller opened a forward that ended before its first pricing date. The index fell by a fifth, and trust approved the
seller's ask for $40,000. Had the index risen, the seller would have let it mature at nothing.

**Cause.** The fix of [again-1](again-1.md) lets trust open such a forward, and the published price fills in every date with the latest value.

**Fix.** None yet. In `Trust.isFair`, approving no unwind, settlement or change of collateral on a forward whose cut-off is before one of its dates
made the script hold. It also broke `OnANetworkTest` and the browser check, which trade by trust on a local network with early cut-offs. Limiting it
to contracts on which trust has staked mended the first, and by reading not the second. The demo needs another way to trade such contracts before that
can be kept.

**Test.** `TrustLimitsTest.trustNeitherUnwindsNorSettlesAForwardThatEndsBeforeItsDates`, which is expected to fail. It passed with the change above.

**Cost.** None yet.

**Wrong guesses.** The fix of again-1 held that such a forward moves no money. That is true only of its maturity. The first test put the ledger's time
before 1970, and failed with the change as well as without.
