# herald-5: payments that had waited for 90 days were paid again

**Found by** a model that tested release 0.8.0 on real processes. It was a lead before that.

**How it showed.** Twenty payments were pending while their payee was off for 93 days. All were paid when it came back. Their client then repeated them:
thirteen were paid a second time, and seven failed with `REQUEST_REUSED`.

**Cause.** `Sweep` deleted a request's record 90 days after its first try, whether or not its work still waited. The outcome then had no record to go in.
Any kind of request could be swept so. So could the records that keep what a reference or a command line's choice first meant, which were done at the
first try, and so expired before their request did.

**Fix.** A record with no outcome now says whether it is *idle*. `Requests.await` is the one place that every request passes if its work goes on, and it
ends the idleness. `Requests.resolve` starts it again if the work ends with no outcome to save, as after an open or a refusal that may pass. Only an idle
record ages. A record of a meaning names its request, and is neither packed nor swept before that one.

| option | verdict |
|---|---|
| Write the outcome although the record is gone | It mends payments alone, since other steps do not give back their commands. It is kept for records that 0.8.0 has swept. |
| The sweep asks each machine whether it has work for the id | Work waits in seven places, some only in stored contracts that a request's record does not name. A place that is overlooked pays twice. |
| Never sweep a pending record | Those of opens, asks and `OVERLOADED` refusals would grow without bound. |
| Mark the records that have work | A payment that waits across the upgrade would lack the mark. |
| **Mark the records that have none** | Chosen. A missing mark costs a few bytes, and never money. |

**Tests.** `LateOutcomesTest.paymentsThatWaitForLongerThanRecordsAreKeptArePaidOnce` and `aRequestThatWasOnlyPutOffIsForgotten`.

**Cost.** An open takes 54 writes in place of 53. The new one has about 30 bytes, and joins a save that is made anyway. Two kinds of record can stay for
good, at that size: those that were pending at the upgrade, and that of a queued step which a crash dropped and whose client never asked again.
