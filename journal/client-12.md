# client-12: a busy client never notices a dead connection (open)

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A stream that sent a mark each second had not ended after 150 s.

**Cause.** Each write puts Armeria's ping off.

**Fix.** None was tried. A plain limit on silence would also close healthy connections whose commands wait.

**Test.** `DeadConnectionTest` is expected to fail.
