# ask-2: a long request id was refused once a part was added to it

**Found by** a model that read the code. A test on real processes then showed it.

**How it showed.** Under an id of 100 bytes, each row of `bulk mark` failed with "request_id is longer than 100 bytes". Parts differ in length, so a
slightly shorter id would fail only some.

**Cause.** A command of several requests sends each as `ID/part`, and the limit applies to the whole.

**Fix.** Where the whole is too long, the command line sends its digest. No such id was ever taken, so no earlier request changes its id.

**Test.** `OwnIdsTest.theLongestIdWillDoForACommandOfSeveralRequests`, which failed without the fix.

**Cost.** The audit trail shows the digest for such a request.

**Wrong guesses.** None.
