# review-2: a printed repeat exited with 1 once its reference was shared

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** A third party offered a contract under the reference, so the repeat found two. The unwind then happened.

**Cause.** The repeat looks its contract up again.

**Fix.** That of review-1.md. It exits with 3, and the same id with the contract's own id gives the outcome.

**Test.** That of review-1.md.
