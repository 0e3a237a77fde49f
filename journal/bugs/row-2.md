# row-2: a title was taken for a file's header

**Found by** a model that tested the bulk commands.

**How it showed.** A file of prices that began with the line "Contract prices" was refused with "the header has no column contract, price".

**Cause.** The header was the first line that contained most of the columns' names anywhere, even within a word.

**Fix.** A name counts only as a whole cell. Blotters and fixings are read by the same code.

**Test.** `SheetTest.aTitleThatMentionsTheColumnsIsNotTheHeader`.

**Cost.** None.
