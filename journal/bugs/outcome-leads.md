# Leads on outcomes and exit codes

**Found by** models that read or tested the fixes for 0.6.0. Unless it says so, a row was found by reading, and then shown by its test.

| how it showed | cause and fix | test |
|---|---|---|
| A mark that got `TOO_OLD` exited with 1, though it may have been done. | Every `FAILED` was a refusal. This one now exits with 3. | `ExitCodesTest.aMarkThatMayHaveBeenDoneIsNoRefusal` |
| A fault in the node answered a repeat with `FAILED` and `INTERNAL`. | It says nothing of an earlier try, so it is now `PENDING`. | None |
| A request that the node cannot read was pending for ever under a script's own id. This is the rest of review-4. | No try of it can have reached the party, so it exits with 1 under any id. | `ExitCodesTest.aRequestThatTheNodeCannotReadIsRefusedUnderAnyId` |
| An operator's command exited with 1 after it had changed files. | Those commands noted no effects. A failed write, and a failure after `keys new-identity` has begun or a `replace` has changed configs, now exit with 3. An `up` that made a network and could not start it exits with 5. | `ExitCodesTest.anOperatorsCommandWhoseWriteFailsIsNoRefusal`, for a failed write. See also [oper-3](oper-3.md). |
| 10,000 opens with dates failed a whole stream (seen). | `CommandStream.send` split by count alone. It now splits by size too. | `LargeRequestsTest` |
| A request over 8 MiB got a bare 413, which the Java client repeated (seen). | Armeria refused it before the node's own check. It is now `INVALID`. | `LargeRequestsTest` |
| The console's re-route cleared `--stay`. | A re-route sets it anew, and the API did not show it. A contract now has `stay`, which the console passes on. | `ExitCodesTest.aContractShowsThatItStaysSoThatAReRouteCanPassThatOn`, and the browser check |
| A rewritten file lost the bits of its mode that the umask has. | The mode was given at creation. It is now set afterwards. | `PlainFilesTest.aFileKeepsAModeThatTheUmaskWouldNarrow` |
| `keys new-identity` said that a disk which 0.5.0 had stopped was not closed in good order (review-6, seen). | 0.5.0 leaves no mark of a good stop, so the refusal is right and stays. Only its words changed. | `KeptMachineTest.aDiskThatRelease05StoppedIsNotSaidToHaveCrashed` |

Netty reported a leaked buffer in the tests of `node`. With its detector at `paranoid`, `SharesTest` and `SharedConnectionTest` gave 74 reports. All
passed through the client's decoder, and each that named a call named `WatchEvents`. Those tests open that stream, never read it and never cancel it.
None was in the node, so nothing was changed.
