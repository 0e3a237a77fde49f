# A certificate that could not be served shut the API

A model found it in 0.8.0. After a renewal with an Ed448 key every handshake failed, and the node said that it was ready.

**Cause.** The JDK checked the pair, but BoringSSL serves it, and saw it first at a client's hello.

**Fix.** `ApiCertificate` builds a TLS context from each pair as it reads it. A start refuses such a pair, and a renewal keeps the last one and warns.

**Test.** `ConnectionsTest.aCertificateThatCannotBeServedIsRefusedAsItIsRead`.
