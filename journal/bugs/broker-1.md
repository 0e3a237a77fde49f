# broker-1: `bulk` refused any file of over about 200 rows

**Found by** a model that tested the fix of [caller-3](caller-3.md) on real processes. No release had it.

**How it showed.** `bulk mark` of 250 rows ended with "this call takes at most 16384 bytes".

**Cause.** The command line has the node weigh 1,000 requests in a call. That new call had the bound of a query, since the bounds are a list by name.

**Fix.** `GetDoubts` has the bound of a command.

**Test.** `GateTest.aCallThatTakesAListOfRequestsHasRoomForAThousand` goes through the schema, so it covers the next such call too.

**Cost.** None.
