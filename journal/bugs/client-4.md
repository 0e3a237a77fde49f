# client-4: a trade number named another contract

**Found by** a model that tested that part of 0.5.0.

**How it showed.** `contract settle 332235` settled the contract whose id starts with those digits.

**Cause.** `Lookup.contract` looked for a reference only if no id matched.

**Fix.** It looks both ways, and refuses a name that fits two contracts. A lease is looked up likewise. Preferring the reference would let the other end capture a short id.

**Test.** `ExitCodesTest.aTradeNumberThatStartsAnotherContractsIdNamesNeither`.

**Cost.** One more query for a short id.
