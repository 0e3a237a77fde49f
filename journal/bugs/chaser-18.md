# An ask that was refused as overload began its lifetime again

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Settlements that were to stand for 4 s were refused, repeated by the client, and signed after 22 s.

**The cause.** Only the wait of the last try was taken from the lifetime.

**The fix.** The API remembers when an ask that it turned away was first tried, and the lifetime runs from then. The client's `age_ms` would not do: the clients take it from the id, which a program may have made long before.

**The test** is `RepeatsTest.anAsksLifetimeRunsFromATryThatWasTurnedAway`.

**The cost.** Up to 8 MiB of heap. An ask that is not repeated for two minutes, or whose node restarts, begins its lifetime again.
