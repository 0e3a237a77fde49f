# An agent ran any JVM flags that it was sent

A model that tested 0.7.0 found it. With `operator.pem` it sent an agent the call that adds a keeper, with `-Xlog:gc:file=` among the flags, and the
file appeared beside a hub's `party.keys`. Other flags run commands.

**Cause.** The call carried a whole `Resources`, the record of `jvm.toml`, although `replan` only ever filled in its two numbers.

**Fix.** The call has a type of its own, `AgentCall.Size`, with the threads and the heap. A call with flags does not decode. It cost nothing.

**Test.** `ReplanTest.aCallToAnAgentCannotCarryJvmFlags`.
