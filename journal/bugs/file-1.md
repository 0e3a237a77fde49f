# file-1: a title that listed the columns was taken for a file's header

**Found by** a model that tested the fix of [row-2](row-2.md).

**How it showed.** A file of prices that began with a line such as "Contract, price, as of March" was refused.

**Cause.** The header was the first line that named most of the columns, and such a title names as many as the header.

**Fix.** A later line that names as many is preferred, if each line between the two has one cell at most and so could be no row. A header that is
repeated further down does not displace the first.

**Tests.** Six more cases of `SheetTest.aTitleThatMentionsTheColumnsIsNotTheHeader` failed without the fix. `aBadRowAboveASecondHeaderIsNotSkipped`
guards the other side.

**Cost.** None. Under such a title, a second title line with several cells still gets the file refused.

**Wrong guesses.** Taking the last of the lines that tie would have dropped the rows above a repeated header without a word.
