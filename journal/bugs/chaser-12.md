# chaser-12: a treasury paid a reference twice over a gap in its history

**Found by** a model that followed up leads against release 0.9.0, on real processes.

**How it showed.** A treasury paid $250,000, and that payment was then damaged in every replica's archive. The same command with another copy of the file paid again, with no warning. The setting
`archive_days` makes the same gap with no fault.

**Cause.** `treasury pay` took "not among the payments that I can see" for "not paid". The account's count of transfers showed exactly how many it could not see.

**Fix.** `PaymentHistory` sets the known payments against that count, and refuses a new reference while any is unknown. So that a ledger which drops old history does not lock a treasury, a copy saves every
payment that the ledger has shown it. `--confirm` is the way out for custodians who have checked with the payee.

| what may fill a gap | outcome |
|---|---|
| Nothing | Under `archive_days` every payment would need `--confirm`, and custodians would type it by habit. |
| A transfer that this copy signed | Unsound. Another copy's payment may have taken its number, and that reference would then be paid twice. |
| **A payment that the ledger showed to this copy** | Chosen. It is saved in the existing file as an unsigned transfer with expiry 0, which 0.9.0 reads as one that has lapsed. |

A payment that another overtook also printed both "Nothing was paid" and "It may be paid". It is now a plain refusal.

**Test.** `PaymentHistoryTest`. No test in the suite damages a real archive under a treasury, or makes two copies race.

**Cost.** A copy that was last used before payments which the archive has since dropped needs `--confirm` from then on, or the `.payments` file of a copy that has them. So does a treasury whose
payments of 0.9.0 had left the archive before its first payment with 0.10.0.
