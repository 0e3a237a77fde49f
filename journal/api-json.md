# JSON from the same schema

**Problem.** curl and the console need JSON, and a second, hand-written API would drift from the first. Armeria serves
each unary gRPC call as a JSON POST.

**A marshaller of our own.** We first took Armeria's Gson marshaller, assuming that it refuses unknown fields as
protobuf's parser does. The bad-input test showed that it skips them: `{"settle": {"gian": 5}}` was parsed without
complaint, and an absent gain means "settle at the last mark". A typing slip would have moved money. `StrictJson` calls
protobuf's `JsonFormat` directly, and refuses the request.

**Start-up.** Starting the server took 2.2 to 2.6 s, and 5.8 to 6.3 s of CPU with the JIT's work in the next 3 s, in a cold
JVM told to use four cores of a busy machine (two runs). Without the docs service it took 1.8 to 2.2 s, and 4.3 to 4.4 s of CPU.
Building the docs on first use failed: `DocService` reads the server's services only when the server starts, so a late
one is empty. We kept the docs. Armeria's gRPC builder also loads ByteBuddy for a default error handler, even when it is given
another; we found no setting for that.

The API starts before the node catches up, not beside it. That adds its start to a restart, but a second copy of a node
with the same config, or one with a bad certificate, then stops before it fences the copy that is running.
