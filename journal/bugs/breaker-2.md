# A revoked token's open was taken after its revocation

A model found it on running processes, before admission was released. A token sent 100 payments of a cent to a node that hung, and then an open. The owner
revoked the token, and found no ask to withdraw. The open was then taken, and locked $60,000. On 0.8.0 its ask was listed, and was withdrawn.

**Cause.** A token was checked only as a try arrived. Admission broke the older assumption that a try then reaches its party at once, where the owner can see it.

**Fix.** The API gives each try a `Revocable` callback, and `Admission` asks it before the try leaves the queue. The try is then `PENDING`, since an earlier
one under its id may have been taken.

**Tests.** `AdmissionTest.whatStillWaitsWhenItsTokenIsRevokedIsRefused` and `ResultsTest.theHostCanTellThatAWaitingTrysTokenIsRevoked`.

**Left.** A payment that the party has taken is still made after a revocation, as in earlier releases. A waiting try keeps the limits that its token had
when it arrived.
