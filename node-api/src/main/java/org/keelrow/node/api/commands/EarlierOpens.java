package org.keelrow.node.api.commands;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.ForwardRules;
import org.keelrow.rules.ForwardTerms;

/**
 * A typed forward meant {@code forward.1} to 0.4.0, so its repeat looks like another request. Told
 * that it had failed, its sender would open the trade a second time.
 */
final class EarlierOpens {
  private EarlierOpens() {}

  /**
   * The second try cannot open anything, since its id is known to be in use.
   *
   * @param meant is told which form the replies are about, since each has its own contract's id
   */
  static void submit(
      BiConsumer<Command, Consumer<Reply>> party,
      Command.Open open,
      Consumer<Command.Open> meant,
      Consumer<Reply> callback) {
    Command.Open earlier = asFirstSent(open);
    party.accept(
        open,
        reply -> {
          if (earlier != null && isReused(reply)) {
            meant.accept(earlier);
            party.accept(
                earlier,
                second -> {
                  meant.accept(isReused(second) ? open : earlier);
                  callback.accept(second);
                });
          } else {
            callback.accept(reply);
          }
        });
  }

  private static boolean isReused(Reply reply) {
    return reply instanceof Reply.Failed failed && failed.code() == Refusal.REQUEST_REUSED;
  }

  /** Null for terms that {@code forward.1} cannot hold, which 0.4.0 never took. */
  private static Command.@Nullable Open asFirstSent(Command.Open open) {
    ForwardTerms terms;
    try {
      terms = ForwardTerms.of(open.params()).with(null);
    } catch (Refused | Malformed _) {
      return null;
    }
    return new Command.Open(
        open.peer(),
        ForwardRules.NAME,
        terms.toBlob(),
        open.reference(),
        open.route(),
        open.scope());
  }
}
