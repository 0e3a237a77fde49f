package org.keelrow.protocol.engine;

import java.util.List;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/** How pressing a message is. Answers to claims come before all of these, and need no mail. */
public enum MailClass {
  /** Grants and pings, which cost next to nothing. */
  SIGNALS(8),
  /** Channels and leases, and the steps that protect a contract or end a move. */
  FUNDING(4),
  /** It finishes something on a contract that was begun. */
  FINISHING(2),
  /** It begins something else on a contract. */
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
      case ContractMessage.Propose propose -> of(propose.proposal().changes());
      case ContractMessage.Draft draft -> of(draft.steps());
      case ContractMessage.Request request ->
          Urgency.of(request.ask().step()) == Urgency.PROTECTIVE ? FUNDING : NEW;
      case ContractMessage.Ping ping when ping.wantsReply() -> NEW;
      case ContractMessage _ -> FINISHING;
      case ChannelMessage _, LeaseMessage _ -> FUNDING;
      case CreditMessage.Ask ask ->
          ask.bulk() || ask.role() == CreditMessage.Role.COUNTERPARTY ? NEW : FUNDING;
      case CreditMessage _ -> SIGNALS;
    };
  }

  /** A lease is armed before its move is proposed, and holds the stakes until that is read. */
  private static MailClass of(List<Step> proposed) {
    for (Step step : proposed) {
      if (step.kind() == Step.Kind.MOVE || Urgency.of(step) == Urgency.PROTECTIVE) {
        return FUNDING;
      }
    }
    return NEW;
  }
}
