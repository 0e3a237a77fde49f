# A quick suite

`.ci/run` took 1,446 s on 32 cores at 0.6.0, and left most of them idle. Maven begins a module only when those that it needs have passed their tests.
The slow tests were in `ledger`, `keeper`, `deploy`, `drill` and `cli`, which form a chain.

All runs below are single ones, on a 32-core machine that other work kept about a third busy, so trust the processor time more than the wall time.

## Where the time went

- **Compiling took about 200 s before the last module began.** Error Prone needs a compiler with its internals opened, so each module forked a cold
  one twice. Without it, Maven's own compiler builds all code and tests in 25 s on seven cores.
- **The test classes took 3,170 s one after another, and 64 minutes of processor time.** So 32 cores could never take under two minutes.
- **A network of nine processes costs 48 s of processor time to start,** and about one core just afterwards. A profile of a start was flat: loading
  classes was about 30% of the samples in Java, and checking signed jars 12 to 20%.

## What was tried

| | wall | processor | result |
|---|---|---|---|
| One last module, 8 forks, no linters | 10:53 | 64 min | It passed. One class alone took 312 s. |
| 20 forks, and 8 tests of a class at once, at idle priority | 8:32 | 90 min | Up to 400 threads waited for a core, and 7 tests failed. |
| 9 forks, 3 tests at once, no optimising compiler; now with four keepers | 9:11 | 80 min | Seven tests of the unfinished quorum failed. |
| 12 forks, 4 tests at once; with more new tests | 8:48 | 107 min | Two tests failed, both for real faults. |

My wrong guess was that these tests mostly wait, so that more forks would be free. Those that start processes are bound by the processor.

The overloaded run was still useful. Five of its failures were one bug: `up` waited for each process in turn, looked at all of them once more, and
exited with 4 if one had meanwhile lost sight of the ledger. It now looks until none waits (`UpTest`). In another, a scrubber found no damage for two
minutes. By reading, its rest went by a pass's wall time, so that a stall of a second could put off the next pass by minutes. The last was a
transfer that its test gives only a second.

## What was chosen

- Tests on real networks are in the last module, `system`, in their old packages. It forks three JVMs for every eight cores, and one on two cores.
- The linters have a run of their own, inside Maven's JVM, where they stay warm. It takes 112 s on seven cores, and runs beside tests.
- The classes that start and restart whole machines run second, under `-Pmachines`. With them, `mvn verify` cannot stay under five minutes.

Without them it first took 5:24 on a nearly quiet machine. For its last minute one class ran alone, and that class's tests now run side by side too.

## What was not built

- A class-data archive for the tests' processes might save a third of each start. It needs a training run and a class path with no folders.
- The chain of unit tests before `system` still takes about two minutes with most cores idle. A Maven builder that begins a module before the tests
  of its dependencies end would remove that.

## The order of the work

| change | gain by itself |
|---|---|
| `system` starts its longest classes first. | 19 to 39 s, by replaying the class times of four runs on 12 forks. The machines' tests gain nothing, since their longest class takes as long as all. |
| Two slow classes moved from `deploy` to `system`. | `deploy` took 11 s, against 17 and 24 s. |
| With 16 cores or more, the browser check and then the linters run beside the tests. | About four minutes, for which they had run alone. |

In one run each on 32 cores, `.ci/run` went from 14:13 to 9:44, and the `mvn verify` in it from 6:05 to 5:19. The second shared the machine with the
browser check and the linters. It was not timed alone, and earlier runs of it took from 5:26 to 6:48.

The browser check starts beside the unit tests, and not beside the machines' tests, during which up to 250 threads wait for a core. It runs on the
launcher's copy of the jars, which no later build rewrites. More forks were not tried, since overload is what has failed tests before.

**The browser check now runs alone again, after the tests.** Beside them it failed one run of three: a transfer's line did not appear within 30 s. We did not find
out whether that was the load or a race in the console.
