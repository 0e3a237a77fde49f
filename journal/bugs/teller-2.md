# teller-2: After 90 days, the exact repeat of a done payment is `FAILED`, as "used for a different request"

**Found by** a model that tested real processes. It is open, and has no test yet.

**Severity:** wrong answer (minor). **Takes:** plain use: a contract that lives over 90 days, and a late repeat.

**Promise:** R3: a repeat gives the first outcome, and after 90 days "is a new request". This is neither. R1: `FAILED` means that it has not happened, and only after `TOO_OLD` may an earlier try have (R5). R4: `REQUEST_REUSED` is for a different request.

**Steps.** Pay on a running balance. Wait over 45 lease lengths (the script plans a short clock). Send the same request under the same id.

**Got.** `FAILED`, `REQUEST_REUSED`, "this request id was used for a different request", though the payment stands and the id was never used for anything else. In a longer run, new payments, an unwind and a settlement under such expired ids were refused likewise, while transfers, deposits, withdrawals and policies were taken as new, as promised.

**Cause** (by reading). The request's record expires, but its id stays among the contract's eight `RecentSteps`, with `SOME_MARK` for a digest. `ContractRepeats.guardMark` takes any recent step with no record for a mark, and files it by `fileWithoutDigest`. That new record fits no command but a mark, so `Requests.find` refuses the request.

**A fix must** give the first outcome or treat it as new. Only dropping the guard is worse: `isRepeat` would then find the id in `recent`, and say `DONE` for a different payment that it never made.

**Runs.** It showed once with this script and once with /tmp/teller/expiry.py, and the control held.
