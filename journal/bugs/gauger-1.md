# gauger-1: machines that are too slow for their margin calls still close honest portfolios out

**Open.** [Steps already go before marks](../steps-before-marks.md), and what is left is their own cost.

**Found by** a model that ran `margin-day.toml`, which is meant for 32 cores, on eight whose host took 23% of them.

**How it showed.** 3,695 of 30,000 honest portfolios were closed out, where 0.9.0 had closed out 5,438. The audit was clean. Three earlier runs on eight whole cores had closed out none.

**Cause.** That drill's calls last two minutes, and a step costs about 19 ms of CPU. So 30,000 need nearly five cores for the whole call, and the processes got about five for all their work. A real call lasts 16 hours.

**Why it has no fix.** No order of work makes more steps than the machines can, and a call's time is in the signed terms. A node could refuse to open portfolios that it could not serve, but it cannot know what its
machine and its hubs will have on that day.

**Test.** `DisplacedMarksTest.andSoOnOneThatIsTooSlowForTheStepsAlone`, which is expected to fail.
