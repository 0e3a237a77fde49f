# A Python client

A desk's risk tools are in Python. One `protoc` command already gave them the messages, but each had to write the dangerous part again: repeating a pending
command under its id and age, backing off, finding the copy that serves, and resuming events.

| option | for | against |
|---|---|---|
| JSON over HTTP, with the standard library alone | No dependency | No types, 64-bit numbers as text, and no streams |
| Generated code, committed | Installs with no compiler | Thousands of lines that go stale with each change of the schema |
| **Generated as the package is built** | It cannot differ from the schema | A build needs `grpcio-tools` |

Only the last was built.

It differs from the Java client in three ways.

- `execute` refuses a request with no id. The Java client makes one up, and a caller whose patience runs out can then never ask again.
- No thread watches the copies. They are asked before a call, at most four times a second. A call to a frozen copy is therefore waited out, so with a
  standby each try waits only 2 s, and a freeze costs about 7 s.
- Events come from `ListEvents` with a wait, and not from the stream. Its cursor is the whole state, so the loop that repeats a read also resumes them.

The test installs the built package, freezes and then kills the copy that serves while a payment is under way, and requires that each of four payments is
made and heard of once. `certificates` has no test.
