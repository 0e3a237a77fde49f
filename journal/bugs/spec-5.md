# spec-5: one frame of pings killed a hub's node

**Found by** a model that tested 0.7.0. A member with no channel sent eight million pings in one frame of 32 MB, and the node ran out of heap.

**Cause.** The sender cut its frames at 64 KB, but the receiver decoded any frame whole. The mailbox counted bytes on the wire, and could only pause a
connection after it had taken its mail, so each further connection brought more.

**Fix.** Both sides go by `Mail.FRAME_BYTES`, and a frame with a message that starts later closes its connection. Waiting mail counts 64 bytes more for each
message or change. That figure comes from the report's estimate, and was not measured. While all shards' mail is over a quarter of the heap, frames are dropped
before they are decoded. Parties repeat what goes unanswered.

**Other options.** A lower limit on a frame's size was the report's hint. But one honest proposal of 1,024 leases can take megabytes, and that many
pings still decode to a hundred.

**Tests.** `InboundTest.noMoreOfAFrameIsDecodedThanANodeWouldSend` and `noMailIsDecodedWhileTooMuchWaits` fail without the fix.

**Cost.** A shard pauses its senders sooner, which was not timed. A flood on many connections gets honest mail dropped too, since senders have no shares.
That flood was not run on real processes.
