# lone-7: a hub never left a dead neighbouring hub while its traders slept

**Found by** a model that tested 0.7.0. One of a hub's two neighbouring hubs died while its two traders were off. After five times the wait the channel
was still open.

**Cause.** The wait runs only while half of a hub's witnesses answer. Traders make up their number to eight, and a sleeper counted against the hub's own
network. The same first traders were always asked.

**Fix.** It is enough that half of the neighbouring hubs answer. If they do not, traders can still make up the half. Those that answer stay witnesses,
and the others take turns.

**Other options.** Counting only traders that answer is simpler, but one trader on the hub's own site would then vouch for its line.

**Test.** `SilentHubsTest.aSleepingTraderDoesNotStopTheWaitWhileAnotherHubAnswers`. No test has enough traders for the turns.

**Cost.** None.
