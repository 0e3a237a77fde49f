# Books by trade

## The problem

A desk's month of 3,185 trades reconciled only by joining API calls by hand, since none of the statement's 8,735 rows named a trade. The join cannot be
left to the statement either: a row must never change, and an ended contract is deleted after 45 lease lengths.

## What was chosen

An end's event carries its contract, reference, counterparty and gain (`Booking`). A bit in the byte that already said whether there is a subject marks it, so old events
read unchanged and a hub's events keep every byte. The other parts of a row follow from fields that events already had. Fees and bonds are read back from the event's text,
which gives them for hubs and for old rows too, at the price of making that wording a format.

## What else was considered

- **Look the trade up when the statement is written.** No stored bytes, but rows would lose their trade after 90 days. Not built.
- **Let `POT_PAID` carry the change.** That reads best, but the ledger account changes when the block arrives and the lease is advanced later, so the events would
  not add up to the balance in between, which the judge checks. Instead the account's event is split, so that a pot's share is a labelled row, and `POT_PAID` turns that
  transfer into principal and gain. If a restart ever hides the label, the gain is still booked once.

## What went wrong on the way

- The first version read the contract for each event of an end. `ExitWorkTest` then counted 8,006 reads for 1,000 repaid leases, against a limit of 6,100. An end's lease
  now keeps the reference, and the rest comes from the lease's terms.
- The pot's label never appeared at first. `Context.lease` takes in a waiting status as it reads, so the payout always looked as if it had been seen already.
- The old text hid a bond that was posted in the same block in which another was lost. It now gives the bonds posted before the loss is taken off. Old rows keep that gap, and show such a bond as a transfer.

## Waiting for an approval

The party answers at once that an ask awaits approval, and the simulator and blotters rely on that. So the API repeats the request, from every 50 ms to every second, until `wait_ms` is up.
A request with no `wait_ms` is still answered at once, since programs and the console use that to enter many trades without holding connections.

A reference names a contract only in `GetContract`. In a command, a repeat could meet a later contract under the same reference.
