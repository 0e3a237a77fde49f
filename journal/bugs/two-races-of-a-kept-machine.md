# `KeptMachineTest` had two races with the new price limits

Both showed in a run of the whole suite, and had passed alone.

**The publisher and the upgrade.** The test posted values as soon as `replica upgrade` returned. The publisher's node was sometimes still at edition 1, and
posted them with no unit. Trust now needs a value in the forward's unit, so it left the open to a person. We first blamed the seller's view of the posting.
Listing the values of two runs side by side showed the missing unit. The publisher now makes a transfer first, which ends in a later block.

**The kept row and the rise.** A purchase that an earlier release saved takes a price at its next offer, unless a hub has raised its rate by then. The test
raised one and required the row to wait. On a slow machine the offer came first, and the row rightly opened at the old price. The test now takes either order,
so on a slow machine it no longer shows the wait. Nobody else has read that change.
