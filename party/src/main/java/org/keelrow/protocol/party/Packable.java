package org.keelrow.protocol.party;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.party.contract.EndedContract;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.party.lease.EndedLeases;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Records that are only history, and that may leave a party's live records together. Its money and
 * its defence need none of them, so it can start before its {@link Archive} has arrived.
 *
 * @param records the one that they belong to comes first
 * @param events those in it, if it is a record of events
 * @param since they may leave after this height
 * @param expiry after this height nobody needs them
 */
public record Packable(List<Write> records, List<Event> events, long since, long expiry) {
  public byte[] key() {
    return records.getFirst().key();
  }

  public boolean isDue(long height) {
    return since < height && height < expiry;
  }

  public int account() {
    return Records.account(key());
  }

  /** Tells history from what must stay, on any thread. */
  public record Finder(Store live, Params params, RuleBook rules) {
    /** Clients read the newest most, and a burst of work should be over before it is packed. */
    private static final long WINDOWS_LIVE = 15;

    /**
     * Null for a record that must stay.
     *
     * @param lastEvent the party's, whose record stays so that a start finds where its events end
     */
    public @Nullable Packable find(Write record, long lastEvent) {
      byte[] key = record.key();
      byte[] value = Objects.requireNonNull(record.value());
      return switch (Records.kind(key)) {
        case EVENTS -> ofEvents(record, Journal.decode(value), lastEvent);
        case REQUEST -> ofRequest(record, RequestState.decode(0, value));
        case LEASE ->
            ofLease(
                record,
                EndedLeases.horizonOf(Records.account(key), Records.address(key), value, params));
        case CONTRACT ->
            ofContract(
                record,
                EndedContract.in(
                    live,
                    Records.account(key),
                    Records.address(key),
                    value,
                    rules,
                    new Margins(params)));
        default -> null;
      };
    }

    private @Nullable Packable ofEvents(Write record, List<Event> events, long lastEvent) {
      long since = events.getLast().height() + young();
      return events.getLast().number() < lastEvent
          ? new Packable(List.of(record), events, since, Long.MAX_VALUE)
          : null;
    }

    /** A pending one must be found when its outcome comes, which waits for no archive. */
    private @Nullable Packable ofRequest(Write record, RequestState request) {
      boolean hidesAnother =
          live.archive().get(record.key()) instanceof byte[] packed
              && RequestState.decode(0, packed).command != request.command;
      if (request.isBrief() || request.isPending() || hidesAnother) {
        return null;
      }
      OptionalLong from = request.keptFrom(live, Records.account(record.key()));
      return from.isEmpty()
          ? null
          : new Packable(
              List.of(record),
              List.of(),
              from.getAsLong() + young(),
              from.getAsLong() + params.retention());
    }

    private @Nullable Packable ofLease(Write record, OptionalLong horizon) {
      return horizon.isEmpty()
          ? null
          : new Packable(
              List.of(record),
              List.of(),
              horizon.getAsLong(),
              new Margins(params).papersUntil(horizon.getAsLong()));
    }

    /** The record of an open stays pending, since its outcome is the contract. */
    private @Nullable Packable ofContract(Write record, @Nullable EndedContract contract) {
      if (contract == null) {
        return null;
      }
      List<Write> records = new ArrayList<>(List.of(record));
      for (byte[] key : contract.otherKeys()) {
        if (live.get(key) instanceof byte[] value) {
          records.add(new Write(key, value));
        }
      }
      return new Packable(records, List.of(), contract.horizon(), contract.keptUntil());
    }

    private long young() {
      return Math.min(WINDOWS_LIVE * params.window(), params.lease());
    }
  }
}
