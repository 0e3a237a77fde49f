# log-key-1: the key of a log could not be changed

**Found by** the model that wrote [the upgrade](../one-stop-upgrade.md). A second model worked out the cost by reading. It was in no release.

**How it shows.** A node that 0.6.0 or earlier made keeps its old `identity.pem` as its log's key, and `keys new-identity` leaves that key as it is.

| who has that file | 0.6.0, after a new identity | before this fix, after a new identity |
|---|---|---|
| A thief alone | He is shut out. | He is shut out. |
| A thief who has saved as the node | The node can go on from its own disk. | So it can, but only with new keepers. |
| A thief with one of the node's keepers | He reads only earlier records. | He reads all records, and can sign epochs and entries. So he can stop the node, or have it start from an old state and lose money or a bond. |

He has no party's key, so he cannot spend. A node that 0.7.0 made is safer than before, since its identity can neither read nor sign a record.

**Fix.** Such a log moves once to a second key. One move is enough: any later key is only in `party.keys`, and whoever has that file can spend.

- The upgrade makes the second key, since it already asks for a new backup. The key is in use whenever the node's identity is not the first key, so no
  file notes progress.
- Its epochs lie above all that the first key may sign. So the quorum's rules need no change: whatever a thief makes up is earlier than the true log.
- A keeper learns its fingerprint from the `keeper serve` line, and refuses a later line that lacks it.
- The start fences and reads as usual. It then seals its own disk anew as that epoch's first state, fences again, and refills the keepers.

Three more rules close what an empty disk leaves open, since it holds no later state that would outrank a forged one. A forged log can also name the
thief's own keepers, who would then vouch for it. So a blank keeper copies nothing under the first key, and the node makes it current if its peers
cannot. A node moves a log only once a quorum of the keepers in its config have nothing later. And a forged log that it has read does not stop its start.

| option | why not |
|---|---|
| A new log, with a last entry in the old one that names it | Between the two only the node's disk has the records, and backups can mix the two. That was 0.6.0's kind of bug. |
| The first key signs its successor. | So can the thief, and a blank keeper cannot tell which came first. |
| The new TLS identity signs it. | A leak of that file could then wipe the log. |
| Make the key at `new-identity`. | A member who forgot a second backup would lose every record with the machine. |
| Seal only new records under it. | The digest seals a record's old value again, so each record would have to note its key. |

**What remains.** What the thief saved before the move stays, as on 0.6.0, and the manual has the way out. A liar can still feed a forged log to a keeper
that was away during the move. That keeper then has the fault `log_forked` until it is emptied. Epochs now last until 2058, not 2093.

**Wrong guesses.** The page first said that a safe change needs a new log and a new model. My first rule for making blank keepers current looked only at
the node's own disk, so it held for the first fence and not the second. `twoKeepersMayLoseTheirDisksJustBeforeTheMove` waited for ever.

**Tests.** `SecondKeyTest`, on real keepers, and `KeptMachineTest.aNewIdentityMovesTheRecordsToAKeyThatTheUpgradesBackupHas`. They replace an expected
failure which asked that *every* new identity change the key. The move is not in the keepers' simulator.
