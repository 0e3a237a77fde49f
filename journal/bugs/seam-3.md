# Ends that both stopped during a joint mark stayed on different versions

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** Both nodes were killed when only the proposer had saved the complete version. Its later marks and asks were then ignored for good.

**The cause.** An acceptor that starts with a draft should outbid it, which makes the proposer send the version. But `ContractVersions.propose` signed nothing
unless a step or a proposal waited. The simulator missed it, because its clients repeat every request, and a repeat of the mark heals it.

**The fix.** `Versions.hasSignedAhead` covers drafts as well as proposals. It decides both whether a start looks at a contract and whether it proposes, so saved
states alone bring the ends together. An acceptor whose proposer forgot the draft now signs one empty version.

**Options.** Taking joint versions out would not have spared this code, since contracts that 0.7.0 left torn need it too.

**The test** is `TornStepsTest`. For six kinds of step from either end, with no repeat by the client, it loses each single message, and stops both ends or all
parties at each write. It found no other case. Its first form passed without the fix: saves were quicker than mail, and it had to slow them.
