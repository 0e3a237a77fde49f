# read-12: an honest end that is away for four minutes freezes its contract for good (open)

**Found by** a model that read 0.5.0's known limits. Another showed it on real processes, in one run with a pause of 265 s.

**How it showed.** A payment was signed just as the other end was paused. The payer claimed the contract, the payment failed, and later ones got
`DISPUTED`. Both ends agreed on the balance, and the contract can still be settled or mature.

**Cause.** Promise 10 says that a signed step is decided within five windows. Only a claim on the ledger decides it, and a claim freezes the contract.

**Test.** `OptionsTest.aContractGoesOnAfterAnHonestEndWasAwayAsAPaymentWasSigned`, which is expected to fail.

**Not yet tried.** A ping before every payment would narrow the gap and not close it. Closing it needs a claim that two signatures can lift, which is a
new edition of the ledger.
