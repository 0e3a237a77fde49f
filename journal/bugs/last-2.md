# last-2: trust settled a forward at values that it could never count

**Found by** a model that tried to break the last fixes for 0.6.0 on real processes.

**How it showed.** A trusted seller opened a forward that ended before its first pricing date. The index fell by a fifth, and trust approved the
seller's ask for $40,000. Had the index risen, the seller would have let it mature at nothing.

**Cause.** The fix of [again-1](again-1.md) lets trust open such a forward, and the published price filled in every date with the latest value.

**Fix.** `Pricing.expectedInTime` is a second published price, with no stand-in for a date that begins too late to count. `Band` wants a deal near
both, and `AskEffect` takes the worse of the two, so trust, trading tokens and what a person is shown all follow. It holds for unwinds, top-ups and
strips, and also where a person opened the contract. The first price stays because a publisher can post ahead of the calendar, as on a test network.

**Test.** `TrustLimitsTest.trustNeitherUnwindsNorSettlesAtAnIndexThatTheForwardWillNeverCount` and
`whatSuchAForwardGivesUpAgainstItsOwnPriceCountsAgainstTheLimit`. Both failed without the fix. They replace a test that moved no index and asked for
5% off, which trust grants on any forward and counts against its limit.

**Cost.** A deal on such a forward waits for a person once the index is a band away from the forward's own price. An ask's effect is valued twice.

**Wrong guesses.** The fix of again-1 held that such a forward moves no money. That is true only of its maturity. A first attempt let trust approve
nothing at all on a forward with an early cut-off. It made the script hold, but broke the flows of the demo, which trades such forwards by trust, and
it left tokens as they were. The first test put the ledger's time before 1970, and failed with a change as well as without.
