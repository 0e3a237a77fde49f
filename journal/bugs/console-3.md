# An amount typed as `50.000` was sent as $50.00

**Found by** a model that tested 0.7.0 in a browser.

Transfer read `50.000` as $50.00 and `1.250` as $1.25, and New trade read collateral in the same way. Neither the form nor the notice showed the amount.

**Cause.** The reader refused a fraction only if it did not come to whole cents, so trailing zeros passed. Lots had the same fault: `1.000` was one lot.

**Fix.** The one function that reads numbers refuses a third decimal unless the unit has one, as a price a tonne does. Each field for money shows how it
was read as it is typed. A transfer or redemption names its amount and payee in the form and in every notice.

**Tests.** `format.test.mjs`, and the browser check's step "an amount is shown as it was read".

**Cost.** A price a day or a container can no longer be typed with three decimals, even if the last is 0.
