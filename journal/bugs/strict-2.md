# strict-2: the promise check failed hubs for extending a lease whose close had not reached them

**Found by** a model's run of `keelrow check --seed 102 --standbys`. `PromisesOnNetworkTest` then failed so in two of three runs.

**How it showed.** "had a contract end at 309 and then LEASE_RENEWED" at 359. Each time the contract had settled just before a fault stopped every
node, and the lease closed within twenty blocks of the event.

**Cause.** The judge was wrong. In all four records, [strict-3](strict-3.md)'s among them, the term kept its number, so the first hub had extended it by
the ends' mandates. A hub hears that a contract has ended only by the close, which the fault had lost. When it came back near the deadline, it could not
tell a settled end from a sleeping one. It waits for the first end for a sixteenth of the time left, up to two windows, which on the check's clock is a
block or two. The extension does not put off the end's hand-off, and the interest still stops at the close.

**Fix.** `Renewals` tells the two apart by the term's number. A renewal that the first end signs has one window, as before, whatever faults there were.
So has an extension, unless a fault falls in that window. It then has until two windows after the network was whole, which the record now notes. One is
for the first end to repeat its close. The second end may hear late of either kind, and so has the same allowance.

**Test.** `RenewalsTest` plants each kind a block outside its allowance. The four records now hold on this promise.

**Cost.** The judge no longer fails an extension while faults follow each other, whichever processes they hit. No read tells whether the close had
reached the hub by then, so `SettledLeasesTest` checks that in the simulator.

**Made stricter in 0.9.0.** The judge had read only the ends' events, so an extension that no end heard of was not checked at all. It now holds the hubs'
events to the same heights. Promise 10 now states the exception. Excusing only faults on the lease's path was considered and not built. Every round of
faults hits up to two of the four nodes, eight in nine also hit a keeper or a replica, and two of those in a row can stall any node.

**What failed.** The first guess was a renewal that had been drafted before the settlement, from its deadline less a lease length. Deadlines are spread
and cut to the mandates, so they do not date a draft.
