# An honest export with two signers stopped verifying once one of them was replaced

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** An export was made while one replica of three was down. After one of its signers was replaced, `ledger verify` on the same machine found
"good signatures of 1 of the 3 replicas".

**Cause.** `KnownSeats` kept an earlier list only when the version rose, as it does for an admission or a removal. A replacement keeps the version.

**Fix.** Each way in which a machine hears of a replacement keeps the list from before it. `KnownSeats.learn` does so for a member that the ledger tells.
`replica replace` writes `earlier-replicas.toml` before it edits any config. An earlier list still counts only if one signer has a seat.

**Tests.** `ProofCommandsTest` replaces every replica but one signer, and then that one. `KnownSeatsTest.aMemberRemembersWhomAReplacementDisplacedAndTakesItsUndoing` has the
member.

**Cost.** A machine has one more small file. One whose configs are edited by hand, or that replaced a replica on 0.7.0, still needs a kept invitation.

**Not taken.** The report points at `KnownSeats.configure`, but a process that is down during the edit never sees the old list.
