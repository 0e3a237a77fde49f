# gadfly-1: one lying keeper keeps a standby from taking over

**Open.** No fix has been tried.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** With 3 MB a second of forged reports, the standby had not taken over after 90 s.

**Cause,** by reading. `Standby.onReport` checks the proof of every report that names a later epoch, in one queue for all keepers.

**Test.** `StandbyVerdictTest.aFloodOfForgedReportsCostsFewChecks`, which is expected to fail. It counts the checks, and does not time a takeover.
