# admin-6: a repeated `keeper replace` printed no `keeper serve` lines

**Found by** a model that tested the operator's tools during the work on 0.6.0.

**How it showed.** With the first run's output lost, a second run said only that no config named the old keeper. The new keeper then served nobody.

**Cause.** The command went through the configs that this run had changed.

**Fix.** It goes through every node that names the new keeper, so a repeat prints the same lines, and finishes a run that was killed half way.

**Test.** `WithoutANetworkTest.aRepeatedReplacementOfAKeeperPrintsItsLinesAgain`.

**Cost.** None.
