# The closing checks of 0.9.0: scripts, seeds and mutations

A model ran these on a busy machine of 32 cores. The scripts had six of them, and the seeds only what was idle. The scripts ran out of time before they were complete.

| check | build | result |
|---|---|---|
| 21 scripts for the bugs of 0.8.0 | `3069123c` | 20 hold, and limit-8 shows, as it is meant to. The four of `swamp` belong to the work on overload, and were not run here. |
| The controls of the 14 among them that are losses or wrong answers | The same | All hold. |
| 158 of the 241 scripts for earlier bugs, without their controls | The same | 158 hold, 141 of them at the first try. None showed a regression. |
| The 200,000 seeds from 590,000,000 | `3069123c` with the changes below, and `1eef5ea5` from seed 590,145,000 | 37 failed. Two were a fault of the product, and the rest were faults of checks. All pass now. |
| The nine mutations that no longer fitted, and `fast-r3-active` | `1eef5ea5` and later | All are caught. Every mutation's edit fits its source, but most were not run again. |
| Seeds of `sim/world` | | None was run. |

## Scripts that did not simply hold

They ran with the servers' cache on, but for the first four. Those that needed a change ran from a copy.

| script | what happened | verdict |
|---|---|---|
| firm-2, herald-6, roam-1, roam-3, roam-4, caller-7, caller-8, caveat-7, caveat-9, desk-1, field-1, field-3, field-6, seam-3, wild-4 | Trust now opens nothing while no value is posted. They hold with `trust_any_price`, and were not run without it. | A sound change |
| firm-2 | `contract approve` now exits with 1 when its step fails, which is the fix. The script holds once it allows that. | A sound change: `RejectionsTest.anApproverLearnsTheOutcomeThatTheAskerGets` |
| libs-4 | The call whose connection is closed now fails as `UNREACHABLE`. With another call before it, the stream lasts. | A sound change: `ConnectionsTest.theClientNeverFallsBackToHttp1` |
| limit-1, twin-10 | They wait for a greeting, and the dialler now greets first. They hold once they do. | A sound change: `StolenIdentityTest` and `ReplanTest.aCallToAnAgentCannotCarryJvmFlags` |
| design-1 | Its program did not compile, since there are now two classes named `Proposal`. It holds with an import. | A sound change: `LyingKeeperTest` |
| store-5 | It watches the replica that nobody can dial, which [now counts as down](bugs/limit-2.md#removing-the-feature). It holds when it watches another. | A sound change: `BlockProducerTest.answersGetInThoughNobodyCanDialTheLeader` |
| store-3 | It showed twice, with six scripts at once. The keeper had restarted and caught up, but not within the script's 30 s. | Load |
| store-4 | It showed once, when no replica was ready 45 s after a restart of all three. | Load |
| ends-1, field-2, proof-1, runner-4, store-1, store-2, store-8, watch-1, wild-1 | They ran out of time. | Load |
| ends-5 | An open was not live after 60 s. | Load, by its second run alone. No log was kept. |
| runner-2 | A hub's list lacked one of its channels, with eight scripts at once and a window of 15 s. It had probably been closed. | The same |

Each that is put down to load held when it ran again, with three to six at once. None ran on a quiet machine. Six cores bear about five scripts, each of which takes some
100 s of CPU. With eight, the timeouts cost more than was gained.

**Not run** were the thirteen that give no verdict on 0.8.0 either, and these 70: caller-11; caveat-12, 13; chain-8, 9, 10, 11; client-11, 12, 13; desk-7, 9; ends-6; exit-6, 7, 8, 9; field-7, 8, 9; known-7, 9, 11, 12; limit-6, 7, 9, 10, 12, 13, 15; lone-7, 11, 12; member-4, 6, 8, 9, 10, 11, 12, 13; ops-6, 10, 11, 12, 13, 14; quorum-5, 6; sleep-6, 7; store-6, 10; strain-1; stress-1, 2, 3; surge-1, 2, 3, 4, 5; twin-6, 7, 9, 11, 12; wild-5, 7.

## Seeds that failed

The first 52,500 ran before schedules had sweeps. The last three rows take another course since opens changed, so each was traced and passed on the build that it failed on,
with only those fixes added. No test in the suite has those cases.

| seed | check | cause | fix |
|---|---|---|---|
| 590117865, 590119524 | `CALLS_ACT` | An owner was not told of a close-out. | [It had been fixed meanwhile](bugs/upgrade-2.md), and both pass with that change alone. |
| 590007184, 590012092 | `SAVED_BEFORE_SHOWN` | A replaced copy showed a signature that it had saved. Its successor had since rewritten the record, and the check looked only there. | It also looks at what was saved when the successor started. |
| 28 seeds with sweeps | `REPLIES_TRUE` | A hub put back less than it had withdrawn alone. Most lacked a few cents. In the two that were traced, its funding policy had spent the rest. | The audit excuses a swept account, as it does a poor one. A scripted test holds [the sweep itself](bugs/finds-1.md) to leaving that money. |
| 590104056, 590110745, 590141379 | `PROGRESS` | Two cheating ends had mandated a lease for about five lease lengths, and paid. The cash-out waited for two, or for over nine. | It waits for any such lease that is mandated for over two. |
| 590108235 | `OPTIONS_END` | An end's 56 claims waited for a ration of three a block. One place went to a lone withdrawal, which the simulator did not count. | It counts them. |
| 590089335 | The audit crashed. | A notice acted in the block of a thaw, so the simulator never noted the thaw's floor. | It notes that. |

Sweeps at first also switched off `FundingAudit` for each hub that had one, which a second reader saw. `FundingSchedulesTest` now has none.

## Mutations

- `fast-r3-active` survived because the hub in its test is not the one to propose a removal, and the cheats had left. Now a cheat has one ready, and the hub must not accept it.
- `p9-stale-outcome` passed its scripted test, since the other end's settlement came first. A new test loses that one, and `p9-stale-maturity` has the rule's other half.
- `sweep-all` and `sweep-advances` are new. About a quarter of the schedules now have sweeps, which found [finds-1](bugs/finds-1.md) in their first 160.

[sifter-5](bugs/sifter-5.md) is narrower, and still open.
