# Testing the way back against the real last release

## The problem

0.9.0 promised that a machine can go back until its upgrade is finalised. Its only test of that rolled to [a made-up next release](rolling-upgrades.md#the-test). That shows
that the edition's switch works. It cannot show that a real change waits for the switch, and the guard on formats only says that something changed.

## Options

| option | verdict |
|---|---|
| Keep the last release's archive in the repository | Not built. It is as large as all its libraries, and depends on the platform. |
| Read every change for what it writes | Still needed, and not enough. The step from 0.8.0 was read so, and lost an absent member $50,000 when it was run. |
| **Build the last release from the repository's history** | Chosen. It took 55 s on three busy cores, once for each checkout. A shallow clone skips these tests, and says so. |
| Replace the test of a made-up release with it | Rejected. Only that one shows that this release's keepers will defend under a later edition. Both now share one story. |

## Two tests

`RollingFromLastReleaseTest` takes every machine forward, back and forward under load, with two stale claims on the way, and one against an absent member whose only running keeper is
still of 0.9.0. Its traffic is only opens, payments and settlements.

`KeptMachineOf09Test` has the rest. It starts from a folder that 0.9.0 wrote, with a delta pending, a portfolio whose margin step is due, a proposal, a treasury and a standby. This release
goes on with each, and makes a token, a proposal and a backup. Then 0.9.0 starts on the result, one node from its keepers alone, and must finish what this release began.

On three busy cores the first took 308 s, and no command failed. Its slowest command took 21 s, at a node with no standby that was restarting. The second took 365 s for both its cases.

## What went wrong

The script that writes the folder froze a contract by pausing its ends within 0.2 s of each other, and missed that moment on a busy machine. I took the step out, so the folder of 0.9.0 has no
thawed contract. That of 0.7.0 has one.
