# ci-2: keepers' tests in two JVMs could take the same ports

**Found by** a model that ran the keeper's tests in four JVMs at once. Three cases of `KeeperServerTest` failed with "Address already in use".

**Cause.** Each JVM counted ports up from a random start, so two could run through the same ones. CI uses three JVMs.

**Fix.** A JVM takes ports in blocks of 100, and listens on each block's first port to keep the others out, as `deploy.Ports` does. No test's limits,
timing or workload changed. It has no test of its own, and no cost.
