# What an install costs on a full channel

**Question.** A channel version commits to all its proxies, and a busy channel has tens of thousands.
Does adding one get dearer as the channel fills?

**Measured** with the real `Party` (`Growth`, in [the harness](alternatives/party/README.md)). Two traders
open through one hub, one open at a time, so each is two installs with channel versions of their own.
Figures are for one open, summed over the three parties, with the retries that it leaves on their
agendas. CPU is thread time inside `Party.flush`: the median and range of nine rounds of 100, on a
busy machine, with a store in memory and without the arithmetic of signatures.

| proxies on each channel | hashes | CPU, µs | records read | saves | bytes saved | bytes sent |
|---|---|---|---|---|---|---|
| 1,000 | 83 | 110 (104 to 162) | 30 | 34 | 8,517 | 2,008 |
| 10,000 | 105 | 113 (107 to 170) | 30 | 34 | 8,537 | 2,009 |
| 100,000 | 114 | 119 (110 to 164) | 29 | 34 | 8,619 | 2,023 |

At every size 9 signatures are made and 12 checked, which would add about 470 µs.

**Answer.** Only the Merkle path grows: at most four hashes an install for each doubling, since both
parties hash it once to sign and once to apply. `InstallCostTest` holds it to that by counting hashes.

**A false alarm.** The first run showed 3,446 reads an open at 100,000 proxies. The retries left by
filling the channel had come due during the sample. The harness now lets them pass first.
