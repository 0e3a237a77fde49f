# Listings without indexes

**Problem.** Any page must take under a second for a hub with 400,000 leases or a desk with 50,000 contracts. Records are
on disk in order of address. An index for each filter would add writes to every open, renewal and mark, so we did not build one.

**Design.** A page scans for at most 400 ms and returns where it stopped, even if it found nothing. Totals and the
calendar come from the party's running tally. Interest keeps its sums and reads only new events. Positions scan every contract,
because each mark changes them.

**Measured** through the API over loopback, three calls each, with a whole network in one JVM and every contract
opened through the protocol between one pair of traders. Other work kept the 32-core machine at a load of 60 or more.

| call | 50,000 contracts | 400,000 contracts |
|---|---|---|
| 100 leases | 21 to 53 ms | 10 to 29 ms |
| 10,000 leases | 97 to 163 ms | 142 to 187 ms |
| the same as JSON | 285 to 800 ms | 289 to 384 ms |
| 10,000 contracts | 263 to 470 ms | 229 to 252 ms |
| leases, with a filter that matches none | 140 to 234 ms, all scanned | 408 to 412 ms, about 30% scanned |
| summary, calendar, first page of locked money | 7 to 45 ms | 5 to 11 ms |
| interest: first call, later calls | 74 ms, 11 to 19 ms | 203 ms, 5 to 7 ms |
| positions | 192 to 322 ms | 947 to 1,668 ms |
| a whole statement, streamed (100,008 and 800,008 rows) | 396 to 604 ms | 2,329 to 2,749 ms |

Positions grow with the book, and pass a second at about 300,000 contracts on one desk.

**A filter that matches little.** On separate processes, a search of 400,000 leases that found none took three pages and 844 to
1,111 ms in all, on a crowded machine. Answering from the party's counts would help only when the count is zero, and an index would
cost every write. Addresses are hashes, so the book can be cut into equal parts with no lookup: after 4,096 records show that the
page will not fill soon, four parts are read side by side. The same search then took 339 ms on six quieter cores, so the gain is
not measured alone. It costs four cores for that time; marks beside such a search kept their median, and their worst went from 15 to 45 ms.

**A hub's search by a contract's id** is such a scan. On a store of 400,000 copies of one real lease, with the machine crowded, it took 853 ms the first time
and then 306 to 379 ms, for 1.2 s of CPU. A search by the lease's own id took under 2 ms. An index would add a write to every open to save a person a third of a second, so there is none.

**Statements once events have been dropped.** Running balances are sums of events, which are kept for 45 lease lengths.
After that the opening balance is the present balance less all changes since. A channel's record and the events cannot
be read at one instant, so a reading is taken again if an event on that channel came in between.

## The console in 0.7.0

- Each panel refreshes every second. If its answers are slow, it waits five times as long as they take, so a large book slows the page and not the
  node. A hidden tab asks for nothing.
- If the node stops answering, the page dims under a warning within about 4 s. It also dims while the node is not ready or is behind the ledger. A
  single panel dims if its own answer fails or is late.
- A pending command, such as one that needs the other end's approval, leaves a notice on the page. The console keeps asking, and then says how the
  command ended. **Do not enter it again, since that would be a second request.** Bad news stays until you close it or sign out. A
  contract's page lists its rejections, with their reasons.
- A reload keeps that notice, and the same command is refused until the first has ended. A form names its party, and closes when you leave its page.
- A hub forgets a lease soon after its last deadline. You can then find its repayments by the lease's id, but no longer by the contract's.
- Type amounts as `1,250.50`, and prices for one day, tonne or container. Settle and Unwind show the amount as you type, and a price that is
  [far from the market](../docs/desk.md#running-and-ending-a-contract) needs a tick.
- A party knows the money locked in its own channels only. The rest of a contract's path is drawn from the lease's terms.
- The token decides which parties and buttons appear, and the party menu lists the first 1,000.
