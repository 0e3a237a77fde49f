# oper-3: `keys new-identity` exited with 1 after it had listed some parties

**Found by** a model that tested the operator's tools during the work on 0.6.0.

**How it showed.** One of a node's two parties could not pay a fee. The command exited with 1, and the other was listed under the new identity.

**Cause.** The operator's commands noted no effects before their end.

**Fix.** From the moment that the new identity is saved, every failure exits with 3 and says that a repeat goes on with it. See also
[the other commands](outcome-leads.md). A party that is listed anew is cut off until all are, so the command first looks up each party's balance, and
changes nothing if one cannot pay its fee. A balance that is spent just after that look still ends in exit code 3.

**Tests.** `ExitCodesTest.anIdentityChangeThatHasBegunIsNoRefusal` and `ProceduresTest.noPartyIsListedAnewWhileAnotherOfItsNodeCannotPayTheFee`.
Both failed with the fix undone.
