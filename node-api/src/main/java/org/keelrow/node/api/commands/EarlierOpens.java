package org.keelrow.node.api.commands;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.ForwardRules;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.PortfolioRules;
import org.keelrow.rules.PortfolioTerms;

/**
 * A typed forward meant {@code forward.1} to 0.4.0, and a typed portfolio means {@code portfolio.1}
 * until the ledger is upgraded. So a later repeat looks like another request. Told that it had
 * failed, its sender would open the trade a second time.
 */
final class EarlierOpens {
  private EarlierOpens() {}

  /**
   * The form in which the party knows this id, or is about to, if that is the earlier one.
   *
   * @param underWay the id's try that has no reply yet, looked up before the records are read
   */
  static Command.Open asTaken(
      Views saved, @Nullable Command underWay, String requestId, Command.Open open) {
    return (ForwardRules.isForward(open.rules()) || open.rules().equals(PortfolioRules.NAME_2))
            && (underWay != null || saved.knows(requestId))
            && asFirstSent(open) instanceof Command.Open earlier
            && ((underWay instanceof Command.Open first
                    && Views.digestOf(first) == Views.digestOf(earlier))
                || saved.outcome(requestId, Views.digestOf(earlier), Hash.ZERO) != null)
        ? earlier
        : open;
  }

  /** Null for terms that {@code forward.1} cannot hold, which 0.4.0 never took. */
  private static Command.@Nullable Open asFirstSent(Command.Open open) {
    boolean isForward = ForwardRules.isForward(open.rules());
    Blob params;
    try {
      params =
          isForward
              ? ForwardTerms.of(open.params()).with(null).toBlob()
              : PortfolioTerms.of(open.params()).under(1).toBlob();
    } catch (Refused | Malformed _) {
      return null;
    }
    return new Command.Open(
        open.peer(),
        isForward ? ForwardRules.NAME : PortfolioRules.NAME,
        params,
        open.reference(),
        open.route(),
        open.scope(),
        open.confirmed(),
        open.limit());
  }
}
