# vault-5: a put-back was not noticed when only unlisted nodes had marks

**Found by** a model that tried to break the fix of [late-3](late-3.md) on real processes, before 0.6.0 was released.

**How it showed.** Old files were put back while the only marks left were of nodes that were off the list. A listed node started without its last saves.

**Cause.** A put-back was known only by the file `incomplete`, which such marks did not keep.

**Fix, test and cost.** See [mend-1](mend-1.md), whose marks name the set of files that holds each node's last saves. That model's script passed once
it was adapted to those marks. Nobody else checked that adaptation.
