# spare-behind: a spare keeper could not keep up with a busy node

**Found by** a model that read the keepers' log in 0.9.0.

**How it showed.** Only in a unit test. A keeper that saves did without fell ever further behind, so saves would have stalled when another keeper failed.

**Cause.** Each save marked it spare again, and it was sent one window of 2 MB only when it was next asked, after two ticks.

**Fix.** `Writer.stream` sends a spare keeper its entries as soon as they fill half a window.

**Test.** `SpareKeeperTest.itKeepsUpWithManyWindowsBetweenTwoTicks`.

**Cost.** Above 5 MB a second a spare keeper syncs more often than five times a second.
