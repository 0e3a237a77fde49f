# A stranger could push a node's lines out of its log

A model suspected it by reading Armeria, and a test of the API's server showed it. Each failed TLS handshake wrote a line, and each broken HTTP connection
a stack trace. A process keeps two files of 64 MiB, so whoever could reach the port could erase its past.

**Fix.** Those three loggers report only errors. The client hears the cause of either failure anyway. A limit on the rate was not chosen, since the logging
library has none.

**Test.** `StrangersNoiseTest` sends 19 kinds of nonsense to a plain port and to one with TLS.
