# Past a bound, the largest holder is closed

**Problem.** The transport limited each connection and each address, but not their sum. A server with a 96 MB heap and 400 descriptors died when strangers asked for replies and never read them, and
stopped serving when 600 idle connections from three addresses took its descriptors.

**Options.** Refusing newcomers at a total lets whoever fills it shut out everybody, which is why there was no total. A fixed allowance for each connection must fit a frame of 32 MB, and so bounds nothing.
We count what untrusted connections hold, and past the total close the largest connection of the address that holds most. A peer that keeps to a normal share is touched only by
someone with more addresses than the total has such shares. Replicas, and processes that a config names and we keep a link to, are not counted.

Queued frames count 48 bytes more than their length, since the ledger's replies are smaller than the objects that hold them. A half-read frame counts its buffer's capacity, since one byte can pin a large buffer.

**Not bounded.** The time spent on handshakes, beyond 256 at once for each address.

## Which bounds are tested

Most rows of [the bounds](../docs/reference/bounds.md) have a test that goes past them. These had none when the list was made:

- At a port: the CPU for handshakes.
- At a keeper: the time for a copy, checkpoints that readers cause, further answers, and the accounts that a node names.
- At a node: proposals, messages that wait to be read, failed paths, and the size of a keeper's reply.
- Behind the API: unread refusals, a trading token's 50,000 deals, the audit trail's size, and the number of tokens.
