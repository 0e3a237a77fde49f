# wire-2: the command line waits out a frozen copy

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A command took up to 87 s, though the standby served after 3 s.

**Cause,** by reading. `HttpChannel` cannot cancel a call.
