# One API connection with no token ran a node out of memory

A model found it in 0.8.0, by reading the code against its libraries. A node with 384 MB died after 2.1 million HTTP/2 pings whose answers were left
unread, or after 281,000 requests for `OPTIONS *`.

**Cause.** The API counted only what reached `Gate`. Netty and Armeria answer some things before that, and read on while those answers wait.

**Fix.** `Backlog` weighs each connection's unfinished writes, open streams and unanswered `OPTIONS *`. All connections share an eighth of the heap, and
beyond that the one with most is closed.

| option, weighed and not built | why not |
|---|---|
| A bound for each connection | One client may rightly have 20,000 answers on their way, and there may be 4,096 connections. |
| A bound on unsent bytes | An answer to a ping has 17 bytes, and holds about ten times that in heap. |
| Netty's limit on control frames | Armeria builds its codec without it, and it does nothing for HTTP/1.1. |
| Counting only writes | An answer that waits for a stream's window, or behind an earlier answer, is not yet a write. |

**Test.** `BacklogTest`.
