# ops-11: a waiting node ignored the replacement of its keepers

This is [store-10](store-10.md), which a model that tested the operator's tools of 0.5.0 found as well.
