# gadfly-1: one lying keeper kept a standby from taking over

**Found by** a model that tested 0.9.0 on real processes. With 3 MB a second of forged reports, the standby had not taken over after 90 s.

**How it showed again.** That script was lost. A steady flood of 3 or 10 MB a second only delayed the takeover, to 5 and 8 s, probably because a level queue passes for a long round trip.
With 12 MB every three seconds there was none in 45 s.

**Cause.** All keepers' replies wait in one queue, and each could put 20 MB there unasked. A forged report cost a check of its proof. The honest keepers' reports were then too old to go by.

**Fix.** A keeper may add to that queue only what it was asked for, and can save up 100 replies at most. One more closes its connection before it is decoded. A reply may be over 8 KB only while
entries are owed. After a forged proof, a keeper has no other checked for a second, as among keepers.

**Tests.** `UnaskedRepliesTest` and `StandbyVerdictTest.aFloodOfForgedReportsCostsFewChecks`. Under the same bursts, the standby took over in 5.4 s.
