# Why a million schedules and the drills missed two dozen faults

Release 0.4.0 passed a million simulated schedules, and its drills' audits were clean. It could still lose an acknowledged ledger entry, fork in silence, be robbed by one
keeper, be stopped for 55 cents, and undo a confirmed payment. More seeds would have found none of these. They fall into four kinds of blindness.

1. **The fault was ruled out by the model.** Keepers were honest, the ledger was one copy, files did not rot, and every account existed at genesis.
2. **The check agreed with the code by construction.** Audits took signed documents as the truth and asked whether money followed them. Nothing recorded what an owner had seen or meant.
3. **The check had no notion of cost or time.** Locked capital, fees, heap and the length of an option were not counted, so harm that took no money passed.
4. **The tests did not use the defaults.** Parties trusted anyone, held a million dollars, and called the API with the operator's token.

The notes below were written by the models that fixed each area. Each says what was missed, what looks there now, and what still does not.

## The ledger's replicas

- The simulator runs the pure ledger as one copy, with no Ratis, so it could see neither a lost entry nor a fork between replicas.
- The drills and replica tests killed, paused, cut and rolled back replicas. None held up one sync while elections ran, changed a byte of a file, or ran two different programs, and every audit asked one replica.
- No test gave a replica a small heap and greedy clients.
- What looks there now: RandomFaultsTest (slow disks, elections, one-way cuts, late messages, restarts, damaged or missing files; 9 of 16 seeds fail on 0.4.0), SlowDiskTest, DamagedFilesTest, AgreementTest, UpgradeTest and SmallHeapTest. In production the replicas compare digests before every answer, so each drill is now also a test for forks. See journal/ratis-faults.md and journal/replica-digests.md.

## The ledger's prices and the books

- Simulated accounts and channels were all made at genesis, and the drill's spam was made of transfers and disputes. Nothing counted bytes kept against cents paid. `PricesTest` does now, and `StrangersTest` gives a party 150,000 channels in one block.
- No test ran two programs with different rules over one log. `EditionsTest` does.
- No run outlasted the retention of events, and none read a statement twice. `BooksOnNetworkTest` does both.

## Keepers

**A lying keeper.** The docs assumed that keepers are honest, and both simulators were built on that assumption: their keepers crashed and
took old disks, but every message came from the production `Replica`. No number of schedules tests what the model rules out. Nobody compared the
assumption with what `plan` does, which is to put keepers on other hubs' machines. Now a keeper lies in both: in `sim/` against real sealing
(four mutations, caught at seeds 18 to 83), and in `keeper-client`'s `SimulationTest` with ten kinds of lie, which goes on lying while progress is demanded.

**Three empty keepers.** The simulators, the drills and `keelrow check` keep to one bad disk at a time, so nothing looked at how the node fails
beyond the promise. And a simulated node had no disk, so there was nothing to erase. Now nodes in `SimulationTest` start on their own, old or empty disks, and
`UntrustedKeepersTest` empties or rolls back all three keepers on real disks. `keelrow check` and the drills still have no lying keeper.

**What a review then found.** The liar's simulation had been narrowed after a stall, and so missed a keeper wedged on a copy that was never saved. It again restarts honest keepers
beside every liar, and demands that the liar is named and that replacing it works. The simulations use stand-ins for bytes and signatures, so they could not see a short wrapped key,
a frame of empty entries, or the path for unsealed logs. Unit tests and real keepers now try those. The simulations also check that what keepers show is saved, but not that what is
saved is shown. `LyingPeerTest` checks that for a stalled node. [The review](review-of-storage.md) has each finding.

## Disks, files and readiness

- Faults in tests and drills were always ones that we caused and so knew of: kill, pause, cut, wipe, roll back. None damaged a file in place, edited a config or key, or took away descriptors. `StatusTest` now does the first three on real processes, and `LinkTest` and `StrangersTest` run JVMs with few descriptors and a small heap.
- Drills used "ready" to know when to go on, and never checked that it was true. `StatusTest` asserts the exit code and cause in each bad state.
- The config fuzzer asked only "taken or refused cleanly", so a value taken wrongly passed. The new cases assert the refusal.
- The keepers' simulation demands progress only after every fault has ended, so it could not see a node stranded while one keeper stays away; and its faults were too short for pledges to matter. `KeeperServerTest` has that case, and `longOutagesLoseNoSave` checks the new rule's safety (two planted bugs found).

