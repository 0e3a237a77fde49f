# The full market on 115 machines, for 0.9.0

**Question.** Admission and classes of mail ended the collapse of a swamped node on one machine. Do the exit, the restarts and the tails now hold when each
process has only its own slow core, a hundred peers and real power cuts? One machine cannot say. Its exit borrows every idle core, its packets of mail are
full, and a killed process keeps what it had not synced.

**Size.** The machines are those of [the run of 0.7.0](takeover-and-exit-on-a-hundred.md), which found that no fewer hold the market. The scenario is
`many-machines.toml`, unchanged.
