# `replica admit` does not end, and says that the newcomer is copying, when the newcomer can be dialled but cannot dial out

A model found it as it tried to break the fixes to changes of replicas. It is open, and has no test yet.

**How it shows.** The newcomer's outbound firewall rejects calls to the replicas. `admit` prints "Waiting, since the newcomers are copying the ledger", and has not ended after 75 s. The newcomer's own status does say `cannot_dial`.

**Cause (by reading).** The newcomer never learns the terms (`Standing.floor`), so it refuses each APPEND, but it answers PROGRESS. `Newcomer.hear` counts any
answer as well, `GroupChanges.carryOut` keeps resetting Ratis's staging timeout, and `SeatChange.carryOut` resets its own patience at each accepted request.
A newcomer that cannot prove the leader (usher-1) should hang alike. Suggestion: `Progress` says that it has not started, or refused appends count as trouble.

**Control.** With no firewall, it is seated.
