# Upgrading a running network

## The problem

The changes after 0.4.0 each brought an upgrade step of their own, and the steps contradicted each other. The ledger's page said replicas first. Sealed records needed keepers
before nodes. New replicas refuse the merged hand-offs that old nodes send. Nobody had run the steps together.

Reading `plan`'s layout showed a worse gap. It puts a keeper, a node and often a replica on one machine, and each node's keepers on other machines. `keelrow run` starts all of a
machine's processes from one release. So "keepers before nodes" could not be done at all: the first upgraded machine's node would wait until the others were upgraded too.

## The options

| option | verdict |
|---|---|
| Stop everything, and start it on the new release | Safe, since no window runs while the ledger stands. It needs every operator at one moment. The manual keeps it for a network with one operator. |
| A machine at a time, with no order among roles | A node waits for other people's keepers, maybe for days, while its leases fall due. Not built. |
| An option of `run` that names the old release | It needs an edit of the systemd unit, and a second restart of the whole machine. Not built. |
| A link, `NAME/lib`, that pins one process to other jars | Chosen. It needs no new format, and unpinning restarts only that process. |

The order is keepers, nodes, replicas, rules. With replicas first, an old node could not hand off from a large closing channel. With replicas last, a new node cannot open
forwards until the end, and says so. That costs trades, but no money.

## What the run found

`UpgradeCheck` ran on one 32-core machine that was overloaded by other work.

- An old end that asked a new one to settle was answered `STALE`, a code that 0.4.0 cannot read. By its code it drops the connection, and repeats the ask until that expires. It is now told "upgrade your node first".
- A new end's ping, and by the code also its ask, is unreadable to an old node, which drops the connection. Marks and renewals between the two nodes still went on. Carrying the ask's version in a field that
  0.4.0 ignores would cure the second, but would be a second encoding kept only for one old release. It is a stated limit.
- Two forwards were left open that no client knew of. The likely cause: a typed open that was in flight during its node's upgrade was repeated as `forward.2`, and failed as a reused id although it had opened.
  The changelog had listed that as a harmless break. Such a repeat is now tried again as `forward.1`, and gets its true outcome.
- The check's first guess was that any stale claim costs its bond. A claim of version 1 against version 3 does not, if the cheat proposed version 3 and may never have got it back.

The fifth run was the first to pass whole; the others ended on the findings above or on mistakes in the check. It took six minutes and confirmed 83,766 commands on 6,134 contracts.
The replicas stopped with 177 hand-offs in their windows and 8 transactions of them queued. All four stale claims were answered, and every party's money added up to the cent.
That those hand-offs were both brief and merged follows from the sizes of the closed channels, since the ledger's statuses do not show the form.

## From 0.5.0

For a while the check did not require hand-offs after the replicas' stop from 0.5.0, whose exit queues only about four blocks' worth. It now tells the
replicas to stop directly, and not only through their machines, and requires them again. Both whole runs passed, with 7 and 5 transactions queued.

One earlier run, at a load of 300, handed a lease off in place of renewing it. **That is not traced**, and I found no logs of it. With the check's leases of
300 blocks, a party gives a renewal up after 16 to 19 s (`Margins.giveUp`), so a stall of that length would do it by design. But with all nodes and
keepers on one busy core, all 400 leases still renewed. The check of renewals is unchanged.

## A new identity

The page on sealing said that a node with a new `identity.pem` goes on once its keepers serve it. It could not: a node hosts only parties that the ledger lists under its identity,
and only a hosted party can publish a listing. That rule stops two nodes from signing with one key, so it stays. `keys new-identity` signs the new listings itself, with the parties' keys.

## Rules as a jar

The jars are in the machine's folder and not in the release's `lib`, so that an upgrade cannot leave them behind. Taking one away from a node with such a contract showed that the node
still called itself ready, and refused every call about the contract. It now has the fault `rules_missing`.

## After the party's rebuild

The party then moved to one engine with credits between peers, and the keeper's layout became 3. The check passed unchanged, with 4,036 contracts, and 206 hand-offs of the old forms in
their windows at the replicas' stop.

That pass said nothing about the known hazard, which is that 0.4.0 drops a connection when it is asked for credit. The old nodes' logs had no such drop, since no upgraded first end had 32 rounds under way.
The check now has one open 200 contracts at once through an old hub to an old end, and renew those and 200 older ones.

| option | verdict |
|---|---|
| Learn each peer's release, and ask only new ones | Not built. It is code that only 0.4.0 would ever need. |
| Leave it | Chosen. A lost ask leaves 64 places, every round begins at its last height anyway, and lost mail is repeated. |

The old node logged the unknown message and dropped the connection. The 200 opens still took one block, and all 400 leases were renewed with none moved or handed off. Crowds of thousands were not tried across releases.

## Kept machines

A node archives events only after 90 days, so `write-machine` has the release's own `ArchiveFiles` copy them early. The other way was a second network with a very fast clock, which would have doubled the test and made it depend on timing.

A fast hand-off needs 49 leases in one channel, and the keepers' logs of their opens made the zip file 2.7 MB. The script therefore empties the keepers once, and the nodes refill them with full copies.

The test of 0.4.0's machine once failed under load. It expected a blotter's row to be `waiting`, as it was saved, but the new node had already offered it again and been told to wait for the new rules.
The product was right, and the test had raced it. It now waits for that refusal.
