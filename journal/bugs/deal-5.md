# deal-5: a bulk settlement's repeat failed once a strip's month had matured

**Found by** a model that tested deals during the work on 0.6.0.

**How it showed.** The printed repeat got `REQUEST_REUSED` and exited with 1, and the strip then settled.

**Cause.** `bulk settle` worked each gain out again from the present contract.

**Fix.** It keeps each row's contract, version and gain with the node, as other commands do since [client-6](client-6.md).

**Test.** `ExitCodesTest.aBulkSettlementsRepeatKeepsItsContractAndItsGain`, in which a top-up changes the gain.

**Cost.** Three small records for each row, and three look-ups for each row of a repeat.
