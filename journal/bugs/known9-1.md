# known9-1: overload closed out honest portfolios

**Found by** a model, in a drill of 0.9.0.

**How it showed.** `margin-day.toml`, on eight cores, closed out 5,438 of 30,000 portfolios whose ends could pay. After its second jump, marks were refused for minutes, which was listed as known9-24.

**Cause.** Marks kept their share of the machine while calls ran out, and steps that met no call took their turns with those that did. After the exit, each handed-off portfolio's search for a path looked at every pair of hubs,
three times. That left no time for steps or marks.

**Fix.** A busy node [refuses marks while its steps are too slow](../steps-before-marks.md), steps that meet a call get credit first, and the search goes towards the other end's hubs. No limit of the API or the engine refuses a
command that holds its reserved place.

**Test.** `DisplacedMarksTest`, `PathsTest.amongHubsThatAreAllJoinedItLooksAtFewHops`, `ReservedPlacesTest`, `MailClassTest`, and new cases of `AdmissionTest` and `ProposalsTest`.

**Cost.** A node that cannot do both refuses all its marks for as long as the calls take.
