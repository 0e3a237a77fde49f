# known-10: a trade id with a combining accent did not match its twin, or opened twice

**Found by** a model that ran the known issues of 0.5.0 on real processes.

**How it showed.** `Génova` with U+00E9 at one desk and with U+0301 at the other never matched. When both desks imported a trade again in the other
form, it opened twice.

**Cause.** Rows, references and notices were keyed by the id's bytes.

**Fix.** `Labels` compares ids by their NFC form, in the blotter, in the party's rule of one contract for a reference, in trust's look for a row, and
where the API and the bulk commands find a contract by its reference. `SavedTrades` finds a row in any form. Of rows that 0.5.0 saved in several forms,
one that opened stands, or else the latest, and the other unfinished ones are cancelled.

The report asked to normalise where text enters. We keep the spelling, unless it mixes both forms: a rewritten id would no longer match a counterparty on
0.5.0 that has the same file, and would change what a repeated open asks for.

Index names are matched by the ledger, and signed contracts must pay as they did. So a row takes the publisher's form of the name if it has posted one.
That has no test of its own.

**Test.** `BlottersOnNetworkTest.anIdIsTheSameHoweverItsAccentsAreWritten`, `BlotterPassTest.ofRowsThatWereSavedInSeveralSpellingsOnlyTheLatestStands` and
`ReferencesTest.aReferenceIsTheSameHoweverItsAccentsAreWritten`.

**Cost.** A blotter's rows are read once more after a start. No format changes.

**Wrong guesses.** Letting the seller accept either form of an index looked harmless. By reading, a buyer could then choose the form that has no fixings.

**Index names.** A forward that named its index in one form never got values that were posted in the other, if it opened before the first post. I first
wrote that this needs new rules on the ledger. It does not: the composed form can be made the one that always works. A publisher's node now posts a new name
that is not composed in both forms, an open in another form is doubted unless that form is posted, and a blotter's row takes a posted form ([second-1](second-1.md), [second-7](second-7.md)). Posting the
composed form alone would have starved forwards that 0.5.0 opened in the other, and starting a twin for an old index would have left out its earlier dates.
Such a publisher pays for each value twice, and sees it listed twice. A publisher still on 0.5.0 posts one form.
`MaturityTest.itPaysByThemHoweverThePublisherWritesAnAccent` had been expected to fail, and now passes.

**Found beside it.** A publisher could change to the other form with no question asked, and its contracts then got no more values. `FixingPosts` now takes that
for a new spelling, which must be confirmed. `MaturityTest.aPostThatWritesAnAccentAnotherWayMustBeConfirmed` failed without it.
