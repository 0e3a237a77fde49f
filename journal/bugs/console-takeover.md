# An open console did not follow a takeover

**Found by** a model, when it gave the browser check a network with a standby, TLS, the default clock and an issuer with two signers of three.

The check stops the serving copy with `SIGSTOP`, so that calls to it hang as they do when a host is lost. That showed two faults.

**A page that was older than the standby never followed.** It learnt the standby's address, but its content security policy dated from when it was loaded,
and the browser blocked every call. The page now reloads when its node names another standby than at first. It waits until no form or bad news is on
the screen. A policy that allows any address would have needed no reload, but would give up what the policy is for.

**Any other page showed the new copy in its header while every panel stayed dim.** Each panel was waiting for its call to the lost copy, whose limit is
45 s. Calls to one copy now end as soon as the other answers that it serves. They do not end merely because a copy is slow, which would cut off a long import.

The screenshots also showed $20,000,000.00 broken over two lines in a tile. A tile now grows to fit its figure. Nothing else showed with TLS, the default
clock or the signers.

**Test.** `node/src/test/browser/takeover.mjs`. Its first copy has TLS. Its standby is on loopback, where `keelrow standby` sets none up.

**Cost.** The browser check takes about two minutes more.
