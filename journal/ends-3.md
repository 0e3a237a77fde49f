# ends-3: money that arrives while a node is off is booked at its next start (open)

**Found by** a model that tested that part of 0.5.0.

**How it showed.** Two transfers and a payout of 7 January became two rows of 8 January, so the two ends booked one gain on different days.

**Cause.** A start takes a snapshot. Its statuses have sums, and not the blocks in which money moved.

**State.** It is open, for lack of time, and I tried no fix. The replicas keep only their latest snapshot and the log since then, so a node cannot ask for what it
missed. A fix needs the ledger to keep each account's movements with their heights, which is a new format and a new edition.

**Test.** `ReportsTest.moneyThatArrivesWhileANodeIsOffIsDatedByItsOwnBlock` shows it, and is expected to fail.
