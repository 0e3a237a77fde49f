# vault-3: a node with a slow disk starts without saves that all three keepers lost

This page is as of 0.6.0. [The quorum of 0.7.0](one-shared-keeper.md) closed what it leaves open.

**Found by** a model that tested keepers on real processes, before 0.6.0 was released.

**How it showed.** The node's syncs took 3 s. It confirmed $50,000 and was killed, and its three keepers started on empty disks. It was ready without the
payment, where the manual says that it refuses to start. The loss of three disks is beyond what keepers promise, so what is missing is the refusal.

**Cause.** `ReplicatedLog.onState` confirms a save that all three keepers have, whatever `data/last-save` holds.

**A fix that was tried.** Without the line `confirm(writer.heldByAll())`, every confirmation waits for that file's sync. That model's script and the test
below then passed, and an update's median took 23.6 to 23.8 ms against 23.5 to 26.6 ms, in two runs each. It changes the path of every save, and
there was no time to run the other fault tests on it, so it was not kept. Nothing is known against it, except that a slow disk would slow all saves.

**Test.** `UntrustedKeepersTest.aNodeWithASlowDiskDoesNotStartWithoutASaveThatAllThreeKeepersLost` is expected to fail.
