# read-11: an account that lists another node's identity holds up that node's ends (open)

**Found by** a model that read 0.5.0's journal.

**Credits.** Ends share a line of credit by the identity in their listings, which anyone can copy. Sixty-four rounds to a silent account that lists
another node's identity leave no place for that node's real ends, until the rounds are given up after eight blocks. It costs time and no money.
`CreditsTest.anAccountThatListsAnotherNodesIdentityHoldsUpNoEndOfThatNode`, in `protocol`, is expected to fail. It was not shown on real processes.

**Not yet tried.** Let an account share its node's line only once it has been heard from under its present listing.

**Large bad requests.** A model sent one token's large bad requests, and another token's marks went from 19 ms to 653 ms. That was one run with no
control, and the senders shared the node's cores, so this half is neither shown nor ruled out.
