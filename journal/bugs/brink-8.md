# brink-8: sixteen waiting trades keep the margin step from being asked

**Open.** No fix has been tried.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** No step was asked for, nothing said why, and the portfolio was closed out.

**Cause,** by reading. The step shares an end's sixteen places for asks with its trades.

**Test.** `KeptOutStepsTest.andBesideSixteen`, which is expected to fail.
