# check-2: a seed that ran out of heap counted as passed

**Found by** a model that read 0.5.0's notes on its checks.

**How it showed.** One batch of seeds printed an `OutOfMemoryError` and still ended with "0 failed".

**Cause.** `Simulate.work` caught only violations, runtime exceptions and assertion errors. Any other error ended that worker's thread, with its seed
counted as run and not as failed. With every worker dead, the remaining seeds were not run at all.

**Fix.** Any error now fails its seed as `UNFINISHED`, names it, and counts whatever `--only` says.

**Test.** `SimulateTest.aSeedThatRunsOutOfHeapFailsTheRun`.

**Cost.** None.

**Not traced.** The seed of that one run was never printed, so it cannot be run again. A repeat will now name its seed.
