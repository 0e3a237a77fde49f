package org.keelrow.protocol.engine;

import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/** How pressing a message is. Answers to claims come before all of these, and need no mail. */
public enum MailClass {
  /** Grants and pings, which cost next to nothing. */
  SIGNALS(8),
  /** Channels and leases: repayments, renewals and payouts. */
  FUNDING(4),
  /** It finishes something on a contract that was begun. */
  FINISHING(2),
  /** It begins something on a contract. */
  NEW(1);

  private final int share;

  MailClass(int share) {
    this.share = share;
  }

  /** Its part of the reading while other classes wait too. */
  public int share() {
    return share;
  }

  /** An ask for credit waits with the mail that it is about, and so measures that queue. */
  public static MailClass of(Message message) {
    return switch (message) {
      case ContractMessage.Propose _, ContractMessage.Draft _, ContractMessage.Request _ -> NEW;
      case ContractMessage.Ping ping when ping.wantsReply() -> NEW;
      case ContractMessage _ -> FINISHING;
      case ChannelMessage _, LeaseMessage _ -> FUNDING;
      case CreditMessage.Ask ask ->
          ask.bulk() || ask.role() == CreditMessage.Role.COUNTERPARTY ? NEW : FUNDING;
      case CreditMessage _ -> SIGNALS;
    };
  }
}
