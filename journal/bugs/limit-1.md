# limit-1: a node's TLS identity alone could ruin its copies at all its keepers

**Found by** a model that tested 0.7.0. With a stolen `identity.pem` it sent each keeper one unsigned entry, marked as saved. No copy could be restored
afterwards, and `recover` said that the node could go on by itself.

**Cause.** A keeper checked the log's signature on an epoch once. It then believed every connection with the node's identity that named that epoch, which any
probe gives out.

**Fix.** A node begins each connection with a `Pass`: the signature of its log's latest key on that keeper's fingerprint. `Passes.mayWrite` is the one rule
for fences, entries, copies, segments, resignations and a standby's watch. The identity alone may still probe and read, as `recover` does. A keeper's summary
now says whether its records are damaged, and `recover` says so if only such copies are ahead of the node.

**Other options.** The report advised a signature on a nonce of the keeper's. That costs a round trip and a state in each of four clients. A pass can be
replayed only by one who has seen it, and only at the keeper that it names. Nobody but that keeper sees it, inside TLS, and it is never stored. A check of
each entry's seal would have left `saved`, `reinstate` and `Resign` unsigned.

**Tests.** `StolenIdentityTest` has four tests that fail if `mayWrite` asks only for the identity. The script and its control hold.

**Cost.** Each connection takes one signature and one check. Copies that 0.7.0 has already had spoilt are not mended.
