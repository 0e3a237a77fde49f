# delta-3: one flipped bit in `data/edition` kept a process down

**Found by** a model that tested the storage of 0.9.0.

**How it showed.** A bit turned `5` into `7`. A node, a keeper and a replica each exited at every start, and asked for a release that does not exist.

**Cause.** The note had no check, so any number was believed.

**Fix.** `EditionNote` writes as many zeros as the edition's number, and then that number. Anything else counts as lost, and is written again once the ledger is heard. The refusal names the file, and a write that
fails is tried again every second.

A checksum on a second line was the obvious form. But 0.9.0 would take that note for lost, and would open a folder of edition 6. It reads the zeros as part of the number.

**Test.** `EditionNoteTest`, which flips each bit of each note. It took over the test of a later edition's folder from `GreetingTest`.

**Cost.** A note of 0.9.0 counts as lost too, so at its first start a process knows the edition only once it has heard the ledger.