## The API

- The simulator drives parties with commands, so it never meets JSON, CSV, tokens or connections. The drills and the checker use the operator's token, send well-formed binary requests and read every answer.
- The API's own tests tried malformed input, but no input that is well formed and has two readings, and its limits counted calls, so no test asked how many bytes a call could hold.
- Roles were tested as a table of command names, not by asking what a thief with an accomplice could take. No simulated open had a reference, and the blotter's tests used desks that did not trust each other.
- Now: BadInputTest and SheetTest (two readings), SharesTest and ConnectionsTest (clients that never read or never finish), TradingTokenOnNetworkTest (a thief and an accomplice), ReferencesTest (in the simulator, scripted; the random workload still has no references).

## Asks, approvals and trust

- The simulator's audits took the signed versions as the truth and checked that money followed them. A settlement that undid a payment was validly signed by both ends, so it passed. Nothing recorded what an owner had seen.
- Its owners read an ask and decided in the same tick, and most parties ran with `trust_anyone`, so a blank cheque was the normal case. Cheats forged asks, but never reused an id or kept an approval.
- The drill also trusts anyone, and the promise check asked only whether some approval came before each step.
- Now `Owner` decides up to two blocks after reading, and may trust within a limit that is audited as it goes. Clients name the version that they saw, `Workload.race` crosses asks with payments, and `SwitchedAsks` replaces, holds back and pre-dates asks. `DealAudit` compares every honest signature with what its owner saw (`SIGNED_AS_SEEN`). Eight `p8-` mutations are caught, the slowest at seed 4935.
- Still outside the simulator: what the command line and console display (`OnANetworkTest`, the browser check) and lifetimes in minutes, since its blocks are ten minutes long (`SeenDealsTest`, `TrustLimitsTest`).

## Fixings and maturity

These were missed because every checker agreed with the rules by construction.
- The simulator's audit called the production `outcome`, so whatever the rules paid was "owed". Its publisher had one spelling, no unit and no slips. The drill's and the check's models copied the fall-back to the last mark from the manual.
- All simulated parties trusted anyone, so an unasked mark was never a finding.
- Audits looked only at money that was finally paid. A wrong signature that an honest other end refused was invisible: at maturity an end signed a gain that left out its own update in flight (seed 803 of the first run).
Now: `PAYOUT_SET` holds every settlement that an honest end signs, and every pot paid by the rules, against a second model that is tried block by block. The publisher is late or silent, slips at the cut-off and long-stop, and uses other spellings, units and holidays. Cheats open on the old rules or odd terms and propose early maturities. Nine `p9-` mutations are caught. The drill's and check's publishers still never revise a value.

## Options and hubs' prices

- Withheld signatures: the audit accepted any version that an end had signed, with no bound in time, and cheats withheld only at random. `OptionAudit` (OPTIONS_END) now times each signed step; `Squeezes` keeps signatures and overtakes them.
- Hubs repriced, but the audit only required that no more was paid than a hub had asked. PRICE_HELD compares each draft with what the owner chose or accepted; cheating hubs bait at 0%.
- Orphan leases and forced moves: no cheat reused a step's id or asked for moves in a row, and contracts live about one lease length, so maturity freed everything before PROGRESS looked. NO_IDLE_STAKE counts and times spare leases. `OptionsTest` uses leases of 240 windows, where the old waits show.
- The drill's ends never withhold, and its hubs never reprice. That is still so.

## Cheap harm

