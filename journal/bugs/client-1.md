# client-1: a repeat by reference turned DONE or PENDING into FAILED

Found by a model that tested that part of 0.5.0.

**How it showed.** Once a second contract had the same reference, the same bytes got `REQUEST_REUSED`, and the request happened all the same. That
failure also gave a trading token its limit back.

**Cause.** Each try resolved the reference anew, so the party saw a different command. The audit trail gave the limit back on any failure under the
request's key.

**Fix.** The first try saves what the reference stood for under an id of its own (`Command.FirstMeaning`), and every try uses that. A request that the
party already knows, by id or from an older release, is matched to its contract by its digest. Only the party gives a limit back, when the counted
step itself has ended.

**Test.** `TokenCountOnNetworkTest.aRepeatByReferenceMeansTheSameContract`.

**Cost.** A request by reference waits for one more save, and keeps one more record for 90 days.

Matching by digest alone would not do. A mark has no record, and two tries can both arrive before either is saved.
