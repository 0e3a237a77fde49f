# ops-1: a change of identity rolled a node back

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** `keys new-identity` on a folder from a backup left the node ready without a contract and five marks, and overwrote the only key to
the keepers' copy.

**Cause.** The new identity's log was made from whatever the disk held, and the command checked only that `data/records` was a folder.

**Fix.** The command keeps the old identity as `previous-identity.pem`. Unless two keepers say that the new log has begun, the node first starts its
log under the old identity, which fences other copies and fills the disk (`IdentityTakeover`, `Succession`). That is done in the node and not in the
command, so it also covers a node that is killed between the steps. If the old identity is lost, both refuse a disk with no watermark. No identity
file is ever deleted.

**Test.** `ProceduresTest` changes an identity and then starts the node on an old disk. `NodeStartTest.aNewIdentityHasBegunOnceTwoKeepersHaveItsLog`
covers the choice.

**Cost.** The keepers must serve the old identity until the node has started under the new one, as the steps already said. With the old identity lost,
an old disk still cannot be told from a current one.
