package org.keelrow.node.api.common;

import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.keelrow.api.RequestIds;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;
import org.keelrow.node.Host;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Command.Update.AgeBy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.party.Views;

/**
 * Works out the age of a mark whose client gives none. A party forgets its marks soon, and needs
 * the age to tell a forgotten one from a new one. So the height of the first try is saved under an
 * id of its own, which is kept as long as any request.
 */
public record MarkAges(Host host) {
  /** Longer than a client's id may be, so that the two never meet. */
  private static final String ID_PREFIX = "first-try/".repeat(11);

  /** Raw operations count, since other rules may have marks too. */
  public static boolean mayBeMark(Request request) {
    Operation operation = request.getUpdate().getOperation();
    return operation.hasMark() || operation.hasRaw();
  }

  public static boolean isNeededFor(Request request) {
    return !request.hasAgeMs() && mayBeMark(request);
  }

  /** Whether a mark has had an earlier try that the party may no longer know by its digest. */
  public static boolean mayBeForgotten(Request request, Views views) {
    String id = request.getRequestId();
    return hasRecord(id, views)
        || views.mayForgetMarkAfter(Math.max(request.getAgeMs(), RequestIds.ageMs(id).orElse(0)));
  }

  /** Whether a request has a record, or is a mark whose first try has. */
  public static boolean hasRecord(String requestId, Views views) {
    return views.knows(requestId) || views.knows(ID_PREFIX + requestId);
  }

  /** Where the age is from, if the request gives one. */
  public static AgeBy sourceOf(Request request) {
    if (!mayBeMark(request)) {
      return AgeBy.NOT_A_MARK;
    }
    return RequestIds.ageMs(request.getRequestId()).isPresent() ? AgeBy.ID : AgeBy.CLIENT;
  }

  /**
   * The callback gets one reply, on any thread.
   *
   * @param asked says who asks, since a raw operation may be no mark
   */
  public void submit(
      int account,
      String requestId,
      Command.Update mark,
      Urgency urgency,
      UnaryOperator<Command> asked,
      Consumer<Reply> callback) {
    host.offer(
        account,
        ID_PREFIX + requestId,
        new Command.FirstTry(host.health().height()),
        urgency == Urgency.BULK ? Urgency.ORDINARY : urgency,
        reply -> {
          if (reply instanceof Reply.Done first) {
            long blocks = host.health().height() - first.number();
            long ageMs = blocks * host.network().params().blockMs();
            OptionalLong byId = RequestIds.ageMs(requestId);
            var aged =
                byId.isPresent()
                    ? mark.aged(Math.max(ageMs, byId.getAsLong()), AgeBy.ID)
                    : mark.aged(ageMs, AgeBy.HOST);
            host.offer(account, requestId, asked.apply(aged), urgency, callback);
          } else {
            callback.accept(reply);
          }
        });
  }
}
