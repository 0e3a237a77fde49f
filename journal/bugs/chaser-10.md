# `status --all` passed while a planned node was missing from its host

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A host started with an empty folder in place of its node's, as when a volume fails to mount. `up` and `status --all` exited with 0.

**Cause.** A machine's processes were the folders that had a config, and it was well if all of those were.

**Fix.** [The supervisor lists what it has run](../stated-roles.md#which-processes-a-machine-should-have). An emptied folder fails `up`, `status`, `status --all` and the machine's `/ready`, and
`replan` changes nothing while there is one. `status --all` also names the nodes that its keepers serve and no machine has.

**Tests.** `ReplanTest.aMachineWhoseNodesVolumeIsNotMountedSaysSoAndNothingMoves` and `NetworkStatusTest.aNodeThatKeepersServeAndNoMachineRunsIsNamed`.

**Cost.** A machine's folder has one more file, `run.processes`, which earlier releases pass over.
