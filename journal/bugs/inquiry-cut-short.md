# An old version could cut an inquiry short, and a chain of inquiries kept a sleeper's notice out

**Found by** seed 1808 of the simulator, which failed `ANSWERS_LAND`. A model had suspected the chain and the signed move's race by reading. No release had
these.

**How it showed.** In the seed, a notice took an inquiry's place and was answered in the same block, so the window ended five blocks early. Nobody lost by it
there, and the check looked too strict. But three scripted schedules showed harm. Only the last was [shown on real processes](plumb-6.md).

- Two stale keepers sent a move's inquiry. The other end replaced it with a notice, and answered that with a version from before the move. The lease that backed the contract was handed off.
- The same came of a signed move's notice, if a version that had crossed the move was the first answer.
- The other end opened an inquiry as each one ended. A sleeper's spare lease was not handed off, so it went on earning interest. That needed no stale keeper.

**Cause.** The ledger took "an inquiry has opened, and no window is open now" to mean that an inquiry had run to its end. Each can be true without the other. It
also took the first answer to a notice as the latest version.

**Fix.** No answer ends a contract's window. A notice whose version is shown goes on as an inquiry, and the ledger notes an inquiry's height only at its end. A
notice on a lease goes by that height, by a freeze or by a settlement. The simulator's check lost its one exception for contracts.

| other option | why not |
|---|---|
| Excuse the replaced window in the check | It would have hidden the first harm. |
| Note the height at the end, and still end a notice early | The inquiry would have to act again, at its owner's cost, and the signed move's race would stay. |
| Let no notice replace an inquiry | The other end could keep a freeze out for a cent a window. |

**Tests.** In `NoticesTest`, `anOldVersionThatCutsAnInquiryShortGetsNoBackingLeaseHandedOff`, `norDoesOneThatAnswersTheNoticeOfASignedMove` and
`aChainOfInquiriesKeepsOutNoNoticeOnALease` failed before the fix. `SchedulesTest` keeps the seed.

**Cost.** If both ends switch off just as a move is accepted, its old lease is handed off up to a window later. A notice that has lapsed keeps its share of the
answers' budget to the end of its window. One whose version is shown already now costs its cent too, unless an inquiry has opened since it fell due.
