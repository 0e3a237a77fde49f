# The console's policy form trusted a removed publisher again

**Found by** a model that tested real processes.

The Policy form was open with `publisher, shipowner`, and a colleague removed `publisher`. Adding `miller` in the form trusted `publisher` again, and a
forward with $60,000 of collateral opened on its index with no approval. It is a relative of [console-6](console-6.md).

**Cause.** The form sent `trust_publishers` whole, since the API had no edit of that list.

**Fix.** The API has `add_publishers` and `remove_publishers`, and the form sends only what was edited. The node and the console each use one function for this
list and for the trusted parties. Reading the list again just before saving would have needed no new field, but would have left a short race.

**Test.** The browser check's step "a form that has stood open does not trust a publisher again".

**Cost.** The API has two more fields.
