# What the fixes of 0.6.0 cost

Each comparison is `drill/measure scenarios/speed.toml` on 32 cores, in three runs of 0.5.0 (809cc272) that alternate with three of the build. The
figures are medians, with 0.5.0's first. Every audit was clean.

| build | CPU, s | wall, s | updates' p50, ms | updates' p99, ms |
|---|---|---|---|---|
| 2a521e0b | 1,395 and 1,477 | 79.9 and 81.6 | not kept | not kept |
| 9bf4a238 | 1,555 and 1,592 | 86.1 and 88.1 | 15 to 16, and 29 to 31 | 28 to 31, and 49 to 59 |
| 02811746 | 1,354 and 1,399 | 78.3 and 78.7 | 14 to 16, and 21 to 23 | 26 to 34, and 39 to 45 |

The latencies span the phases at the usual load. In the last comparison opens went from 83 to 138 ms at p50, and from 154 to 295 ms at p99. At five
times the load the two builds' ranges overlap. CPU and wall time stay within 0.5.0's range, which is wide, since each build's first run is slow.

Nobody traced the added latency to single fixes. The likeliest are the ping before a payment ([read-12](bugs/read-12-freeze.md)) and the save before a
step's event ([core3-3](bugs/core3-3.md)). I expected the last build to be slower than the one before, and its updates were not, so rows from different days
should not be compared.

The build 7181ec31 also ran five smaller drills on 14 busy cores, once each, and every audit was clean. With 200 ms between all processes, its updates
had a p50 of 883 ms where the scenario expects at most 680, which is about one round trip more.
