# A takeover and an exit on 100 machines

**Question.** When each hub has only its own few cores, and power is really cut, how long do a takeover and an exit take? One machine cannot say. There
an exit borrows every idle core, and a killed process keeps what it had not synced.

The goals are a p99 of 100 ms at peak, a takeover in 8 s, an exit's armed leases repaid in 20 s, and no update over 30 s when a twentieth of the machines
lose power.

**Size.** A traders' core on such machines [is full at about 1,000 ends of updates a second](keeper-placement.md), and the peak has 40,000. At two thirds
full that takes 62 machines. Hubs and keepers take about 30 more, so 100 is the fewest that hold the market.
