package org.keelrow.cli.client;

import com.google.common.cache.CacheBuilder;
import io.grpc.StatusRuntimeException;
import java.util.Map;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.cli.text.Words;

/** Names what an event is about by its contract's reference, and by an id only if there is none. */
final class EventSubjects {
  private static final int MOST_KEPT = 10_000;

  private final Session session;

  /** By the id of a contract or a lease. */
  private final Map<String, String> references =
      CacheBuilder.newBuilder().maximumSize(MOST_KEPT).<String, String>build().asMap();

  EventSubjects(Session session) {
    this.session = session;
  }

  String nameOf(PartyEvent event) {
    String id = event.getSubject();
    if (event.hasTrade()) {
      references.put(id, event.getTrade().getReference());
    }
    String reference =
        id.isEmpty() || event.hasChannel()
            ? references.getOrDefault(id, "")
            : references.computeIfAbsent(id, this::lookUp);
    return reference.isEmpty() ? Words.id(id) : reference;
  }

  /** It may be a lease's id, or that of a contract which the node no longer has. */
  private String lookUp(String id) {
    try {
      var query = ObjectQuery.newBuilder().setParty(session.party()).setId(id).build();
      return session.calls().getContract(query).getReference();
    } catch (StatusRuntimeException unknown) {
      return "";
    }
  }
}
