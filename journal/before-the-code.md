# Decisions made before the first line of code

These came with the design. "Model" is an exhaustive search of one honest party against everyone
else, run on the design and not on this code. "On paper" means argued and not run.

| question | what was tried, and what was wrong with it | chosen |
|---|---|---|
| The number to lead with | Update latency. An update touches no hub and no ledger, so a system with a broken hand-off could win on it. | Seconds from a dispute against the busiest hub until its neighbours are repaid, under peak load. |
| Where the deadline lives | In each proxy, with a refund when it passes. The model finds both a hub and an end losing money. | In the lease, with one write-once verdict. |
| What a missed deadline does | A refund kills the contract and makes safety depend on the ledger's capacity. An automatic hand-off makes the far end pay for a pot that two colluding neighbours can remove (on paper). | Nothing is lost; only the cheap way out closes. |
| Arming a lease | Hash preimages are smaller than signatures, but cannot carry a price or a split (on paper). | Everyone signs. |
| Congestion | Stretching windows while blocks are full. Keyless answers cannot be attributed, and one block of self-made claims buys 24 blocks of answers (on paper). | Never have more windows than a block can answer. See `window-budget.md` for how that changed. |
| Ending a contract | A final version that pays at once stays usable for ever if it is refused (an earlier model). | A settled version is ordinary, and a separate release pays. |
| When a received version counts | As soon as it is complete. Delivered late in a window, it loses a hub its principal (model). | Only if no claim is seen once it is saved. |
| When a proxy is in place | Once a version with it is complete. A crossed later version without it can still stand (model). | Only if it is in every version that could still stand. |
| A late hand-off signed by both neighbours | It outlives the CLOSED version that would answer it (an earlier model). | Dropped: renew late, or close the channel. |
| The penalty | A whole balance makes an old backup a total loss. None makes cheating a free try. | A bond, lost only on proof of revocation. |
