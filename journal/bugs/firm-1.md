# firm-1: rows of one blotter opened over a dearer path

**Found by** a model that used 0.8.0 on real processes.

**How it showed.** Of six rows that were imported together, two opened at 16% a year while the path at 8% had room.

**Cause.** The hub refused some for a moment, since too much was locked for unarmed leases. The open went on to another path, and a row had no price to stop it.

**Fix.** A row stores [the price that its import showed](../a-price-for-every-open.md), and an open waits for a hub that is only busy.

**Test.** `OtherPathsTest.anOpenWaitsForABusyHubThoughADearerPathIsFree`.
