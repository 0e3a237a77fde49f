# The checks that were made strict again for 0.10.0

A model did this, and two others read it. One found that a rich hub could put back a cent and then sweep the rest. `FundsAudit` now fails that too, but the change came after the 100,000 seeds and was not read again. The other found the new excuse in `OptionAudit` sound but slightly loose, since it holds for the contract and not only the lease.

## What each now requires

| check | it requires | what shows that it can fail |
|---|---|---|
| `FundsAudit` | A hub that puts back part of a lone withdrawal was down to its reserve, and not by a sweep of that money. A poor hub has no excuse of its own. | Three planted errors in `FundsAuditTest`. The mutation `sweep-advances-unscripted`, which is [finds-1](bugs/finds-1.md), fails seed 14, and passes it under the old audit. |
| `ReplyAudit` | A signature is `TOO_OLD` only if its party was since told of a gap in its postings. | One planted error in `IssuersTest`. The mutation `signature-too-old` fails seed 110, and passes it under the old audit. |
| `SlowHubTest` | Under 1.5 offers and signatures an open, with the first wave. Eight seeds gave 1.04 to 1.32. | Its two mutations. It also refused a first fix of [upgrade-3](bugs/upgrade-3.md), at 1.56. |
| `CreditsTest` | 90% of capacity over the whole flood. It does 9,970 of 10,000. | Nothing was planted. |
| `CashOut`, `PortfolioDesks` | Two cheats' lease gets extra time only until its mandates end. | Nothing was planted. |
| `EmptyChannelTest` | A payout that is known is not flagged as in doubt. | Nothing was planted. |
| `KeptMachineTest` | It is unchanged. `BlotterPassTest` now has both orders of its race on prices, and [the posting that it avoids](bugs/a-lost-unit.md) is expected to fail. | Nothing was planted. |
| `ImageCommandTest` | It is not ready while its processes wait for the word to begin. That holds back its node and replicas, and not a keeper. | Nothing was planted. |
| `RecoverTest.keepersThatWereDeclaredLostComeBackEmpty` | The node logs that the yes has ended, and why. | Nothing was planted. |
| Sleepers | Half are paused with their mail held. Seeds that are kept without portfolios or sweeps pause none, and the seven other kept seeds had the same fingerprints as before. | |

`FundsAudit` still lets a hub put back nothing, as a draining one does. It takes the reserve for every lease that the hub ever had, which is generous.
Whether each kept seed still meets its bug was not checked.

All parties of a simulated network list one node. So an answer to a ping from one counts for another's line of credit, which made upgrade-3 ten times as frequent there. That is unchanged.

## Checks that changed after they failed

| check | why | does it still catch its bug? |
|---|---|---|
| The new `FundsAudit` | At seed 2093 of `SleepersTest`, a poor hub gave up the rest for want of money, and first swept 78 blocks later. A sweep now counts only against the put-back that follows it. | The planted errors and the mutation above ran after that. |
| `OptionAudit` | At seed 810071353 an open's first offer waited behind stalled saves and a pause. It left in the same instant as the open's failure, and just after it, so its price counted as not accepted. That is now excused for a first lease in that instant, if it can no longer arm. | The three mutations of `PRICE_HELD` fail at seeds 13, 17 and 112. |

## 100,000 new seeds

They are 810,000,000 to 810,099,999, and took 52 minutes on four cores that also ran tests. Each build had the strict audits and the paused sleepers. None is the release's last commit.

| seeds | build | failures |
|---|---|---|
| The first 50,000 | 295efb28 | 810038433, the product's: [seeds-4](bugs/seeds-4.md) |
| 20,000 | With the fix of upgrade-3 | 810062994, the product's: the rest of [seeds-3](bugs/seeds-3.md) |
| 20,000 | Also with that of seeds-4 | 810071353, the check's, as above |
| 10,000 | With all of these | None |

None lost money. All three pass now, and are kept in `SchedulesTest`.

## The pause of an upgrade

It has [an expected failure in the simulator](bugs/upgrade-pause.md), whose page says what that does not show. The full `RollingUpgradeTest` is unchanged, and was not run.

## Mutations

Five of 330 no longer fitted their sources, and `naive` fitted but did not compile. All were mended, and all 332 compile. Twelve were run, and all were caught.
`naive` needed 12,660 seeds. The mended `delta-skipped-at-start` was not run.
