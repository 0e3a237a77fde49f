# teller-24: a treasury paid a reference again when its `ø` was typed as `o`

**Found by** a model that tested the fix of [prober-3](prober-3.md) on real processes.

**How it showed.** Custodians paid $250,000 as `Tromsø-17`, and again as `Tromso-17`. The manual says that references which differ only in accents count as one, and `Malmö-17` was refused.

**Cause.** The treasury took accents off by Unicode's decomposition, which leaves a letter with a stroke whole, such as `ø`, `ł` and `đ`.

**Fix.** `PaymentHistory` takes a Latin letter or ligature for the plain letters in its Unicode name, so `æ` is also `ae`. It spells out `ð`, `þ` and the capital of `ß`.

**Test.** `PaymentHistoryTest.soIsALetterWhoseAccentIsNoSeparateMark`.

**What is left.** `Tromsoe` and `Malmoe` have another letter, and are other references.
