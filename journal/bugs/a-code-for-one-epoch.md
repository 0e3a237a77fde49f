# `RecoverTest` assumed that a waiting node begins no new epoch

CI met it once, at a load of 340 on 32 cores: `recover` refused the code that it had printed two commands before. A model had seen the same in a second
`recover`.

**Cause.** The code of `--lose-after` names the epoch of the latest log, and this node went on trying to start in new ones. The refusal is meant. A later epoch
may be a standby's, with saves that this copy never noted, and `RecoveryConsentTest.anEntryIsNoStandingPermission` requires it.

**Fix.** That one case now takes the newer code, twice at most, and only if the refusal shows a later epoch, the same risk and an unchanged `last-save`. The
product is unchanged, so a script may need the same step. A typed yes accepts a later epoch.

**What failed.** The first version looped without a bound, in every case, and took any other epoch. A model that read it found it looser than the test that it
replaced. Naming the epoch of the last save in the code was considered, and would have let it cover a standby's saves.
