package org.keelrow.ledger.wire;

import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;

/** Submissions that queue apart on their way in, so that a flood of one delays no other. */
public enum Traffic {
  TRANSACTIONS,

  LEASE_ANSWERS,
  OTHER_ANSWERS;

  public static Traffic of(Submission submission) {
    return switch (submission) {
      case Tx _ -> TRANSACTIONS;
      case Answer.OnLease _ -> LEASE_ANSWERS;
      case Answer _ -> OTHER_ANSWERS;
    };
  }
}
