# client-11: `statement` never ended

**Found by** a model that tested that part of 0.5.0.

**How it showed.** Its node was paused.

**Cause.** The call had no limit on silence.

**Fix.** It gives up after 90 s of silence, with exit code 4.

**Test.** `HttpChannelTest.aStatementFromASilentNodeEnds`, which shortens the limit to 200 ms.
