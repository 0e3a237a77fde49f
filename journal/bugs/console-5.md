# New trade did not check its price

**Found by** a model that tested 0.7.0.

With the index at $21,165, a sale at `21.250` opened at $21.25, since nothing weighed an open. The form now shows the price as it was read, the quote
shows the index, and a far price or one of 0 needs a tick, as in [console-4](console-4.md). The browser check's last step tries each.
