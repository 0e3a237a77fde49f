# Checks that can fail

A model that read the checks of 0.7.0 found allowances that had been added after a failure, and that were wider than what had failed. Each is now held to what the
product promises, and has a planted error just outside it. None of the narrower checks has found a bug in the product.

| allowance | what it could hide | the rule now | planted in |
|---|---|---|---|
| A hub deposits again what it withdrew alone. | Any doubled or failed deposit below that sum, and any withdrawal with a text | It puts back whole lone withdrawals. None has an amount that a client asked for. | `FundsTest`, `FundsAuditTest` |
| A proxy that was withdrawn alone may stay. | A neighbour that returns and never removes it | The neighbour must be a cheat, or gone for good. | `FundsAuditTest` |
| A freeze leaves out unconfirmed versions. | A state that nobody asked for | Its steps are those of requests that were under way together. | `ThawsTest` |
| An ask is stale after a new price. | Any stale ask beside any new price | Its cost must have been able to rise, for the end that approves. | `CostRisesTest` |
| A verdict lacks a lease's last version. | A lease that an earlier version named | No reply named a voided lease, and no hub reported a lost renewal before the claim. | `UnshownVersionsTest`, `PlantedErrorsTest` |

The rule for stale asks was also too narrow, by our reading of `Consents`. A hand-off, a new index value and the other end's larger top-up can each raise the cost, and the judge would
have called those broken promises.

The keepers' simulation has its long outages and its power cut again, written anew for four keepers. The power cut fails on seed 31 if a restart drops the entries that are not
committed. The long outages pass that mutation, and fail on seed 218 if a quorum is one keeper fewer.

## The promise check in CI

| option | why not, or why |
|---|---|
| Run `keelrow check --standbys` as it is. | Events are first packed after 480 blocks, which is longer than its minute. On busy cores that minute held three rounds of faults, so a takeover would be luck. |
| Give the check a shorter lease, or nodes a setting for packing. | A shorter lease leaves less margin on slow machines, and the setting would serve only a test. |
| Trade until every node has packed, force two takeovers and switchovers, and then start the faults. | Chosen. Each step waits for its condition, and the calm start puts every promise to the test. |

It took 320 s on eight shared cores, and 516 and 524 s on two that a drill also used. The first run on two had time for only two rounds of random faults.

## What is still let pass

- In the simulator, a poor hub may put back any part of a lone withdrawal. A channel that the policy funds is checked request by request, and not in total.
- The audit still cannot ask keepers what they held. For a lost close, it goes by its own record of outages.
- The judge does not work out whether trust had room for a rise in cost.
- No random fault changes the replicas, uses a relay, restores a backup or upgrades a release. Only scripted tests do.

## A wrong guess

The rule for proxies failed `KnownFailuresTest.aSilentHopOnAFullLedgerClosesNoOtherChannel`, whose two honest hubs never hear each other again. That test now shows that both hubs
have their money and the contract has ended, and then ends the silence. It still failed, which looked like the bug that the rule was made for. We had lifted the wrong gate.
