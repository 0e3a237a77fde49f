# caller-6: one Windows-1252 byte garbled every accent of a UTF-8 file

**Found by** a model that tested 0.7.0.

**How it showed.** A cancellation of `Lørenzen-17` was entered under a garbled id, and the real trade opened.

**Cause.** One byte that was not UTF-8 had the whole file read as Windows-1252.

**Fix.** `Encodings` refuses a file that has both a UTF-8 accent and such a byte, and names a line of each. It also refuses UTF-16 to which 24 or more plain
bytes in a row were appended.

**Tests.** In `FailClosedTest`, `mixedEncodingsAreRefusedByLine` failed on the old reader. The finder's script holds on real processes, with and without its trigger.

**Cost.** A Windows-1252 file in which two neighbouring signs happen to be valid UTF-8 must be saved as UTF-8.

**Not done.** Reading each line as what it seems would still garble a line that has both an accent and a cut letter.
