# core3-6: a row stayed unopened after the contract that held its id had ended

**Found by** a model that tested the party on real processes, before 0.6.0 was released.

**How it showed.** A seller's row said that its id was in use by another contract. That contract was settled, and the row went on saying so. The next
pass could be a day later, when the row had expired.

**Cause.** A settlement or an end frees an id, and neither event started a pass. [core3-4](core3-4.md) had the same cause.

**Fix.** Both events start one.

**Test.** `FreedTradeIdOnNetworkTest`.

**Cost.** While a blotter has unfinished rows, settlements make it pass more often, with the usual rests between.
