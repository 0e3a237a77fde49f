# A copy states its role, and tools compare facts

## The problem

Up to 0.9.0 a process said only what was wrong with it. Tools worked out the rest from what it had not said: a copy with no problem of the kind `standby` served, one with no `keeper_change` had
moved, a machine that reported no bad process was well, and a use that was left out was zero. So whatever was unknown came out as good news: [warden-3](bugs/warden-3.md),
[warden-4](bugs/warden-4.md), [warden-5](bugs/warden-5.md), [warden-6](bugs/warden-6.md), [chaser-10](bugs/chaser-10.md), [witness-3](bugs/witness-3.md), [news-8](bugs/news-8.md) and
[known9-18](bugs/known9-18.md). None of these choices was about speed, so nothing was timed.

## Which copy serves, and with which keepers

| option | why it won or lost |
|---|---|
| Keep the `standby` problem beside a standby's fault. | It mends one case. The next fault that replaces a problem would bring the bug back. |
| **A node states a `Standing`: its duty, its epoch, the identity that it runs under, and the keepers that hold its log.** | `replan` compares those with what it wants, in `NodeState`. |

The monitor's page could take a new field, since its readers have always passed over those. An agent's report could not, since the tools of 0.9.0 refuse one. So an agent sends it only to a
caller whose greeting has edition 6. A node of 0.9.0 states nothing, and `replan` believes that it serves only while it has no fault at all.

## Which identity keepers are given

| option | why it won or lost |
|---|---|
| Ask the ledger, as `keeper use` does. | `replan` would need the ledger just when a site is lost, and the names of each node's parties. |
| The one that most keepers have | Keepers that were dropped while they were away would vote, and those that admitted the node themselves report nothing. |
| **That of the copy which serves. If none serves, only one on which all files agree.** | A copy that serves has a quorum of keepers, so its identity has not been shut out. |

An agent now changes only a node's list, and never names that copy to its own keepers. An agent of 0.9.0 still would, so a copy with another identity is sent no list, and `replan` waits for it.

## Which processes a machine should have

| option | why it won or lost |
|---|---|
| The operator's folder or the genesis lists the planned nodes, and `status --all` fails without one. | A founder may take its node to a machine of its own, and keep its keepers. The status would then fail for good. A machine's own `status` and probe would learn nothing. |
| Any empty subfolder is a missing process. | It needs no file, and we built it first. But an empty folder for backups then took the machine out of service. |
| **The supervisor lists what it has run, in `run.processes`.** | A listed folder with neither a config nor an identity is a fault. That is what a mount point or a broken link looks like. |

Deleting a process's whole folder, or only its config, is how an operator takes it away, so neither is a fault. `status --all` then names any node that its keepers still serve and no machine
has. The list begins with a machine's first run of 0.10.0, so a volume that is missing at that very start is only named in that way.

## When a standby is ready

A standby runs the checks of a start, from the same code: `PartyChecks.keyless` and `MissingRules`. Keys are looked at every 20 seconds. Rules cannot wait so long, since a contract may open at
any time, and a scan of all contracts would hold up the thread that follows the log. So the standby reads them all once, and then each one that a write touches. It reads none unless the ledger
knows a kind that its program lacks. An unfit standby still takes over from a silent copy, since some service is better than none, and gives way once that copy is back.
