# console-2: faults in the console of 0.6.0

**Found by** a model that used the console in Chromium.

| fault | fix |
|---|---|
| A new trade that was entered again after a reload opened twice, since its cut-off came from the clock. | Commands are compared without what comes from the clock, a quote or the latest mark. |
| A withdrawn ask showed as rejected. | It leaves the contract's asks at both ends. Its id stays used up, so a repeat is still refused. |
| A loss on unwound lots was worded as a gain, also in the command line. | The words say whose it was. |
| Settle showed no amount, and its approver no price. | Both are shown, and a [far price](files.md#the-second-line-of-defence) needs a tick. The amount appears as the price is typed, since a double click would pass a second step. |
| A rejection's reason was gone after a minute. | The contract's page lists rejections, and bad news stays until it is closed. |
| Escape during an import lost its refusal. | It becomes a notice. |
| The hint for an ask's lifetime said ten minutes on the demo, where it is 10 s. | It gives the true time. The time itself stays: no ask outlasts half a term, and the demo needs short terms. |
| An address with a strange party showed another, and an unknown contract loaded for good. | Each says so. |
| A frozen contract did not say where its money is, and some figures were badly worded. | They were reworded. |

**Tests.** The browser check has a step for the repeat, the settlement, the rejection, Escape, the addresses and the frozen contract. `RejectionsTest` has
the withdrawal. Nothing tests the console on the default clock, or over TLS.
