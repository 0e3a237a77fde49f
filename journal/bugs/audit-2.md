# audit-2: a hand-off took a mark's id, and the mark's repeat then failed

**Found by** a model that checked clients' records against the promises during the work on 0.6.0.

**How it showed.** A `hand_off` under a mark's id was `DONE`, and the mark's repeat got `REQUEST_REUSED` although it had happened.

**Cause.** A mark has no record, and the guard of [known-5](known-5.md) ran only for commands on a contract. Any other request took the id's record.

**Fix.** A hand-off of the contract or its lease is guarded too. A request elsewhere can still take the id, since finding the mark would read the whole
book. But the mark keeps its outcome, from the contract's recent steps or from a record under a second id.

**Test.** `ReusedIdsTest.whateverReusesAMarksIdIsRefused` and `aMarkKeepsItsOutcomeIfARequestElsewhereTakesItsId`.

**Cost.** See [deal-8](deal-8.md), which has the same cause.
