# firm-3: a row was refused as too dear on a path that had become cheaper

**Found by** a model that used 0.8.0 on real processes.

**How it showed.** A hub went from 8% to 8.01% and then to 7%. A waiting row never opened.

**Cause.** The guard compared the height of the last rise with that of the import, and never compared rates.

**Fix.** The path's price is compared with [the row's](../a-price-for-every-open.md).

**Test.** `HubPriceTest.aWaitingOpenKeepsItsPriceThroughARestartWhateverTheRatesHaveBeen`.
