package org.keelrow.check.judge;

/** What a client is promised. docs/internals/promise-check.md says where each comes from. */
public enum Promise {
  RECOVERS("every process comes back, and everyone can cash out"),
  RESOLVES("a pending request ends as done or failed"),
  REPEATS("every try of a request ends the same way"),
  REFUSES("bad input and reused ids are refused, and no call fails unexplained"),
  ONE_HISTORY("both ends see one state for each version"),
  EXACTLY_ONCE("each state is that of the done requests, once each, and of no failed one"),
  KEPT("no confirmed version or setting is lost"),
  NEVER_BACK("reads never go back"),
  CONSENT("what needs approval happens only with it, and never once it is withdrawn"),
  AS_SEEN("an ask is signed as it was shown, and only on the state that it was made on"),
  TRUST("what is approved with no person stays within the owner's limit"),
  PRICE("hubs charge no more than was accepted, and no lease outlives its contract"),
  QUOTE("an open costs no more than its quote, or the rate that it named"),
  EVENTS("events have no gaps and never change"),
  STATEMENTS("statements agree with the events and the balances"),
  ROWS("a statement's row never changes, and a block has one time"),
  BOOKS("a statement's columns add up, and each trade is booked at what it gained"),
  FUNDS(
      "payments, deposits, withdrawals, new channels and fixings happen once if done, else never"),
  MOVES("a re-route, hand-off or freeze that is done has happened"),
  PAID("each end is paid by its confirmed versions and the fixings that count"),
  BALANCES("final balances are right to the cent, and no hub loses");

  private final String text;

  Promise(String text) {
    this.text = text;
  }

  public String text() {
    return text;
  }
}
