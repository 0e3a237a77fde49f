# Updates and repayments share a shard

**Problem.** In 0.9.0 other updates' p99 in `short-exit.toml` [rose from 303 to 528 ms](cost-of-0.9.0.md). The suspect was [the share for late repayments](late-repayments.md).

**Choice.** That share now begins only once some party has been repaying for 4 s, and no longer when its shard has.
