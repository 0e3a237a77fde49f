# What the fixes of 0.8.0 cost in speed

`scenarios/short-exit.toml` ran alternately on 0.7.0 (`69ae45fe`) and on `4e7db3d4`, which has all but the last few fixes of 0.8.0. The machine had 32 AMD EPYC
vCPUs and ran nothing else, but its host had other tenants. Both builds had run `keelrow train`. Nothing was tuned, no update failed, and every audit was clean.

| run | build | repaid, s | updates' p99 meanwhile, ms | extra CPU a lease, ms | extra writes a lease, KB | even updates: p50 / p99, ms | their cores | book, s | vCPUs' wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.7.0 | 15.4 | 901 | 0.50 | 14.6 | 16 / 68 | 10.3 | 120 | 306 |
| 2 | 0.8.0 | 16.1 | 371 | 0.55 | 17.2 | 16 / 39 | 11.2 | 107 | 27 |
| 3 | 0.7.0 | 12.3 | 301 | 0.45 | 13.8 | 15 / 34 | 10.1 | 110 | 152 |
| 4 | 0.8.0 | 35.2 | 5,276 | 0.61 | 19.8 | 16 / 47 | 10.8 | 180 | 2,733 |
| 5 | 0.7.0 | 16.9 | 403 | 0.54 | 14.4 | 17 / 39 | 9.9 | 112 | 306 |
| 6 | 0.8.0 | 14.6 | 371 | 0.52 | 16.7 | 15 / 40 | 10.3 | 111 | 347 |

By the medians, the fixes cost 7% more cores for updates, 10% more CPU for each lease in an exit, and 19% more writes for each. Only for the writes are the two
builds' ranges well apart. The exit's median is 4% longer, which is well inside 0.7.0's own range.

Run 4 waited eight times as long for the host's cores as any other, and opened its book slowly too. That is the likely cause of its 35 s, but three runs cannot
rule out the build. No fix was timed by itself, so we do not know which of them the cost comes from.
