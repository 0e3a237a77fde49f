# "Top up" could cut the collateral without saying so

**Found by** a model that tested 0.7.0 in a browser.

With $100,000 posted, typing 10,000 left $10,000, and the notice said "Top up: done".

**Cause.** The fields were the totals afterwards, as in the API, under a button that promises an addition.

**Fix.** "Top up" adds what is typed, and "Cut collateral" takes it away. The form, the notice and the approver's row all give the new totals and the change,
from one function. The other option was to keep the totals and warn of a cut, but then the natural reading would still be the wrong one.

**Test.** The browser check's step "a top-up adds what is typed".

**Cost.** Raising one side's collateral and cutting the other's takes two asks in the console.
