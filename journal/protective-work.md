# Room for protective work in a party

A model wrote this. It covers the limits of the `party` module. `Urgency` and the node's limits go by the form of a command or message, which is only a claim.

## The problem

Three finds closed out honest portfolios on idle nodes: [a day of trading](bugs/brink-1.md), [sixteen waiting trades](bugs/brink-8.md) and [a stranger's six stuck leases](bugs/brink-3.md). Each limit was sound against a cheat, and none
knew what it refused. The simulator could not see this, since its schedules never reach a limit, and `CALLS_MET` excused those with tight channels or a rate that was not accepted.

## At the ends

`Protection.covers` decides once: a margin step or a freed month that the rules make due, whoever asks for it, and the first end's plain move. The second end cannot see why the first leaves a hub, so it takes all such moves alike.

| option | outcome |
|---|---|
| Keep ordinary asks to fifteen | It takes a documented place from every contract, and one spare place does not hold a margin step and a move together. |
| One place more for each distinct protective step | **Chosen.** The rules give at most a handful of those at a time. By itself it fails against a second end on 0.9.0, which refuses the seventeenth ask. |
| End the newest trade that waits | **Chosen too,** for that case. The step would make the trade stale anyway. By itself it fails when the withdrawal is lost. |
| Exempt due steps from the count of asks | A cheat could ask for a due step and withdraw it without end, and each try leaves a record. |
| Count only what came to nothing | **Chosen,** but it is not enough: 20,000 trades that went stale would still keep the step out. Re-routes, and steps that trust approved, still count, since they can be free to their maker. |
| A rationed place for each contract beyond the count | **Chosen.** It has four tries at once and then one in ten windows, which is the pace of the node's own retries. |

Nothing can help against the count of a second end that runs 0.9.0. A restart of that node clears it.

## At a hub

The plan was that a hub cannot verify the claim, so its limits should count only what came to nothing or is over its share. That was a wrong guess in both halves. It is not enough, since a stranger's leases do come to nothing, and the
second hub of a path counts them against the first, together with everybody's. And a hub can verify something better than urgency: that this contract, by this way, already pays it interest.

| option | outcome |
|---|---|
| Count only other leases that are over their share | It cures brink-3. But the stranger's next small lease then takes the exception, fails, and puts the channel to rest. |
| Give the exception to a lease that is larger than its neighbour's other unarmed ones in that channel | **Chosen.** It needs no new state. Large leases of a stranger defeat it. |
| Keep the limits by first end | A cheat can pose as a hub, and name any first end for nothing. |
| A place for each first end, by what it borrows | One stuck contract of a desk would use up the place of its others. |
| A place for each contract and way to the hub | **Chosen.** Each hub checks who is on its left, so only a party of that way can name it. Without it 16 of the first 40 crowded seeds missed a call. |

The place passes the limits on unarmed leases, on a neighbour's costs, and the keepers' quota. It does not pass the budget, the caps, the fee reserve or the ledger's room for hand-offs, which are the owner's word or the hub's safety. So a neighbour
whose lease has failed now gets only half of what the budget and caps have left for unarmed ones. At first that went for every neighbour. A tester, also a model, saw that an honest burst which just fits a budget would then fail in part.

**What a cheat gains.** With an armed lease of $X it can hold $2X more, and cost the hub a cent more in 48 hours for each $500, after the first four. I thought that the ration made this a tenth of the time. The tester saw that a fresh
contract has fresh tries, and that four at once held $8X. A place now holds one lease at a time, and a cheat that keeps opening contracts can hold $2X for as long as it pays for $X. Interest on $500 for that time is 16 cents at 6%. At an
end it can leave 288 more asks, and as many leases, in 48 hours for each contract that the end has agreed to.

**What it costs.** A hub keeps two longs in a table for each armed lease, and takes one SHA-256 whenever it counts one in or out. That was not measured. No format changed.

## Prices and paths

[A step that only a dearer path can carry](bugs/room-1.md) now asks its owner. The test is on what is left after the step has failed, and not on its last refusal, since a cheap path that is always busy never ends in `RATE_TOO_LOW`.

[A step kept trying full paths](bugs/room-2.md). It now keeps the failures of the steps before it, but still tries its own path first, since that is where its place is. My first test of the wait for a failed lease passed without the fix: the hub's
decline and its removal of the proxy came in one batch. The test now loses that proposal once.

## The check

`sim/run --crowded` gives each party one to four asks at once, few or no asks in a term, and a few leases before a neighbour is cut off. Hubs have a cap of one or four unarmed leases, tight budgets or no quota left. The ends keep only the
channels of one path, and sometimes a dear spare hub, since with the usual full mesh a step escapes through a single hub. Both ends' programs keep their places full, a stranger's leases never arm, hubs raise their rates or leave, and parties
restart. The owner accepts only the prices that it is told of. Each of two jumps must be followed by a step, and the usual audit ends the run.

Seeds 0 to 2,999 passed before the tester's changes, and 3,000 to 3,999 after them, the latter in 100 s on three cores. No seed ever failed with the fixes in, so the check has found nothing new yet. `CrowdingTest` runs 40 seeds, which took 21 s on
busy cores. The check leaves out the node's limits, and a hub that dies.

On real processes, the scripts of brink-3 and brink-8 hold. That of brink-1 outlasted its term on three cores, and holds with a longer term, after 20,231 trades. After a rise in rates, and after a hub's exit, the request for consent came two
blocks into a call of 200. Before the fix none came, and both calls passed.

The `room-` mutations take out the hub's place, the ends' test, the request for consent and the ration.

## What is left

- [A contract has no place at hubs that do not lend to it](bugs/room-3.md). A trickle for a neighbour that is cut off would go to the cheat as often as to anyone. Remembering contracts that were handed off would help only on the same way, and an
  exit ends that way. A real cure needs a lease that fails to cost its first end something, which is a change to the ledger's rules.
- A stranger can still hold a third of what is free in a channel between hubs, and a step that needs the rest waits for a gap.
- A step names the lease that pays. So an owner who re-routes a portfolio without a pause keeps making it stale. This is by reading.
