# admin-4: `hub drain --stop` said that it kept leases, and kept none

**Found by** a model that tested the operator's tools during the work on 0.6.0.

**How it showed.** Five leases were drained, and the drain was stopped at once. The command, whose help said "Keep the leases that are left", printed
"Stopped.", and all five were handed off.

**Cause.** A drain declines every lease in its first block, and nothing takes a decline back.

**Fix.** The command says how many leases will still leave, and that the hub renews none until it is listed again. Its help says the same. I did not make a
decline revocable. Every party on the path has by then noted it and planned a move or a hand-off, so taking it back needs a new message that nodes of 0.5.0
would not follow. The report allows this. Its script counts kept leases, so it still shows, and an adapted copy compares the number that the command gives with
the number that leave.

**Test.** `HubCommandsTest` checks the words.

**Cost.** None.
