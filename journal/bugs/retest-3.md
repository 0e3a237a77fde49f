# retest-3: the repeat of a request that named no party was failed

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** A node with one party paid a transfer that named none. With a second key in `party.keys` the repeat was `FAILED` with `INVALID`.
With only the other key, it would have been paid again from the other account. The command line also exited with 2 for a repeat whose party's key was
missing ([user-4](user-4.md)).

**Cause.** The party that a request implies depends on the node's keys, and the API chose or refused before any party had seen the id.

**Fix.** `OtherParties` looks for the id in the records of each party that the request would not reach. If one may have taken it, the request is
`PENDING` and says to name the party. `KeepChoices` reports such an id as known. Under a given request id, the command line exits with 3 if it finds
no node for the party.

**Tests.** `FalseRefusalsTest.soIsARepeatThatNamesNoPartyOnceTheNodeHasTwo`, `itIsNotCarriedOutAgainByTheOnlyPartyThatHasItsKey` and
`OwnIdsTest.aRepeatWhosePartyNoNodeHereHostsIsPending` failed without the fix.

**Cost.** A request that names no party takes a few reads for each other party that the node has records of. A mistyped `--as` with `--request-id`
exits with 3 in place of 2.

**Wrong guesses.** We first meant to refuse every such request at a node with two parties' records. That would have broken programs at a node whose
second party has moved away.
