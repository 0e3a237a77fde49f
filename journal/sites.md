# Sites

## The problem

For 30 hosts listed by site, `plan` put all replicas in one site, and gave every node two of its keepers in one. Mending a lost site took 27 commands
on six hosts.

## Placing

Taking hosts from each site in turn spreads the replicas and nodes with no further rule. Keepers get one more term in their choice, ahead of load: by
how many a site would exceed what a quorum can spare. With no sites that term is the same for every host, so old plans come out as before. Two
earlier preferences could each have undone it: hosts for replicas alone, and no keepers on busy hosts. Both now hold only if the hosts that are left
can still spread the keepers.

`plan` does not trust that reasoning. It takes each site away from the finished placement, and counts. Refusing a plan that fails was simpler, but two
sites are still better than one for a host's loss, and the drill must be able to show what two sites do.

The drill calls the same class, over imagined machines with one keeper each. Its hubs share processes by number there, and not by load, since the opens
that must avoid a lost site are part of that load.

## One command for the keepers

Every node's and keeper's config must change, and Keelrow had no way from one machine to another's files. Only the last option was built.

| option | why not |
|---|---|
| Print a script for `ssh`. | It needs the hosts' shells and paths, and cannot know when a node has moved. |
| Nodes replace a keeper by themselves, from spares in their configs. | A ten-minute outage would move every log, and a new host could never be a spare. |
| Any planned machine may tell the others. | One broken-into keeper could then replace all the rest, which ends the promise about one liar. |
| Each node and keeper obeys an operator's key on its own port. | It needs no further port. But it cannot reach a process that is down, or start a keeper, and seven small hosts have only four. |
| The supervisor obeys that key. | It costs a port and a TLS stack in `keelrow run`, which then had 113 MB resident. |

The agent only calls the edits that the `keeper` commands already make. The command keeps no journal of its own: it reads all configs, works out the
lists, and sends the differences. Keepers that are in a list stay, so a second run chooses what the first did. That also made a site's return and a new
host the same command.

The folder is beside `--out` and not in it, because scripts take every entry there for a machine, and the manual says to delete it.

## What went wrong

- `keeper_change` appeared only once the node had read its config, up to a second after the edit. A quick look would have called the move done, and
  had the old keepers forget the node. The check now reads the config first.
- The tests with real agents and no processes passed, and the first real network failed at once. A report asks whether the machine is supervised, by
  trying its lock. From the supervisor itself that throws, and closing the file drops the lock. The tests now hold that lock.

## Measurements

Nine machine folders in three sites, with three nodes and empty books, on four shared cores. One run.

| step | `replan` took |
|---|---|
| A site is killed. A first run is killed after 5 s, and the second finishes. Two hosts get a keeper. | 7 s |
| The site is back. | 6 s |
| A new host takes the place of one that still runs. | 6 s |

After the first step one more keeper was killed, and a transfer went through. In an earlier run with no `replan`, that transfer hung.

`scenarios/site-loss.toml`, scaled down, with all 26 processes on four cores. Each row is one run, and each audit was clean.

| scale | takeover when site 0 is cut off | takeovers when site 1 is killed | slowest untouched update | longest gap between blocks |
|---|---|---|---|---|
| 0.03 | 5.7 s | 5.3 and 6.1 s | 1.3 s | 4.0 s |
| 0.008 | 7.4 s | 4.4 and 4.8 s | not read | 3.9 s |
| 0.008, after the change below | 4.1 s | 4.8 and 4.8 s | 0.8 s | 5.7 s |

In the second run, loading took 3.5 s. A follower gives a silent replica 3 s, which is also the wait before a takeover. So by reading, the standby had
not yet left a replica in the lost site, and its new stream began there. A standby whose view is not current now asks all replicas at once. The logs do
not say which replica it had, so the third run does not prove that this was the cause.
