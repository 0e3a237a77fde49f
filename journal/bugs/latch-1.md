# latch-1 and 2: an unsigned `keeper serve` line set a member's quota, or took a forgotten log

**Found by** a model that tested the fix of [sifter-1](sifter-1.md). Both needed the keepers' owner to run a stranger's line.

**How they showed.** In latch-1, a line with a member's true name and `--quota-mb KEEPER=1` stopped that member's saves, and printed nothing about a quota. No
money was lost. In latch-2, a log that was forgotten went to a stranger with no proof. That was shown on a planned folder, with no keeper running.

**Cause.** `ServedLogs.requireConsent` listed the changes that need a proof, and took all others on trust. The proof covered only the name.

**Fix.** A line changes nothing unless the node's identity and its log's keys have signed all of it within a day. A quota is not the node's to sign, so it moved
to the owner's own command, `keeper quota`. A keeper notes in `former.toml` whom it shuts out or forgets. So a line that is still fresh brings back neither a
replaced identity nor a log's first key alone.

**Tests.** `ServeLinesTest`, from `noStrangerTakesALogOrIdentityThatIsNewOrForgotten` on. Nine cases failed with the old checks put back. The scripts of all
three bugs hold, and so do their controls.

**Cost.** `keeper serve` has no `--quota-mb`, and a new keeper refuses the lines that 0.7.0 printed. A line is about 500 characters longer. Signing needs the
passphrase of encrypted keys, and clocks that agree within a day.

**Not taken.** To have the owner confirm a quota by an option would not do, since a stranger's line can have that option too. The proof now ends the list of
keepers. As an option it would be lost by programs that copy only the name and `--keepers`, and after the name it would confuse those that read the name.

**What failed.** I first took a line for a change if its keepers were not exactly those of the config. A planned keeper does not list itself.
A tester's reading found two more faults, and a test of each then failed. A replaced identity was barred for good, so a command on an old copy of the node could bar
today's. [tally-1](tally-1.md) has the rule since. And `keeper replace` printed a quota's line before the line that it needs.

**Where the rule ends,** by reading:

- A name of 0.6.0, whose identity is its log's only key, needs no proof at a keeper that has never had either. It lets in only that key's holder. A stranger can so choose whom that keeper first asks for the log, or keep it from admitting the node by itself. The node's own line displaces such an entry, which is tested.
- A keeper that was never given a node's later line, or that admitted the later identity by itself, takes the earlier line for the rest of its day.
