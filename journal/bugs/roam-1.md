# A proxy's empty 200 passed for the node's answer

A model found it in 0.8.0. Through a reverse proxy with no route to the node, `token revoke` and `blotter cancel` reported success and did nothing.

**Cause.** `HttpChannel` believed any 200, and no bytes are a valid message with every field at its default.

**Fix.** The command line and the console also require the content type that a node gives. Anything else is `UNREACHABLE`. A header of our own was not
chosen, since earlier nodes lack it. The Java client already needs gRPC's status.

**Test.** `NotANodeTest`, and `ConnectionsTest.theClientTakesNoProxysEmpty200ForAnAnswer`. The console's check has no test of its own.
