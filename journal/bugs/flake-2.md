# flake-2: a test expected a proposal to be saved within two seconds

**Found by** CI, where `KeptMachineOf09Test` failed once. A model traced it.

**How it showed.** The test sent a payment with `--wait 2s`, and looked for its proposal's id in the answer. The command exited with 3, as expected, and named no proposal. The log did not have its words.

**Cause.** A node names a proposal only once that is saved. With the keepers paused for 3 s, the test failed in the same way, and the answer was "waiting for the node's keepers to save". That answer is right.
That a slow save was also the cause in CI is inferred.

**Fix.** `proposalOf` repeats the request under its id until the proposal is named, as the guide tells a user to. Every try must still be left pending.

**Elsewhere.** We read every short wait in the tests of whole machines. `SecondApprovalTest` had the same flaw twice. `ExitCodesTest` expected a refusal within a second, and withdrew an ask that might not have been made yet.
Those now wait for what they need. The product is unchanged.
