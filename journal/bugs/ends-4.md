# ends-4: a locale's digits hid a keeper's log

**Found by** a model that tested the ends' books in 0.5.0.

**How it showed.** Under `LANG=ar_EG.UTF-8` every keeper came back empty after `kill -9`, and $3,000 of confirmed payments were undone.

**Cause.** File names were formatted in the default locale, and listed by a pattern of ASCII digits.

**Fix.** `Service` and the command's `main` set the root locale first, which also mends `keelrow statement` and the logs' times. `NumberedFiles` names
and lists the files of both a keeper's log and a node's archive. It renames files that have other digits, and refuses a file with the suffix that it
cannot place. The archive skips events that two files both hold.

**Test.** Three tests in `AppendLogTest`, from `itIsReadAgainUnderALocaleWithItsOwnDigits` on. The archive's overlap has no test.

**Cost.** Messages use ASCII digits in every locale. A stray `.log` file in a keeper's `data/log` stops its start.
