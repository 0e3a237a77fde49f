# Ids that clients choose

## The problem

A party knows a request by 64 bits of a hash of its id, and its command by 64 bits of another. A client finds two that are alike in half a minute. In 0.9.0 that gave a stolen token its limit back, as often as it
liked ([wire-6](bugs/wire-6.md), [wire-7](bugs/wire-7.md)). The fix had to hold before a new edition is in force, so 0.9.0 must read all that it writes.

## The options

These were weighed by argument. None of the losers was built.

| option | why not |
|---|---|
| Ids of 256 bits | A request's id is also its step's id, which is signed and sent. It would protect nobody before edition 6. |
| A secret in the hash | Ids would change at the upgrade, so a repeat would act twice. |
| Only refuse the second of two like requests | The node's own steps have ids too, which follow from a contract's address. A client can choose an open and a request so that those meet, and the own step's failure would give back the count. |
| Never give a count back | A deal that the other end rejects would use up the day's limit. |
| Keep the count in the request's record | A start would have to read every request to find the day's counts, and 0.9.0 would not see them. |
| **A count takes a free place, and names its step by a whole digest** | Chosen. No id can replace a count, whatever else goes wrong. The name is dropped once the step is done. |

The second of two like requests is refused as well, by 64 more bits in the record. Without that it could write its failure into the first one's record, and the audit trail would call a deal failed that was made.
Both additions are at the ends of their records, where 0.9.0 stops reading. If it writes such a record again they are lost: the count then lasts its whole day, and the request is known by 64 bits.

Counts of what passes with no approval now follow the same rule as a trading token's, so a deal that fails no longer uses up the day's amount. A transfer's count is never given back.

## The check

`ChosenIdsTest` loads the party's classes with every id cut to eight bits, so the product needs no switch for it. Its first version ran for 200 blocks and saw the limit passed. The simulator's day has 144.
