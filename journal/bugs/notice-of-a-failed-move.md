# Two stale keepers froze a healthy contract by the notice of a move that had failed

**Found by** a model that read the fix of [caveat-2](caveat-2.md). No release had it. Another model showed it in the simulator.

**How it showed.** A re-route waited behind a mark that was never answered, and expired. Two keepers that had missed the deletion of its notice sent it, and
the contract froze.

**Cause.** The notice of an unsigned move awaited the next version. Only a signed step is sure to be followed by a version or a freeze, so this one had no answer.

**Fix.** Such a move leaves an inquiry, which is a notice that awaits nothing. Its window always runs to the end, and freezes nothing. The move's lease is then
handed off only if the version shown does not name it. Any other notice takes an inquiry's place, or the other end could keep it out for a cent a window.

| other option | why not |
|---|---|
| Sign an unchanged version when a move fails | Moves mostly fail because the other end is away, so that version would have no answer either. |
| Leave no notice until the move is signed | Its lease would earn interest from a sleeper for up to 17 days. |
| Let an answer end the inquiry early | A liar could show a version from just before the move, and so have the lease handed off that backs the contract. |

**Tests.** In `NoticesTest`, `staleNoticesOfAMoveThatFailedUnsignedStopNothing` and `noticesThatAwaitNothingKeepNoOtherOut` failed before the fix.

**Cost.** The ledger keeps one more height for a contract that has had a notice. This fix left [three ways round an inquiry](inquiry-cut-short.md), which
were closed later.