The simulator asked only whether an honest party ended with the principal and interest that signed documents owe it. A hub that signs a backdated close is paid
exactly what it signed, fees were only checked against the hub's own submissions, and locked but unpaid capital was not counted at all. Every account began with $1,000,000,
so no hub was ever near its reserve. Every hub had a channel with every trader, so barring the first hub of a failed path always left another. The cheats moved at random,
and their own claims ended a lease long before a plot of sixteen withheld renewals or a hundred torn opens could pay. The drills' acts all try to take money.
Now `Harms` checks the bounds of promise 11 (`HARM_BOUNDED`), `Harassment` plays each plot, with the other moves held back for the two long ones, and one seed in twelve gives honest hubs
only a few leases' reserve. Seven `p11-` mutations are caught. Still only in scripted tests: a stranger's unfunded channels, the share of a channel that unarmed leases may hold, and which channel closes after a missed deadline.

## Fast hand-offs

The simulator missed the lapse of bare hand-offs because its parties and keepers worked in no time: any number of answers fitted any window, and the ration was 300,000 claims a block. Now a party takes up to 12 ticks
for each status and record and a keeper up to 60 for each answer, and about one seed in 120 is overworked: 56 pots are challenged at once, only keepers answer, at under seven a block, and the ration is three.
Random cheats still seldom time an attack of three or four moves, so `FastPlotsTest` scripts those and `sim/mutate` can run a script under a mutation. Late pots came up in 7 of 6,000 seeds until the cheats aimed for deadlines; `sim/run --situations` now counts how often each situation is reached.

## Silent hubs, and the drill

No test asked what happens when a hub dies and nobody closes a channel: every drill and simulator plot gave the word or waited for a renewal. `SilentHubsTest` and `exit-unprompted.toml` now do; the random schedules still do not.
`Bulk`'s tests gave each lane one fixed speed, so none had a single quick reply among slow ones, and one test asserted that a request never sent to a healthy node is `UNREACHABLE`. `BulkTest` and `DriverTest` now cover both.
`repaid_s` rested on the hubs' own totals alone. It is now also held against each lease's events. The audit never checked bonds that are held, only those lost; `PotCheck` does.

## An exit's costs

Nothing counted an exit's reads and writes, and the simulator's disk is free, so nine writes of each lease went unseen. `ExitWorkTest` now holds the counts, and restarts a hub between a status and its removal.
The records' fuzz test found by chance that a damaged lease which leaves its party off the path crashed the decoder; it is now refused.

## Bookings

The simulator and the judge checked only that a statement's changes add up to the balances, never that a row could be booked to a trade, and the browser check was not part of CI.
Now every simulated schedule checks that each end's booked stakes return to zero (`Bookkeeping.checkStakes`), `BookingOnNetworkTest` reconciles three trades from the statement alone,
and `.ci/run` runs the browser check, with a stall, a sign-out and a phone's screen, where Chromium and playwright-core are installed.

## The promise check

The promise check posted each fixing once, trusted nobody, named no seen version, never compared a statement's rows between reads, and gave disks only whole faults (empty or old), one at a time.
It now races asks with payments, models correction times and long-stops from the posts' heights, bounds trust and hubs' prices, compares rows and block times, flips bits, spoils all three keepers at once and closes a channel with 70 leases.
It found that post_fixings gave the height at which the node noticed the value and not its block. The simulator never compared that number with the ledger; MaturityTest now does.

## Upgrades

- No simulator run or drill mixes releases, and each change's upgrade step was tested alone in its own module. So nobody saw that `run` could not start keepers and nodes from different releases, that the
  steps contradicted each other, or that 0.4.0 drops a connection on STALE. `UpgradeCheck` now upgrades a running network, and `KeptMachineTest` starts on a whole folder of 0.4.0.
- A new identity was tested only between a node's log and its keepers, below the rule that a node hosts only parties listed under its identity. `ProceduresTest` follows the manual on real processes.

## What the review of deals found

The simulator trusts at any price, so it never judged the price that trust and an ask's effect use; rules tests now pin that to the average that has fixed. Its price audit takes any path drafted
for an owner's open as accepted, so a rise during the open passed. It has no blotter, no strips and no API, which is where an omitted seen_version and a trading token live, and its leases are
so short that six hours at maturity looked like a few windows. Scripted tests now cover each; the random schedules still do not.
