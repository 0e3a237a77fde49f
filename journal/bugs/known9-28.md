# known9-28: a burst of opens through an overloaded hub fails

**Open.** No money is lost, and each open can be sent again.

**Found by** a model. It was among the known issues of 0.9.0.

**How it shows.** In the simulator, 150 opens go at once through a hub that needs four blocks for a single one. All 150 expire within 31 blocks. Two at once are done, and so are 150 through a hub that keeps up.

**Cause.** A node has 64 places at a hub before the hub can object. A lease has a window to arm, which is six blocks there. The hub spends it on the first messages of them all.

**What was tried.** Opens took [the narrower credit of closes](../bounded-patience.md#credit-for-closes), which begins with eight places.

| attempt | done | expired | refused |
|---|---|---|---|
| None | 0 | 150 | 0 |
| Opens wait for that credit, and are refused as closes are | 0 | 7 | 143 |
| [They wait for as long as their asks stand](../alternatives/opens-on-narrow-lines.patch) | 0 | 150 | 0 |

Eight places are still too many for that hub. One at a time it opened 20 in under 80 blocks, and an ask stands for 60. So the test also needs asks to stand for as long as their queue takes, and that would leave an owner bound to a price for longer than it chose.

**Test.** `OldMailTest.aBurstOfOpensThroughASlowHubIsDoneInTheEnd`, which is expected to fail. The two tests before it are its controls.
