# audit-1: a stopping node gave a state that read as zero

**Found by** a model that checked clients' records against the promises during the work on 0.6.0.

**How it showed.** A re-route's repeat was `DONE` with its state as raw bytes, so the Java client read a balance of 0.

**Cause.** A node that stops or is fenced cannot look the contract's rules up, and fell back on bytes.

**Fix.** Such an answer is `PENDING` with `NOT_READY`, and the next repeat gives the whole result.

**Test.** `UnclearResultsTest.aResultWhoseStateCannotBeReadIsPending`.
