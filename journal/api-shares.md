# Shares of a node for each token

**Problem.** The API's limits counted calls, and a call could hold tens of megabytes. On 0.4.0, with a 384 MB heap and 10,000 contracts, 30 calls for pages of 10,000 ran the node out of memory,
and 4,096 idle connections shut out `/health`. We saw both again before changing anything.

**Options.** Lower counts would have been simplest, but a count that is safe for the largest page refuses a desk's ordinary polling, and one token could still take all of it. We did not build that.
We count bytes for each token: bodies as they arrive, answers until they have left, and commands until their party answers, even if the client has gone. A page is cut at 1,000 entries,
and a token builds only a few at once. A newcomer's connection is never refused: the oldest of whoever has the most is closed.

**Wrong guesses**, each found by running the node past a bound.

- An interceptor on the gRPC service runs too late. Armeria gathers a single call's whole body first, unless the service says that it streams.
- `peekData` does not see such a body as it comes. Armeria fuses it with the gathering, and peeks afterwards. A plain publisher in between stops that.
- Limiting the pages being built did not protect marks. JSON was printed on the event loop, and a mark took up to 2.3 s behind it. With printing moved to the query's thread the worst was 0.3 s.
- Refusing a query as soon as the share was full turned away 16 of 30 large pages from a client that was reading them. With a wait of up to 3 s for room, all 30 came.
- Virtual threads are not preempted. One token's 600 queued scans kept another token's list waiting for over 8 s, although turns were free. Queries now run on platform threads.
- From its source: Armeria's request log keeps an answer's objects, and a stream's first message, until the call ends. They are counted at five times their binary size, which is an estimate.
- A ping interval of a minute made every connection fail. Armeria passes its milliseconds to Linux as seconds, and Linux takes at most 32,767.

**Result.** One run on a busy shared machine, with that heap and book. Another token marked and listed meanwhile, and nothing of its failed. Each figure is the slowest of 13 tries, in milliseconds.

| load | a mark | a list | `/health` |
|---|---|---|---|
| None | 44 | 81 | 12 |
| 30 large pages, read | 45 | 114 | 16 |
| 600 large pages, never read | 111 | 99 | 17 |
| 141 watchers that never read | 67 | 90 | 14 |
| 5,000 idle connections | 97 | 84 | 30 |
| 150 bodies of 7.9 MB with no valid token | 160 | 136 | 59 |

**What is left.** A share bounds memory, not the event loop's time. Sixty 1 MB bodies of empty JSON objects were all refused, but delayed a mark by 1.5 s.
