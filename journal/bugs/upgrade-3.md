# upgrade-3: an open failed if its second end restarted for 10 to 12 s

**Found by** a model, in the simulator, while it wrote a test of an upgrade's pause. It was not tried on real processes.

**How it showed.** On the default clock, the second end was killed just after it had granted an open, and was back five or six blocks later. The open failed with `EXPIRED` after about 40 s. No money was lost.
That took 31 of 1,950 restarts during an open. It took 3 when each party had a node of its own, and not one identity for all, as the simulator has it.

**Cause.** The end came back between an ask for credit, which was lost, and a ping, which it answered. So it seemed late for eight blocks, and the offer was not repeated until half a window had passed.
The pings of [upgrade-1](upgrade-1.md) had begun too late to miss it, so the path was blamed.

**Fix.** An open whose lease ran out of time also begins again if its second end has lately seemed late.

| option | verdict |
|---|---|
| [Count an answered ping only in the block of an ask](../alternatives/ping-with-its-ask.patch) | The 3 failures stayed. |
| [Begin to ping at the first repeat](../alternatives/early-pings.patch) | None failed, and the opens were faster. But `SlowHubTest`'s hub got up to 3,118 signatures for 2,000 opens, against at most 2,647 over eight seeds. |
| **Try again** | None failed, and the slow hub got the same mail as before. |

**Test.** `AcrossUpgradesTest.anOpenOutlastsARestartThatBeginsAtAnyMoment`.

**Cost.** Such an open still takes about 40 s. One whose second end really is overloaded may use its four tries on one path.
