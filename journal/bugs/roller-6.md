# roller-6: payments into a treasury made it pay a reference twice

**Found by** a model that tested the treasury on real processes, before release 0.9.0.

**How it showed.** A treasury paid $250,000. Others then sent it 9,000 payments of a cent, and a rerun with another copy of the file paid the same reference again. The
ledger's archive still had the first payment. `treasury show` left it out too, and did not say so. The command had a heap of 64 MB. With a laptop's 2 GB it
would take, by arithmetic, about 130,000 such payments.

**Cause.** The ledger's client keeps an account's latest postings, up to 1/128 of the heap, and puts a gap in place of the rest. The treasury ignored the gap.
Every sweep, and every stranger's payment, brought it nearer.

**Fix.** `treasury pay` keeps only the postings in which the treasury paid, so nobody else can fill that room. `treasury show` says when its list is cut.
Refusing to pay after any gap would lock the treasury for good on a ledger that drops old history.

**Test.** `PostingPagesTest`, for the reading alone. No test in the suite fills a real treasury's history.

**Cost.** Each payment reads the treasury's whole history three times, where it used to stop at the gap.
