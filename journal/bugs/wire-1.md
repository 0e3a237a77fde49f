# A repeat that the API found invalid was told `FAILED`, though its payment was made

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Three payments were repeated: one on a stream by its reference, and two with a `wait_ms` out of range. All were `FAILED`, and a client that followed the guide paid twice.

**The cause.** The API asked whether an id was in use only before it refused a token's role.

**The fix.** `Refusals` judges every refusal that no party has saved, and withholds it if the id has any trace. A repeat with a bad wait is answered, and a stream uses the meaning that was saved for a reference.
If the id is new, a flaw that another try need not share is saved by the party, so a try that was held up cannot act afterwards. See [one entry for each request](../one-entry-a-request.md).

**The test** is `RepeatsTest`, with `RepeatsOnNetworkTest`.

**The cost.** A new request with such a flaw uses up its id, as the guide has always said of `FAILED`.
