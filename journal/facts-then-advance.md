# A party stores facts, and one function advances them

**Problem.** A party can be killed between any two effects, and a message can be lost, repeated or
late. With a state for each step of open, renew, close and hand-off, each pair of steps that can
overlap needs its own transition, and each state its own recovery. A hub also has 400,000 leases, and
the whole market has 10.5 million lease and contract records to fit in 24 GB.

**Options**, compared on paper.

- Explicit states with records on the heap. About 8 KB a contract over all its parties, or 12 GB
  live before any room for the collector, and a restart that must rebuild every object.
- Facts only. A message or status sets a field, and `advance` does whatever the fields allow. Records
  are read from the store on demand and dropped once saved.

**Choice.** Facts only. Every ordinary step then goes through the same encode and decode as a
restart, so there is no recovery path that runs only after a crash. The first run of the simulator on
the whole party failed 9 of 20 fault-free schedules, all for one reason (below); with that fixed, it
passed 100 of 100, and 199 of 200 with lost messages and restarts.

**Three things that made it work.**

- *Counting is a question and not a flag.* A version counts if its batch is saved and no claim is in
  sight, asked afresh each time. A stored flag would need a further write, and could be saved late.
- *A channel version reaches the leases only when it counts.* We first planned to apply it at once
  and undo it if the channel closed at the version before, which can happen when keepers are slow.
  Holding the changes in the channel's record for one save needs no undo, and makes "in place in
  every version that could still stand" simply "in the lease's record".
- *Retry heights depend only on when the wait began.* Agenda entries are never cancelled, so entries
  made at different times must coincide, or each message would start another chain of retries.

**Wrong guess.** We took a neighbour's refusal of a new proxy as the lease's end. The simulator
reordered two messages so that the proxy overtook its lease's offer, and opens failed with no fault
at all. Only a lack of capacity ends a lease now; any other refusal is asked again.
