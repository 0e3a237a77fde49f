# margin-6: a slip in a month's first curve settled a forward past trust's limit

**Found by** a model that tested real processes. The index stood at $20,000, and a month's first curve had $29,000 for $20,900. A trusted buyer asked to settle at
the slip, which was corrected five blocks later. Trust signed, gave up $810,000, and counted nothing against its limit of $100,000.

**Cause.** The price that counts fell back to the newest curve if no curve that counts had the month. Every way to weigh the deal was then the slip.

**Fix.** That exception is gone. Until a month's first curve counts, the price that counts is the index's, or with no value the contract's own.

**Elsewhere.** A trading token's open was weighed only by the newest prices, so it could buy at any slip. It now goes by every price that may stand. It also opened at any price
once holidays had replaced all of an index's values, and is now refused that. An index that was never posted has no market to be far from, so there a token is bound by its limit alone.

**Cost.** For four hours after a month's first curve, a fair trade that is far from the index waits for a person, who must confirm it if it is over a fifth away.

**Tests.** `SlipsTest.aSlipInAMonthsFirstCurveSettlesNothingUnseen` and `aTokenOpensNeitherAtASlipNorWhileEveryValueIsAHoliday`. Tests that traded at a first curve at once now wait until it counts.
