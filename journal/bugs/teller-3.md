# teller-3: The console's policy form trusts a removed publisher again

**Found by** a model that tested real processes. It is open, and has no test yet.

**Severity:** wrong answer: a confirmed change of trust is undone. **Takes:** plain use by two people.

**Promise:** G3, in that a saved removal is undone by somebody who only added another name. The form's list of trusted parties was fixed for the same case. It is a relative of console-6.

**Steps.** Open the Policy form, which shows `publisher, shipowner`. A colleague removes `publisher` by `keelrow policy --trust-publishers shipowner`. Add `, miller` in the form, and save.

**Got.** `publisher` is trusted again, and a forward with $60,000 of collateral opens on its index with no approval. In the control the form is opened after the removal.

**Cause.** `desk.js` sends `trust_publishers` whole, from the form as it was opened. The API has no edit of that list, as `trust` and `distrust` are for parties.

**Runs.** It showed in 2 of 2, and the control held.
