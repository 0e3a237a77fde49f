# office-10: `profit` for a closed month gave today's realised gain

**Found by** a model, on running processes. After an unwind in February, January's report said that it left out -$20,000 of realised gains. January had realised +$10,000.

**Cause.** The command asked for today's book, whatever its range.

**Fix.** It asks for the book of the range's last day, and names that day. If that book is in doubt or cannot be read, the command says so and exits with 5.

**Test.** `CurvesOnNetworkTest.eachDaysResultEqualsASpreadsheetsAndStaysSo`.

**Cost.** For a day over 45 days ago, the node reads its events since then.
