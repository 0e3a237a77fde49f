# brink-3: a stranger's stuck leases keep out a large margin step

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Six small leases that never armed had every try of the step refused, and the portfolio was closed out.

**Cause,** by reading. `UnarmedLeases.admit` lets a large lease in only if its neighbour has no other unarmed one, whoever that is for.
