# flake-4: a test read a keeper's address while it had none

**Found by** CI, where `RandomProceduresTest` failed once with "URI is not absolute". A model traced it, by reading.

**Cause.** The test polls keepers that it has just crashed or moved. It took a missing `monitor.url` for a keeper that is down, but not an empty one.

**Fix.** It takes both so, and polls on. Its limits and what it waits for are the same, and the product is unchanged.
