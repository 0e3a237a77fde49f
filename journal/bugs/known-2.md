# known-2: a confirmed save was not defended after a power cut

**Found by** a model that tested the known issues of 0.5.0.

**How it showed.** One keeper was a moment behind when the power failed, and another stayed dead. The third had a confirmed $50,000 and answered a
stale claim with the version before it.

**Cause.** A keeper logged how far the log was saved only with the next entry, so after a restart it took an idle node's last entry to be unsaved. It
showed such an entry only once a peer confirmed it, and the restarted peer takes no entry until it has heard from both others.

**Fix.** `Vault.sync` logs the position that is saved (`Change.Committed`) as soon as it moves. That leaves the moment between a save and the news of
it. For that, `Replica.shown` gives the watchtower the whole tail once one peer has been away for 3 s, the other knows of no later log, and no running
node is heard. It covers channels and leases too, since it is decided for entries.

No rule can be exact here. A keeper cannot tell "saved with the absent one" from "never saved, and passed by at the absent one". The first costs a
confirmed payment if the entry is held back. The second, if it is shown, costs a version that the node really signed and may not know of. It needs a
later start that only the absent keeper remembers. With both peers away nothing more is shown, since the keeper may then be the one that is cut off.

That cost was looked at again, and stands. The keeper gets the same bytes in both cases, so it can only choose between them, and the node's
[note of its last save](read-4.md) is out of its reach while the node is down.

**Test.** `SimulationTest.theLastSaveIsDefendedAfterAPowerCutWithOneKeeperDead`,
`WatchTest.theLastSaveIsShownAfterARestartThoughItsOtherHolderStaysDead` and `VaultTest.theNewsThatTheLastEntryIsSavedOutlastsARestart`.

**Cost.** One more sync at a keeper when its node goes idle. The keeper's log has a new kind of record, which 0.5.0 cannot read.

**Wrong guesses.** My first rule began the 3 s again whenever the running peer was slow to answer as well. Seed 35 of the new simulation failed, and
passed once only an answer could end the doubt. I did not let the restarted peer fetch the entry, as the report suggests: it would then confirm
entries that a forgotten epoch had passed by, and `shared` would no longer be exact in any case.
