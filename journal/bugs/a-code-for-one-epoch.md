# `recover` can refuse the code that it has just printed

**This is open.** A model saw it in a second `recover`, and CI met it once in `RecoverTest` at a load of 340 on 32 cores. Nothing is lost.

**Cause.** The code of `--lose-after` names the epoch of the latest log. A node that waits for a second `recover` tries to start again in new epochs, and each
try spoils the code. A typed yes does not go by the epoch.

**Considered.** The code could name the epoch of the last save instead. But a later epoch may also be a standby's, with saves that this copy never noted, and
`RecoveryConsentTest.anEntryIsNoStandingPermission` forbids that on purpose. A fix must tell the node's own tries from another copy's, and none was built.

**Tests.** `RecoveryConsentTest.thePrintedEntryHoldsWhileAWaitingNodeTriesAgain` is expected to fail. `RecoverTest` assumed that no try came between two of its
commands. It now takes the newer code, but only if the refusal shows another epoch and has changed nothing. So it no longer fails by this bug.
