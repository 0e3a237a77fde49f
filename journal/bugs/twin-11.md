# twin-11: `replan` never finished while one trader was short of fees

**Found by** a model that tested 0.7.0. The node moved to its new keepers in seconds, and each `replan` waited out its time and said that it had yet to move.

**Cause.** `Replan` took a copy to serve only if it was ready, which any fault of any party prevents.

**Fix.** `Condition.serves` asks whether the copy answers and writes its log: it waits for nothing, is no standby, and is neither fenced nor refused its start.

**Tests.** `ReplanTest.aNodeHasMovedWhateverFaultsItsPartiesHave` fails without the fix. The script and its control hold.

**Cost.** None is known.
