# `keeper serve` with the name that `keeper offer` lists shut an admitted member out

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** `keeper offer` lists a guest by its identity alone. `keeper serve` said that it served that name, and the member then saved nothing.
Likewise, `keeper forget` of a guest's earlier identity said "no longer serves" while the node went on.

**Cause.** Three places each worked out whom a keeper serves. The one for a bare name read only the config, so it took the identity for a log of 0.6.0. The one
for `forget` read a guest's file that the config had overruled.

**Fix.** All three ask `ServedLogs`. By the rule of [sifter-1](sifter-1.md), a line that would give a served node another log is refused too.

**Tests.** `ServeLinesTest.aGuestsIdentityAloneNamesItsLog` and `forgettingAGuestsEarlierIdentityClaimsNothing`.

**Cost.** None.
