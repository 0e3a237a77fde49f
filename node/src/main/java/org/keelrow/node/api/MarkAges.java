package org.keelrow.node.api;

import java.util.function.Consumer;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;
import org.keelrow.node.Host;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.rules.Refusal;

/**
 * Works out the age of a mark whose client gives none. A party forgets its marks soon, and needs
 * the age to tell a forgotten one from a new one. It keeps a refusal as long as any request, and
 * repeats the first one's words. So the height of the first try is saved as a refusal's words,
 * under an id of its own.
 */
record MarkAges(Host host) {
  /** Longer than a client's id may be, so that the two never meet. */
  private static final String ID_PREFIX = "first-try/".repeat(11);

  /** Raw operations count, since other rules may have marks too. */
  static boolean isNeededFor(Request request) {
    Operation operation = request.getUpdate().getOperation();
    return !request.hasAgeMs() && (operation.hasMark() || operation.hasRaw());
  }

  /** The callback gets one reply, on any thread. */
  void submit(int account, String requestId, Command.Update mark, Consumer<Reply> callback) {
    long height = host.health().height();
    var stamp = new Reply.Failed(Refusal.TOO_OLD, Long.toString(height));
    host.submit(
        account,
        ID_PREFIX + requestId,
        new Command.Refuse(stamp, Blob.EMPTY),
        reply -> {
          if (reply instanceof Reply.Failed first && first.code() == stamp.code()) {
            long blocks = host.health().height() - Long.parseLong(first.detail());
            long ageMs = blocks * host.network().params().blockMs();
            var aged = mark.aged(ageMs);
            host.submit(account, requestId, aged, callback);
          } else {
            callback.accept(reply);
          }
        });
  }
}
