# A cheat had one wait for a move, and another for its lease

**Found by** seeds 7427096 and 7221995 of the simulator. We had taken the second for a wrong check, since that end's stake was 0. It has the same cause, and the check is unchanged.

**Cause.** The second end withheld a signed move for up to twelve windows, and then made it fail. The twelve windows for the spare lease began only then.

| option | verdict |
|---|---|
| Date the lease's closing back to its arm-by. | An honest end would get no time to close it. |
| Shorten the wait for the pot's release. | A busy honest end would have its contract frozen. |
| Count the twelve windows from the arm-by, but leave one for the close and four for the release. | Chosen. The stake is back within 20 windows. |

**Tests.** Both cases of `OptionsTest.aMoveThatIsWithheldAndThenFailsGivesNoSecondWait` fail without the fix.
