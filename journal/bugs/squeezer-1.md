# squeezer-1: opens that had failed gave a token reserved places

**Found by** a model that tested the reserved places before their release.

**How it showed.** A trading token with a full audit trail could add 256 more commands a day for each open that had failed. Those cost nothing.

**Cause.** Any contract with saved terms had places.

**Fix.** Only a contract or lease that holds money has. All other ids share the party's own.

**Test.** `ReservedPlacesTest.inAShareThatIsUsedUp`.
