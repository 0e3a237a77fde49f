# ops-2: a repeated change of identity left the leaked one admitted

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** After Ctrl-C, or a second run, `keys new-identity` printed no `keeper forget` line for the leaked identity, which could still read
the records.

**Cause.** The command learnt the old fingerprints only from listings that it still had to change, and forgot that a change was under way once it had
moved the new file.

**Fix.** It writes them to `earlier-identities` before it sends anything, and always prints a line for each. `next-identity.pem` stays until the node
has started under it, and until then a repeat goes on with that identity and says so. The repeat of `keeper replace` belongs to ops-9.

**Test.** `ProceduresTest` runs the command twice, and requires the same lines.

**Cost.** A later change also prints the `forget` lines of earlier ones, which do no harm.
