# Interest on a renewal that never came back

**Problem.** The first end signs last. It could keep a hub's signature on version 2, at a raised rate, agree a version 3
that accrued from version 1, and later show that it had signed version 2. One simulated schedule in a million did so, and
paid a hub 155 cents of 171. That broke promise 1.

Reading the code for the fix, we found the same loss in two more places, which the audit did not look at:

- CLOSED also accrued from the held term alone.
- A renewal could start as far back as the held term did. After a hub cut its price, a first end could have the new price for
  the whole term that had already run.

## Options

| option | why not |
|---|---|
| A redraft keeps the start of the draft that it replaces. | CLOSED has no rate, so it stays open to the loss. |
| A hub signs nothing until its half-signed renewal is complete. | Another hub may have declined that one. An honest close or renewal would then end in a hand-off. |
| The hub's decline tells the first end what it is owed. | A new message and a round trip, and the first end must still remember its drafts to check the figure. |
| Each side keeps one running maximum. | They round down at different heights, so the first end could fall a millionth of a cent short and be refused. |
| **Each side keeps a list of unfinished renewals.** | Chosen. |

## Choice

A hub lists the renewals that it signed above the held term, and the first end those that it drafted. The hub's list is
part of the first end's, so the most under the first end's list always satisfies the hub. No message or signed layout
changed. The lists are empty once a renewal completes, and hold at most 16.

The price: an honest first end pays a rate that it offered from the block at which it offered it, although that draft never
completed. That is what it would have paid had no message been lost. With unchanged prices it pays nothing more, except
for blocks past the held term's deadline that a draft covered.

Other parties cannot check the figure exactly, since they may have missed a draft. They take anything from the held term's
interest up to the highest legal rate, and a hub signs CLOSED only once its left reserve covers it.

For a cut price, a hub records the height at which it set out to publish it, and ignores a cheaper draft that starts
earlier. The first end drafts again whenever a price has changed, where it used to only for a rise.

## Evidence

The audit now counts every term that the honest parties signed, and `Underpayments` plays all three tricks.

| protocol | seeds 0 to 9,999 |
|---|---|
| before | 27 hubs underpaid, first at seed 185, and 8 backdated prices |
| first fix | 2 first ends overcharged |
| now | none |

**The first fix was wrong.** A term earns its whole accrued interest at any height before its start. So a CLOSED dated
before an unfinished draft was owed the interest up to that draft, and a first end signed 80 cents for 22. We had added
an upper bound to the audit only to be thorough. Such a CLOSED is now refused.

`TornRenewalsTest` has each case, and the mutations `torn-renewal`, `backdated` and `overcharged` take the rules out.
