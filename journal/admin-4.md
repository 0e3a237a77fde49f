# admin-4: `hub drain --stop` said that it kept leases, and kept none

**Found by** a model that tested the operator's tools in the round that made 0.6.0.

**How it showed.** Five leases were drained, and the drain was stopped at once. The command, whose help said "Keep the leases that are left", printed
"Stopped.", and all five were handed off.

**Cause.** A drain declines every lease in its first block, and nothing takes a decline back.

**Open.** The command should say how many leases will still leave. `DrainHelpTest` shows the wrong help, and is expected to fail.
