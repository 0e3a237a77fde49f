# What 0.10.0 costs in speed

**These runs show neither a cost nor a gain in the exit's time or in CPU.** The exit took 12.8 s by the median, and missed its goal of 12 s in all three runs.

## Method

`scenarios/short-exit.toml` ran alternately on 0.9.0 (`4858f354`) and on `885d4cd0`, which lacks the last few fixes of 0.10.0. Each checkout was trained once,
under Temurin 25, and ran its own drill three times with no warm-up run.

```sh
./keelrow train
./keelrow drill scenarios/short-exit.toml --work "$(mktemp -d)/work" --report report.json
```

The machine had 32 AMD EPYC vCPUs and ran nothing else, but its host had other tenants. *Wait* is how long the vCPUs together waited for the host in a whole
run, with its book and audit. The exit's figures are the report's `exit`. An update's CPU is `system_cpu_s` of the phase `even`, divided by its confirmed updates.

## The runs

| run | build | repaid, s | funded, s | updates' p99 meanwhile, ms | extra CPU a lease, ms | extra writes a lease, KB | even updates: p50 / p99, ms | CPU for each, µs | failed updates | book, s | wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.9.0 | 25.79 | 13.54 | 30,015 | 0.49 | 13.5 | 46.4 / 147.2 | 519 | 72,842 | 241.8 | 4,318 |
| 2 | 0.10.0 | 13.50 | 10.16 | 602 | 0.41 | 16.3 | 13.8 / 34.3 | 504 | 0 | 108.4 | 234 |
| 3 | 0.9.0 | 11.97 | 9.42 | 377 | 0.42 | 14.4 | 14.0 / 34.9 | 519 | 0 | 106.7 | 44 |
| 4 | 0.10.0 | 12.81 | 9.39 | 385 | 0.44 | 14.0 | 14.6 / 37.6 | 537 | 0 | 105.1 | 26 |
| 5 | 0.9.0 | 12.94 | 10.54 | 717 | 0.44 | 14.0 | 14.9 / 37.7 | 536 | 0 | 103.7 | 734 |
| 6 | 0.10.0 | 12.14 | 9.38 | 395 | 0.42 | 12.7 | 13.8 / 43.9 | 525 | 0 | 144.8 | 811 |
| median | 0.9.0 | 12.94 | 10.54 | 717 | 0.44 | 14.0 | 14.9 / 37.7 | 519 | 0 | 106.7 | 734 |
| median | 0.10.0 | 12.81 | 9.39 | 395 | 0.42 | 14.0 | 13.8 / 37.6 | 525 | 0 | 108.4 | 234 |

Every audit was clean, over 2.7 million operations each: no violation, no loss to an honest party, no confirmed operation lost and no drift of money.

**The host spoiled run 1.** It withheld about a quarter of the vCPUs' time, and 6% of the updates in the exit's phase were refused as `OVERLOADED`. No run of
0.10.0 met such a host, so this is no difference between the releases. It also widens 0.9.0's ranges, which makes a cost harder to see.

The medians of 0.10.0 for the exit's time, its p99, both CPU figures, the writes, the even p99 and the book are inside 0.9.0's ranges, with or without run 1. Two
medians are just below them: the even p50 by 0.2 ms, and the funding by 0.03 s. The builds' ranges overlap for both, so we count neither as a gain.

**The time after the last pot may be longer.** It was 3.34, 3.42 and 2.76 s, against 2.55 and 2.40 s in 0.9.0's other two runs and 12.25 s in the spoiled one.
[An earlier build of 0.10.0](lanes-in-an-exit.md#the-result) took 1.87 to 2.38 s on a quieter host, where 0.9.0 took 2.33 to 3.97. These runs are too few to tell a cost from chance.

## Earlier in this release

These audited runs were on the same kind of machine, in another sitting, around the fixes at the limits. The median after them is inside the range before them.

| build | repaid, s | median, s | updates' p99 meanwhile, ms |
|---|---|---|---|
| `2f7db940`, before those fixes | 12.85, 14.73 and 10.81 | 12.85 | |
| `4349c565`, after them | 12.79, 11.97 and 12.93 | 12.79 | 272, 305 and 285 |
