# desk-1: an unwind's collateral stayed locked

**Found by** a model that tested that part of 0.5.0.

**How it showed.** After two quick unwinds, $54,000 stayed locked where $6,000 was needed. After an unwind on a full channel, $10 million stayed where $5
million was needed. Both were renewed at the old size, and no event said so.

**Cause.** The move to a smaller lease was asked for once, as the unwind completed. It was skipped if another move was under way, and forgotten if it
failed.

**Fix.** The contract's record now keeps the need, and `Resizes` asks for a move for as long as the stakes differ. After a failure it pauses for up to a
window, and twice as long each time, up to a sixteenth of a lease length. The first failure makes the event `RESIZE_DELAYED`. A record of 0.5.0 whose
position ever changed is looked at when its node starts. A hand-off ends the search, since otherwise the node would undo its owner's hand-off and start the
interest again. An unwind after a hand-off still moves the contract, within the accepted price.

**Test.** The four tests of `ResizesTest` fail when the move is tried only once.

**Cost.** A contract's record has three more bytes. A first start on 0.5.0's records visits each first end's contract whose position has changed. While the
other end is away, each try drafts up to four leases that never arm.

**What remains.** A move needs room for both leases. A contract that fills over half its channel therefore stays at its old size until there is room, and
its owner is told why. A strip's quote assumes that each month is freed.
