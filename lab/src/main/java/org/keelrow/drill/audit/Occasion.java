package org.keelrow.drill.audit;

/** When the network is inspected. Each occasion asks for more than the one before. */
enum Occasion {
  /** Pots may be unjudged, and the proxies of closed channels unpaid. */
  AFTER_PHASES,

  /** Every pot has been judged, and every proxy of a closed channel that is worth a cent paid. */
  JUDGED,

  /** All money is in ledger accounts. */
  CASHED_OUT
}
