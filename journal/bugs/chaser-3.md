# chaser-3: behind nginx, pending payments hold up a Python program's other calls

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A transfer took 27 s behind the documented config, and under a second without it.

**Cause.** nginx allows 128 calls on a connection, and the client has one connection.

**Fix.** `nginx.conf` allows 3,072 calls on a connection, as many as the node takes from nginx. The page on proxies asks the same of any other.

**Test.** `test_calls_that_wait_behind_nginx_hold_up_no_other` in the Python client, which is skipped where nginx is not installed.
