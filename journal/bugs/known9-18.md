# A slow switchover reported failure, and `status` misread its census

**Found by** models that read 0.9.0 and ran it.

**How it showed.** `switchover` exited with 3 if the takeover took over three seconds. In an upgrade, `status` called members off while their nodes waited for keepers. By reading, it also
said that finalising would leave nobody behind while a replica did not answer.

**Cause.** A copy waits only three seconds for its standby, so that it can go on itself, and the command took that wait's end for the outcome. The census lists members whose nodes do not
serve, which is more than those that are off, and it leaves a silent replica out.

**Fix.** A standby [states](../stated-roles.md) the latest epoch that it has heard of, as `other_epoch`. The command watches the old copy for up to a minute, and succeeds once the other has a
later epoch, or fails once the old one serves again. `status` says "off, or do not serve yet", and compares the replicas that answered with the ledger's seats.

**Tests.** `ScriptedNodeTest` and `ReleasesTest`.

**Cost.** None. The call `SwitchOver` itself still leaves the outcome open after three seconds, and says so.
