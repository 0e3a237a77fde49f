# `replica admit` seated replicas that lacked the ledger's rules

A model that tested 0.7.0 found it. Three newcomers without an added kind's jar got seats, halted, and left no majority to confirm a block.

**Cause.** A newcomer was asked only for its seat's number, and a halted replica still stores the log.

**Fix.** `SeatChanges` asks for a newcomer's editions, and refuses at once with what it lacks. A newcomer that halts for any other cause never passes
[the leader's gate](chain-1.md), and the command gives that cause. Its own status now says `halted` before `no_seat`.

**Test.** `UpgradeTest.aNewcomerThatLacksTheRulesInForceIsRefused` and `FaultsInAChangeTest.aNewcomerThatHaltsGetsNoSeatAndTheOperatorIsToldWhy`. The
script was ported to gather a majority's approvals first,
and a second model checked the port.

**Cost.** One more call for each newcomer.
