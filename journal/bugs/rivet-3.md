# The command line sent one copy's operator's token to the other

A model found it as it tried to break [twin-1](twin-1.md)'s fix, with both copies in one folder. After the token was replaced at the standby, every
command was refused.

**Cause.** `Session` took the two files to be the same, and read only the first.

**Fix.** Each copy is sent the token from its own folder. It cost nothing.

**Test.** The end of `StandbyTest.tradingTokensAndRequestIdsCarryOver`.
