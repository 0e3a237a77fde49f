package org.keelrow.node.api.commands;

import java.util.LinkedHashMap;
import java.util.Map;
import org.keelrow.api.v1.Choices;
import org.keelrow.api.v1.Choices.Choice;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.access.TradingLimits;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Notes;
import org.keelrow.node.api.common.Tries;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;

/**
 * Keeps what a client chose for a request's first try. Each choice is saved under a request id of
 * its own, so the first value stands, and for as long as any request is kept.
 */
public record KeptChoices(Host host, Tries<?> tries, int account, Caller caller) {
  /** Longer than a client's id may be, so that the two never meet. */
  private static final String ID_PREFIX = "choice/".repeat(15);

  private static final long DIGEST = Views.digestOf(keeping("", Hash.ZERO));

  /** Blocks until the values are saved. */
  public Choices keep(Choices asked) {
    String requestId = RequestChecks.requestId(asked.getRequestId());
    Map<String, Command> given = new LinkedHashMap<>();
    for (Choice choice : asked.getChoicesList()) {
      String id = idOf(requestId, choice);
      if (!choice.getValue().isEmpty()) {
        given.putIfAbsent(id, keeping(requestId, Inputs.hash("value", choice.getValue())));
      }
    }
    new Notes(host, account).tryAll(given);
    Views views = host.views(account);
    Choices.Builder kept = asked.toBuilder().setKnown(tries.knows(account, requestId, views));
    for (Choice.Builder choice : kept.getChoicesBuilderList()) {
      Reply first = views.outcome(idOf(requestId, choice.build()), DIGEST, Hash.ZERO);
      choice.setValue(first instanceof Reply.Done done ? done.subject().toString() : "");
    }
    return kept.build();
  }

  /** A token with a limit must not choose for any other, whose request ids it could guess. */
  private String idOf(String requestId, Choice choice) {
    String owner = TradingLimits.applyTo(caller) ? caller.token().getId() : "";
    return ID_PREFIX + Inputs.hash("name", choice.getName()) + owner + "/" + requestId;
  }

  private static Command.FirstMeaning keeping(String requestId, Hash value) {
    return new Command.FirstMeaning(requestId, value, Blob.EMPTY);
  }
}
