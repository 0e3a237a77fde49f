# member-11: `restart` took down a process with a slip in its policy or offer

**Found by** a model that tested 0.7.0. With a value of the wrong type in `[node.policy]` or `offer.toml`, `status` said `ready`, and `restart` left the process down.

**Cause.** `Condition` and `Backup` each had a list of what a start reads, and neither was complete.

**Fix.** Both call `NodeFiles.check`, which reads the policy, the tokens and the API's certificate with the start's own code. `Condition` also reads a keeper's offer and
admitted nodes. A process that runs reports its other problems beside `cannot_start`.

**Tests.** `ProcessFilesTest.aSlipInAnyFileThatAStartReadsIsAnObstacle` fails for each of four files without the fix. The script and its control hold.

**Cost.** `status` reads one file for each admitted node. `backup` refuses a config whose policy is wrong.
