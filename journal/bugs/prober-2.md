# prober-2: a treasury forgot a payment that it had reported as paid

**Found by** a model that tried to break the fixes of 0.10.0 on real processes, before its release.

**How it showed.** A `treasury pay` was killed after it sent, and its repeat said "already paid". The archive then lost that payment, and the only copy refused every new one.

**Cause.** The fix of [chaser-12](chaser-12.md) saved what the ledger had shown only after a send.

**Fix.** The one function that reads the history saves whatever is new in it.

**Test.** `TreasuryTest`.

**Cost.** A repeat can now write the `.payments` file, so that must be writable.
