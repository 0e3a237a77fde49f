# chaser-2: the Python client sent its token in clear through the environment's proxy

**Found by** a model that followed up leads against release 0.9.0, on real processes.

**How it showed.** With `http_proxy` set, a call to `http://127.0.0.1` went through that proxy, which saw the operator's token. The guide's `curl` commands did the same.

**Cause.** grpcio and `curl` obey the variables for proxies, with no exception for loopback.

**Fix.** The Python client uses no proxy for an `http` address. For `https` it still does, since the proxy sees only TLS. The guide and the example give `curl` `--noproxy`. The Java client and the command line
never used one, and a test now holds them to that.

Two neighbours were fixed with it. A token with a byte-order mark raised an error that quoted the token. The mark is now dropped, and any other bad token is refused without being quoted. A path in
the address was ignored, and is now refused, as the command line does.

**Tests.** `python/tests/test_connections.py`, and `HttpChannelTest.neitherClientAsksTheJvmForAProxy`.

**Cost.** A program that reached an `http` address only through a proxy needs `https` or a tunnel.
