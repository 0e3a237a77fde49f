# read-11: an account that listed another node's identity held up that node's ends

**Found by** a model that read 0.5.0's journal. It was shown in a unit test, and not on real processes.

**How it showed.** Sixty-four rounds to a silent account that listed another node's identity left no place for that node's real ends, until the rounds
were given up after eight blocks. It cost time and no money.

**Cause.** Ends shared a line of credit by the identity in their listings, which anyone can copy.

**Fix.** An end has a line of its own until its mail has come over a connection with the identity that it lists. The node notes that where it checks
the connection, since by the time that a party reads the mail the listing may have changed.

**Test.** `CreditsTest.anAccountThatListsAnotherNodesIdentityHoldsUpNoEndOfThatNode`, in `protocol`, failed before. `endsThatWereHeardFromOneNodeShareItsCredit`
holds the other side. `InboundTest`, in `node`, sends the mail over real connections, and one of its two cases failed when the node noted nothing.

**Cost.** After a start, each end that has not been heard yet may have 64 rounds under way, within the limits of the node's own line and the hubs'. So
a first burst to many ends of one node can be larger than before. The node keeps one entry for each account that has written to it.

**Large bad requests.** A model sent one token's large bad requests, and another token's marks went from 19 ms to 653 ms. That was one run with no
control, and the senders shared the node's cores, so this half is neither shown nor ruled out.
