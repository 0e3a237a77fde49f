# Keepers are not shown an end's last accepted mark

**This is open,** and no fix has been tried. A model found it in 0.7.0.

**How it showed.** An end accepted a mark and stopped. The other end claimed the version before, nobody answered, and it kept its bond. No payout changed.

**The cause.** `Defended` shows a mark that sets no payout only with the record's next write, and an idle contract has none.

**The design that is left.** Treat a mark as any other version: show it in a second write, and let it count and be read only then. That removes
`Unshown.awaited`, and costs the acceptor a write for each version of marks. Showing it after a window would spare busy contracts that write, but would leave
the bug for a crash within the window. The drill's `RequestRecord.cheatUndidItsOwnStep` should then lose its wider excuse for marks.
