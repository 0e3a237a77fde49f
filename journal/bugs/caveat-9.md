# Keepers were not shown an end's last accepted mark

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** An end accepted a mark, read it, and stopped. The other end claimed the version before, and nobody answered. The end woke to an older
version than it had read. No payout changed.

**The cause.** To spare a write, `Defended` showed a mark that sets no payout only with the record's next write, and an idle contract has none.

**The fix** takes that shortcut out. A mark is shown in a second write like any other version, and counts and is read only then. A mark that an earlier release
left sealed is shown at the node's next start. The drill's audit has lost its wider excuse for marks.

**Options.** Showing a mark after a window would spare busy contracts the write, but would leave the bug for a crash within that window.

**What it cost.** The acceptor writes each version of marks twice, so a version takes four writes in place of three. The proposer does not wait for the new
one. The effect on throughput was not measured.

**The test** is `DefendedMarksTest`.
