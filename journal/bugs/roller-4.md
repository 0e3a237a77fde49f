# roller-4: an import's approval covered other statuses, and any lifetime

**Found by** a model that tested the second approval on real processes, before release 0.9.0.

**How it showed.** An approver passed an import that entered one sale for a minute and cancelled another. Under that approval the clerk cancelled the
first, and entered the second for three years, which gives the buyer a free option.

**Cause.** An import's proposal is known by the words that its approver sees. Those left out each row's state, which can differ between two tries, and with
it whether the row was cancelled. They also lacked the lifetime, and showed a sale only by the absence of a field.

**Fix.** The words give the lifetime, and say of each row whether it is entered, cancelled or kept, and whether it is a purchase or a sale.

**Test.** `SecondApprovalOnNetworkTest.anImportsApprovalCoversNoOtherLifetimeOrStatus`.

**Cost.** A few rows fewer fit in one proposal.
