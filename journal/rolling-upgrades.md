# Upgrading one machine at a time

## The problem

Each release changed the greeting, so it stopped the whole market. The ledger then [made no block](holding-an-upgrade.md) until every member that had ever had a
channel was back, or an operator had named it. A model that tried 0.8.0 as a customer stopped trading for 87 s with every machine in its hands. With 5% of 30,000
members off, an operator would have to give 1,500 names. There was no way back.

The cause was one dependency. A keeper read the ledger's whole statuses, which change with each edition, so an old keeper could not defend. Everything else
followed from that: the stop, the roll call and the names.

## The switch

| option | verdict |
|---|---|
| Each pair of processes agrees on the best version that both have | Not built. A record outlives its connection, and is read later by a standby or after going back. [The first try](upgrading.md) at mixed releases failed in this way, with a fallback in every request. |
| A version of the cluster beside the edition, as etcd has | Not built. It needs a second log entry and a second command, and no case was found in which the two should differ. |
| **The edition is the only switch** | Chosen. It was already state, and only an operator raises it. No rule of the ledger had to change. |

A greeting has a range of editions, and negotiates nothing. It only keeps apart two processes of which one lacks the edition in force, and lets both say which must upgrade.
The range is checked again before the next frame once the edition rises. Otherwise an old keeper could confirm a record that it cannot read an answer from, and so count
towards a quorum that does not defend. The cost is that an old keeper is shut out even by an edition that changes nothing for keepers.

A replica tells a follower the edition before the first block under it. So a node that is too old never meets a status that it cannot read.

## What a keeper hears

| option | verdict |
|---|---|
| Statuses, written in the layouts of the keeper's own edition | Not built. Every later replica would keep every layout. A status also holds signed versions, and a new kind has no old layout. |
| Statuses behind a length, so that unknown ones are skipped | Not built. The one that is skipped may be the window that matters. |
| **An alarm: a record's key, its accounts, what is shown, and the end** | Chosen. It is exactly what the watchtower already kept of a status. |

## Who is waited for

Nobody, from 0.8.0 on. A census replaces the roll call. It lists what follows the replicas, by each process's own word. It proves nothing, and need not: a false entry
can only make an operator give `--leave-behind`, and a missing one costs a process its trading until it upgrades.

## The step from 0.8.0

| option | verdict |
|---|---|
| Keep the stop and the roll call, and skip parties with nothing at stake | Not built. Those with money at stake are the ones that are off, so the names remain. |
| Make 0.9.0 speak all of 0.8.0 | Not built. Its records and messages had already changed with no switch. |
| A replica serves 0.8.0 only under edition 4, whose blocks keep their bytes | Built first. It left a keeper that was off at finalising blind when it came back. |
| **A replica serves its nodes under edition 4, and its keepers for good** | Chosen. Those keepers get each alarm as a status in its earliest layout, which takes 20 lines. Only the replicas stop together. |

I first believed, from reading, that a keeper of 0.8.0 follows as a node does. Every test of this release passed. A run against the real 0.8.0 then lost an absent
member $50,000: that keeper marks its request with the number that now asks for alarms, and could not read them. The census showed it as following all the while. The same mark
tells it from a node, which is what made the better option possible. `Release08Test` now speaks that release's bytes.

A ledger of 0.7.0 or earlier still waits for absent members, since their keepers cannot follow at all. That takes 50 lines on top of the census, and no file. A node follows
in full only after it has found a quorum of keepers on its own release, so the lists of keepers that nodes sent were never needed. I overlooked that a node with a standby follows before that, and it now marks that request. The operator accepts the risk for all
absent members with one option, where it gave each name.

## The test

