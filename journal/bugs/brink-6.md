# brink-6: one GetBook can kill a node with a long history

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A node with a small heap died at each call. By arithmetic the default heap ends at about 300,000 portfolio trades of a year each.

**Cause,** by reading. `PortfolioTrades` keeps an entry for each month of each block that ever traded it.
