# prover-2: the manual promised too much of an older file

**Found by** a model that tested the fix of [teller-21](teller-21.md) on real processes. It was never released.

**How it showed.** An expired row was renewed on an older file's terms when that file was imported with `--expires-in`. And a row with over 30 sets of terms forgot one that it had lately gone back to.

**Cause.** That option asks for expired rows to be entered again, and the sets are forgotten in the order of their first use. The manual's new sentence said neither.

**Fix.** It now says both. The behaviour is unchanged, so a desk that always gives `--expires-in` is protected only for rows that it cancels.

**Test.** `BlotterImportTest.anOlderFileRenewsALapsedRowOnlyWithALifetime`.