`RollingUpgradeTest` edits a few sources, compiles them into a copy of the release, and so has a next release with no mode in the product. Its figures are in
[the last section](#figures).

- My first form had a running hub cheat the absent member. That proved nothing, since the hub's own node answers the claim. Cheat and victim are now both off, and the
  three upgraded keepers are paused, so only the old one can answer.
- The new field was never written at first, since its record changes only with the ledger's era. The test now waits to see it read by a standby.
- The census first counted the test's own probe as a keeper. A follower of every account is now left out.

## The guard on formats

| option | verdict |
|---|---|
| Hash the bytes of random values of each type | Not built. It misses a party's records, which are written by hand, and those are the formats that change most. |
| Run the last release's archive against this one | It needs that archive in CI, and finds only what its traffic happens to use. `UpgradeCheck` does it by hand. |
| **Hash each class's calls of the codecs, from its bytecode** | Chosen. It covers about 500 classes in 6 s. It also trips when code only moves, and misses two fields of one kind that swap places. |

It shows that a format has changed, and not that the change waits for the edition. Only a reader checks that.

## An open and a restart

An open that was arming when a party on its path restarted [ran out of time](bugs/upgrade-1.md), and its path was never tried again.

| option | verdict |
|---|---|
| Repeat the offer more often, or as a connection returns | Not built. It helps only a party that is back within half a window. |
| With no other path, try again any path on which a lease ran out of time | Built first, in ten lines. Every stall then cost four leases and not one. In `TornOpensTest` a hub paid 94 cents in fees, against a bound of 74, and an overloaded hub would get more offers. |
| Try again if the second end says that the offer came late | Not built. A hub could forge that, and keep an open on its own path. It also misses an end that is away for a whole window. |
| **Try again if pings show that a party was away, or the first end has restarted** | Chosen. An open that arms within an eighth of a window sends no further ping. |

I first kept the mark of a silence with the contract, in memory. A contract that waits is dropped from memory, so the mark was gone when it was needed. The failure
detector now keeps each party's last silence.

## Figures

These are single runs on seven cores of a shared machine, with no cache of classes.

| what | figure |
|---|---|
| The small test: three replicas, four keepers, a hub with a standby and three nodes of traders | 102 s, with no failed command |
| Its slowest command while the hub's machine went forward and back | 0.9 s |
| Its slowest while a node with no standby restarted | 5.9 s, and 16 s on three busy cores with the optimiser on |
| From 0.8.0, stopping three replicas until a node of 0.8.0 had paid through the new ones | 20 s, on three busy cores |

## The full test

It has ten nodes of traders, 23 processes and a window of 20 s. On those seven cores it failed: two opens ran out of time, the slowest command took 19 s, and it stopped before its audit.
After the fix above it ran once on four shared cores, in 20 minutes. **It still fails its limit on pauses.**

| what | result |
|---|---|
| Failed commands | None of 76,700 |
| The audit, which now comes before the limits | Clean to the cent, with 5,395 contracts and three stale claims |
| The slowest command with no end on a machine that was restarting | 4.6 s |
| Commands over 10 s | 57, each with an end on a restarting node that has no standby. The slowest was an open of 64 s, whose two ends restarted in turn. |

Most of those pauses are the four cores' doing. The cores were idle for under 2% of the run, since the desks send as fast as they can. A restart needs 2.4 s of CPU in the supervisor and then 7.4 s
in the node, with no cache of classes. It got a third of a core, and so took 24 to 35 s.

The rest is the product's. A node with two parties was restarted with `down` and `up` on cores of its own, again with no cache, while a client repeated a mark:

| cores | the client's longest wait, in three runs |
|---|---|
| One | 12.9, 12.2 and 12.1 s |
| Two | 7.9, 8.1 and 6.8 s |

So one core misses 10 s even when it has nothing else to do. An open that was arming can wait twice as long as the restart, since its offer is repeated at doubling waits. In the test that is
12 or 20 s after it began, which may be the 19 s above. Repeating the offer as soon as the silent party answers would cure that, and is not built. A restart with a cache from `keelrow train` was [timed later](node-restarts.md).

## From 0.8.0, checked for the release

A model ran each of these once against the archive of 9306d04a, on four shared cores. None ran on the release's last commit.

| what | result |
|---|---|
| `UpgradeCheck`, with a standby, before the fix of opens | Every party's money added up to the cent, over 4,768 contracts and 65,625 commands. It stopped with 404 hand-offs taken and 396 pots unjudged. All five stale claims were answered, one for a member that was away until after finalising. One open failed as in [upgrade-1](bugs/upgrade-1.md). |
| The same after that fix, with `-Dupgrade.staged=true`, so that two machines ran on with 0.8.0 | The same held over 8,769 contracts and 136,510 commands, and none failed. |
| A backup that 0.8.0 wrote, restored after finalising with the node's folder gone | Its money and contracts were as before, and a token of 0.8.0 still worked. |
| 0.8.0's two example programs, with its own client | Both work once the publisher has posted a value. Until then trust leaves the open waiting, as the changelog says. |
| 0.8.0's command line | Its tutorial's trade, blotters, statements, tokens and hubs' reports work. `ledger export` is refused, and `status` shows no blocks. It shows a portfolio's trade as a move to another path, but cannot open a portfolio. The changelog now says so. |
| 0.8.0 started by mistake on the finalised folder | Its replica halted and said why. Back on 0.9.0, the money and contracts that were compared were unchanged. |
| The demo and the tutorial, from a fresh clone with Maven on JDK 17 and from the archive, each in a path with a space | Every command ended as the tutorial says. The demo took 99 and 126 s beside the upgrade check, and first warned that it could not dial its starting replicas. That warning is now off. |
| The guide's steps from 0.8.0 on five machines | Nodes on the replicas' machines waited for keepers of 0.8.0 elsewhere, so `up` exited with 4 after two minutes on every machine but the last. Three upgraded keepers of four were not enough. The guide now says so. An early `replica upgrade` was refused and named those keepers, and the last one passed. |

Meanwhile `status` lists the members of such waiting nodes as off, which they are not.
