# Knowing that a view of the ledger is fresh

A party must not sign on a view that may be a third of a window old. The time at which a block
arrives proves nothing: it may have sat in a socket while the process was frozen, or come from a
replica that is cut off. So a follower dates its view by when it *sent* a probe, once it has the
height that the probe returned. That height must be confirmed by a quorum after the probe arrived.

## Options for confirming it

- **Ratis's linearizable read.** The first plan. Its source (3.3.0, `ReadIndexHeartbeats`) skips the
  round of heartbeats when the commit index was confirmed by an earlier read. A leader that is cut
  off commits nothing, so it would go on confirming until it steps down. Rejected unmeasured.
- **An entry in the log.** Chosen. A replica appends its next batch, empty if need be, and answers
  when it has applied that batch itself. The same step serves look-ups, submissions' receipts and
  regaining a vote after a start.

An entry costs a sync on every replica, so probes share one: at most five a second from each replica
with the default blocks, however many follow. With 1,000 followers that had just joined, a follower
replica used 2.7 to 4.3 s of CPU in 10 s and the leader 2.1 to 3.1 s, in three runs. With 30
followers and a profiler attached, each used 1.4 to 1.7 s.

Submissions wait for such an entry before they are checked, too. Otherwise a replica that lags
would refuse the answer to a claim that it has yet to see.

## A wrong guess: fixed timeouts

At first a client tried the next replica after 3 s, and a replica gave up on an entry after 3 s. A
burst of 400,000 hand-offs takes longer than that to apply, so requests were sent twice: in the
first run 571 of 1,474 transactions did not come back as queued, though all reached a block.

Now a replica waits while its log advances, a client waits while its replica passes probes, and
entries are 512 KiB and not 1 MiB. One run each, on a machine that other work had overloaded:

| | load average | hand-offs in blocks | proofs replicated | oldest view |
|---|---|---|---|---|
| Fixed timeouts | 17 | 10.8 s | 16.8 s | 2.6 s |
| Fixed timeouts | 60 | 18.9 s | 21.6 s | 12.3 s |
| Waiting on progress | 67 | 14.4 s | 38.7 s | 3.8 s |

The runs are too noisy to say whether the proofs got slower. They need repeating on a quiet machine.
