# caller-23: after the upgrade, the repeat of a portfolio's open was `FAILED`, and the portfolio opened

**Found by** a model that tested this release on real processes, before it was released.

**How it showed.** An open that was done or pending under edition 5 was repeated after `replica upgrade`. It was told `FAILED` with `REQUEST_REUSED`, so a program that follows the guide would open a second portfolio.

**Cause.** A typed portfolio takes its rules from the edition in force, so the repeat had another digest. `EarlierOpens` knew that, and had a unit test, but its only caller asked it about forwards alone.

**Fix.** It is asked about every open that is not raw. It also looks at a try that is under way and has no record yet.

**Test.** `RepeatsAcrossAnUpgradeTest`, which goes through the API.
