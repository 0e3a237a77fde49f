# Telling what a stale close really paid

## Problem

After a stale channel version stood, a party wrote a proxy off as soon as the channel held and owed nothing. A model's review found two faults, and tests written
before the fix showed three more (`StaleCloseTest` on the simulator's ledger, `EmptyChannelTest` on scripted statuses):

| case | told | arrived |
|---|---|---|
| Settled for a gain of $5,000 on a stake of $10,000, with the proxy not in the stale version | $15,000 | $10,000 |
| A pending hand-off emptied the channel, and then came back | written off | the whole share |
| The ledger marked the proxy paid, from a channel that was $20 short for good | $150 | $130 |
| An older proxy kept the channel from emptying | being recovered, for ever | the stake, at the close |
| A hand-off took $20,000 that the stale version counted as free | owed, for ever | never |

## Options

| option | cost | result |
|---|---|---|
| Report the stake after every write-off | none | Wrong for a proxy that was in the stale version and found the channel drained: it brings nothing. |
| Put the version that stood into the channel's status | a new format between replicas, nodes and keepers | Also gives the exact free balance. Not built. |
| Note in each proxy's record which version added it | about 4 to 8 bytes a lease | Tells the two cases apart from the number that the status has. |

## Choice

The third. A channel counts as spent only after two windows with no status, the longest that a pot can be pending. Looking for pending
pots in the party's own leases would miss a hand-off of a lease that it has forgotten.

## Wrong guesses

- A number below the one that added the proxy does not always mean that the proxy is missing: a crossed proposal of the party's own may have had it.
  Waiting whenever the stale version was the party's own proposal made every first end wait. So a channel notes its last overtaken proposal.

## The details in 0.7.0

When a lease that had closed is handed off unanswered, an end claims the contract if the other has not signed a release within four windows. A
contract that goes on in another lease is claimed only after twelve, and only by an end whose channel closed stale or filled the pot. An end does this
for as long as it still has the lease and the contract.
