# An offer that waited for admission outlived its lifetime

A model found it on running processes, before admission was released. The other end's node hung for 16 s, with 100 payments under way to it. An open that
was to stand for 4 s waited behind them, and was approved when that node came back. Without the payments it expired, as it did on 0.8.0 with them.

**Cause.** A party counts an ask's lifetime from when it takes the command, which used to be when the command arrived. The other end decides how fast a
queue moves, so it could lengthen its own option.

**Fix.** `Waited` takes the wait from the lifetime, as it adds it to a mark's age. An ask whose time is up is still given to its party, and fails with `EXPIRED`.

| option | verdict |
|---|---|
| Refuse it in the queue | Such a refusal is not saved, so a repeat would start the lifetime again. |
| Give every ask a last height in the API | A starting node's height is old. For an open that height also stands for a time, which would change every open's expiry after an outage of the ledger. |
| **Shorten the lifetime of what has waited** | Chosen. A command that does not wait is unchanged. |

**Tests.** `AdmissionTest.anAskEndsWhenItWouldHaveWithNoWait` and `anAskThatHasWaitedOutItsLifetimeCannotBeSigned`.

**Left.** A try that is refused with `OVERLOADED` is forgotten, so the lifetime of its repeat starts afresh.
