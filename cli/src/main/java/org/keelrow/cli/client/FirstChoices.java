package org.keelrow.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.Choices;
import org.keelrow.api.v1.Choices.Choice;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.protocol.crypto.Hash;

/**
 * What the first run under a request id worked out from the state that it found. The node keeps
 * that before anything is sent, so that every later run makes the same request.
 */
final class FirstChoices {
  /** Saved by every run that keeps anything, so a new id needs no other look-up. */
  private static final String BEGUN = "begun";

  private static final int MOST_IN_A_CALL = 64;

  private final Session session;
  private final String requestId;
  private final Map<String, Hash> chosen = new HashMap<>();
  private final List<Choice> unsaved = new ArrayList<>();
  private final Earlier earlier;

  /** What went before this run under its id. */
  enum Earlier {
    NOTHING,
    /** A run whose choices are kept. */
    KEPT,
    /** Perhaps a request whose choices are not: an older release's, or another client's. */
    UNKNOWN
  }

  /** Asks the node, unless the id has just been made. */
  FirstChoices(Session session, String requestId, boolean isNew) {
    this.session = session;
    this.requestId = requestId;
    if (isNew) {
      earlier = Earlier.NOTHING;
    } else {
      Choices found = lookUp(BEGUN);
      earlier =
          !found.getChoices(0).getValue().isEmpty()
              ? Earlier.KEPT
              : found.getKnown() ? Earlier.UNKNOWN : Earlier.NOTHING;
    }
    if (earlier == Earlier.NOTHING) {
      unsaved.add(choice(BEGUN, Hash.ZERO.toString()));
    }
  }

  Earlier earlier() {
    return earlier;
  }

  /**
   * @param name holds all that was typed and that the value depends on
   * @param now is asked only if no run has chosen before
   */
  Hash choose(String name, Supplier<Hash> now) {
    Hash value = chosen.get(name);
    if (value == null) {
      String kept = earlier == Earlier.KEPT ? lookUp(name).getChoices(0).getValue() : "";
      value = kept.isEmpty() ? now.get() : Hash.parse(kept);
      if (kept.isEmpty() && earlier != Earlier.UNKNOWN) {
        unsaved.add(choice(name, value.toString()));
      }
      chosen.put(name, value);
    }
    return value;
  }

  /** Says whether this run's choices are those that stand. Another run may have come between. */
  boolean save() {
    try {
      for (List<Choice> some : Lists.partition(unsaved, MOST_IN_A_CALL)) {
        if (!call(some).getChoicesList().equals(some)) {
          return false;
        }
      }
    } catch (StatusRuntimeException refused) {
      // Such a token's command is refused too, which names the role and is in the audit trail.
      if (Errors.codeOf(refused) != ErrorCode.FORBIDDEN) {
        throw refused;
      }
    }
    unsaved.clear();
    return true;
  }

  private Choices lookUp(String name) {
    return call(List.of(choice(name, "")));
  }

  private Choices call(List<Choice> choices) {
    var asked = Choices.newBuilder().setParty(session.party()).setRequestId(requestId);
    return session.calls().keepChoices(asked.addAllChoices(choices).build());
  }

  private static Choice choice(String name, String value) {
    String digest = Hash.of(name.getBytes(UTF_8)).toString();
    return Choice.newBuilder().setName(digest).setValue(value).build();
  }
}
