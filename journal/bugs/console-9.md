# Small faults in the console's words and buttons

**Found by** a model that tested 0.7.0 in a browser.

| fault | cause | fix |
|---|---|---|
| Withdrawing your own ask left a red notice. | Its request ends as `REJECTED`, like a refusal. | That ending has a plain notice. |
| "Rejected and withdrawn" did not say what was asked. | The event had only the ask's id, and the ask is forgotten. | The event's text ends with what was asked, in the words of the rules' `describe`. |
| Unwinding 40 of 30 lots previewed a gain. | The preview did not look at what was left. | It says how many are left. |
| An amount of 0 got "must be at least 1". | Money shared a check with heights. | It says "at least one cent". |
| Marks with no neighbour got "funding is required". | The form sent an empty name. | The form names its field. |
| A contract that was handed off offered Hand off. | The button went by the contract's phase. | It goes by the lease's stage, as on a lease's page. |
| Positions hid a column at 1280 px. | It had fifteen columns. | It has eleven, with prices under their lots. |

**Tests.** Each has a step in the browser check. `RejectionsTest` checks the event's text at both ends.

**What went wrong on the way.** The first version added the ask to the event with no limit. A reason may have 500 bytes and an event's text 600, so the other
end could have left an event that cannot be read back. The text is now cut to fit, and `RejectionsTest` tries the longest reason.

**Cost.** Events from before 0.8.0 still do not say what was asked, and a very long reason cuts that part short.
