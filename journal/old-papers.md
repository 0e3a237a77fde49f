# Old papers in the simulator

**Problem.** The simulator missed [sleep-1](bugs/sleep-1.md) and [seam-1](bugs/seam-1.md). Its schedules ended within a few lease lengths, packed nothing, and
never sent a transaction again.

| question | chosen | not chosen |
|---|---|---|
| Where does the time pass? | One schedule in 19 keeps its faults and cheats for ten more lease lengths. | A phase after the faults would have needed exceptions in the audits that count time from their end. Making every schedule long would multiply the suite's time. |
| When is a defence checked? | At each save that lowers or removes what keepers can read. | A check after every step would add nothing, since only a save takes an answer away. |
| What decides whether it is needed? | The deadlines and mandates that the party was seen to sign, supposing that all others sign anything. | The party's own horizon would share its mistakes. Waiting for a cheat to win takes luck: the whole path must cheat while the victim sleeps. |
| How is a second act seen? | A window may open in an honest end's name only if that end has sent a claim since the last thaw. | Blocks do not list their items, so other copies are seen only by their effect on money and bonds. |

The seeds that `SchedulesTest` keeps from earlier failures have no copies and are not long, so they take the same course.

## What it finds

Each mutation puts back a rule of 0.7.0. `sim/mutate` found each by its own search, among the seeds that the suite runs.

| mutation | check that fails | first seed |
|---|---|---|
| `r8-pack-lease` | `DEFENCES_KEPT` | 90 |
| `r8-pack-contract` | `DEFENCES_KEPT` | 90 |
| `claim-acts-twice` | `ACTS_ONCE` | 857 |

The search missed `thaw-before-expiry` in 6,000 seeds, of which few run under edition 3, so that mutation names a scripted test. With no mutation,
`sim/run --count 12000` passed, and so did the 6,330 schedules of `sim/run --copies --from 13000 --count 40000`.

Seed 6958 also showed what had only been read: under edition 3, a copy of a hub's `ClaimLease` claims a later pot, for a second fee of a cent. Edition 4 refuses
it, and edition 3 cannot change. So the count of a hub's fees allows for copies of the three items that [seam-1](bugs/seam-1.md) names, under edition 3 alone.
