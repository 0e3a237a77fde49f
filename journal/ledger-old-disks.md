# A ledger replica on an old or empty disk

## The problem

Raft assumes that a disk never goes back. A replica restored from a backup has forgotten entries
that it acknowledged, and with one replica that never had them it is a majority. It has also
forgotten terms and votes. It cannot know any of this, so the remedy must apply to every start.

## Options

- **A new Raft id at each start, swapped in by a membership change.** An earlier experiment showed
  that this works while there is a leader. After a full stop there is none to make the change, so it
  needs a second mechanism. Not built.
- **Ask the others for their last entries, and vote only for a log as long.** On paper it has a
  race: a leader can count the forgotten acknowledgement after the others were asked. Not built.
- **Strike out one vote.** Chosen. A replica is in doubt until it applies an entry that it appended
  since it started. If any voter is in doubt, the candidate needs one vote more than a majority.
  One disk is bad at a time, so the good voters are a majority by themselves and Raft's own argument
  holds. A full stop is then no special case.

Votes are not enough: a forgetful replica could also help a deposed leader to commit. So it first
learns the terms of enough others to meet any quorum that it was in, and follows no lower one. It
waits out one election timeout before asking, in case an election still holds its earlier vote. That
wait is the only use of a clock in the argument.

Ratis has no hook for votes, but its transport is pluggable. Putting it on our own gave the hook,
and with it pinned TLS, the SOCKS5 proxy and a single port. We dropped its gRPC transport unmeasured.

## Evidence

`ReplicatedLogTest` has three cases with a bad disk and a replica that lags. One run of each:

| build | result |
|---|---|
| Neither rule | In two cases the bad disk and the laggard formed a quorum |
| Terms only | Two cases lost the acknowledged entry |
| Both | All pass |

Which replica stands first is random, so a broken build does not fail every case every time.

A full stop of three processes takes 3.8 to 4.9 s to come back, JVM start included. The cost is in
availability: with one of three down, a second cannot rejoin. No safe rule avoids that, since the
two that are up cannot tell whether the third holds an entry that the restarted one lost.

## What else Ratis needed

- A leader never lowers what it believes a follower holds. A follower that came back on an old disk
  with an uncommitted tail had not caught up after 60 s. We now replace that follower's appender.
- A torn last entry stopped a replica from starting, with a checksum error. The log is now cut
  there, which makes it an old disk like any other.
- From its source: a candidate ignores votes from empty logs, which on top of our rule would charge
  two votes for one bad disk, and a leader that loses its quorum sits out for 10 s.
- With the limit on pauses lifted, a leader frozen for 70 s rejoined.

## Recovery times and followers

Three replica processes of release 0.4.0 or earlier and their clients, on one 32-core AMD EPYC machine, over loopback.
[The digests](replica-digests.md) came later.

```
mvn -pl ledger -am test -Dtest=LedgerBench \
  '-Dflags=-Xmx3g -Xms750m -XX:ActiveProcessorCount=8 -XX:+UseCompactObjectHeaders'
```

| recovery (five rounds) | time |
|---|---|
| Leader killed, until a follower's view is current | 0.8 to 1.4 s |
| Empty replica started, until it has caught up | 3.3 to 3.8 s |
| All three started, until a follower's view is current | 3.8 to 4.9 s |

The next figures are from one run while other work held the machine's load average near 100.

| 100 followers, 2 s blocks | |
|---|---|
| All have their first snapshot, of 3,201 accounts | 1.5 s |
| 400,000 of 0.4.0's brief hand-offs through three hubs, checked and replicated | 16.7 s |
| The same, until all are seen in blocks | 56.2 s |
| CPU of the three replicas for that | 148 s |
| Oldest that any follower's view got meanwhile | 2.0 s |
| Empty replica started afterwards, until it has caught up | 11.1 s |
