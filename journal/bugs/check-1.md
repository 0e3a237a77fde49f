# check-1: the drill's audit let a FAILED request take effect

Found by a model that read the checks of 0.5.0.

**How it showed.** After any outage of a party's node, the audit accepted a contract whose mark or settlement came from a request that had failed.

**Cause.** `RequestRecord` still assumed that a restarted node could refuse the repeat of a request that it had carried out.

**Fix.** Only `TOO_OLD` after an outage leaves a request in doubt, as the API promises.

**Test.** `PlantedErrorsTest.aRequestThatFailedMayNotTakeEffectEvenAfterAnOutage`.

**Cost.** None.
