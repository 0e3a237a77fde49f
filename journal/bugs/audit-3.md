# audit-3: a prefix of zeros matched events with no subject

**Found by** a model that checked clients' records against the promises during the work on 0.6.0.

**How it showed.** `ListEvents` with the `subject_prefix` "0" gave deposits and balances.

**Cause.** The zero hash stands for no subject, and `IdPrefix` took it for an id.

**Fix.** Only the empty prefix matches it.

**Test.** `UnclearResultsTest.anEventWithNoSubjectMatchesNoPrefix`.
