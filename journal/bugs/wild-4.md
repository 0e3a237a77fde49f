# A slow clock made a forward mature late

**Found by** a model that tested 0.7.0.

With the clock 30 days slow, `contract open` set the cut-off 30 days late, since it paired the node's height with its own time. The fix is that of
[caller-7](caller-7.md). The dates that commands print now come from the ledger too, by `height_time_ms`. The browser check's last step opens a trade with
the browser's clock 30 days slow.
