# news-1: `portfolio settle` gave away a sealed curve's gain

**Found by** a second model that tested real processes. Its buyer's book showed $200,000, and the command settled for $0 with no warning.

This is the same bug as [office-12](office-12.md), which has the cause, the fix and the tests.
