# gadfly-1: one lying keeper keeps a standby from taking over

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** With 3 MB a second of forged reports, the standby had not taken over after 90 s.

**Cause,** by reading. `Standby.onReport` checks the proof of every report that names a later epoch, in one queue for all keepers.
