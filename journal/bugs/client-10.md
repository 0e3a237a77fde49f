# client-10: a request id depended on the locale

**Found by** a model that tested that part of 0.5.0.

**How it showed.** With no locale, two ids became one and one became two, so `transfer` paid twice or not at all.

**Cause.** The JVM decodes its arguments, and encodes its output, by the locale.

**Fix.** The launcher sets `LC_ALL=C.UTF-8`. An argument that could not be decoded is refused, output is always UTF-8, and output that is lost fails the command.

**Test.** `ReleaseArchiveTest.itsProcessesShowItsVersionAndItsCommandsNeedNeitherALocaleNorACache`, and two tests in `ExitCodesTest`.

**Cost.** A terminal in another encoding can give only ASCII.
