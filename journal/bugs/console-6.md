# A form that was left open brought back an old rate

**Found by** a model that tested 0.7.0 in a browser.

"Rate and sizes" was opened at 10.5%, a colleague published 12%, and saving a new largest lease made the rate 10.5% again.

**Cause.** The form always sent the rate, because an offer that follows a withdrawn one needs it.

**Fix.** It sends the rate only if that was edited, as it does every other field. With no offer in force the field starts empty, so a rate is always typed.

**Test.** The browser check's step "a form that has stood open does not bring back an old rate".

**Cost.** A hub that stops draining types its rate again.
