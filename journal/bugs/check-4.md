# check-4: the party's invariants were off in real processes

**Found by** a model that read the manual and the code of 0.5.0.

**How it showed.** The manual said that invariants are checked before every write. Eighteen of them were `assert`s, which no real process enables.

**Why they are not simply turned on.** A failed check that ends the node ends all its parties, and whatever caused it may come again after each start.
One case is known: a copy with old records is in debt in a channel when the ledger shows a later withdrawal, and the ledger shows that for good.

**Fix.** They now run in every process, before each write and at each start. A record that breaks one is still saved. `Breaches` then holds back all
mail about that channel, lease or contract until it is whole again, so no signature leaves on it. Claims, hand-offs and answers still go to the ledger.
The node logs an error, and reports the warning `invariant`. So an input that breaks an invariant can cost one record its cooperative path, which its
neighbour could take from it anyway. In the simulator a breach still fails the seed. The checks that already ended the node are as they were.

**Test.** `BreachesTest` starts a party twice in that debt. It is reported each time, says nothing on that channel, and opens a contract over another.

**Cost.** A few comparisons for each write and each record that a start reads. I did not measure them.
