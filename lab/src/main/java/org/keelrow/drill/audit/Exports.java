package org.keelrow.drill.audit;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelPage;
import org.keelrow.api.v1.ChannelQuery;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.drill.run.Threads;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;

/** What parties hold, read through the client API. Every method blocks, and any thread may call. */
public final class Exports {
  private static final int PAGE = 1000;
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final IntFunction<KeelrowGrpc.KeelrowBlockingStub> nodes;
  private final Duration patience;

  /** A call that fails in passing is repeated for so long, and then its failure is thrown. */
  public Exports(IntFunction<KeelrowGrpc.KeelrowBlockingStub> nodes, Duration patience) {
    this.nodes = nodes;
    this.patience = patience;
  }

  /** Decodes a document, unless the party has none. */
  public static <T> @Nullable T decode(ByteString document, Function<In, T> reader) {
    return document.isEmpty() ? null : In.decode(document.toByteArray(), reader);
  }

  /** Null while that is the unsigned version 0. */
  public static @Nullable Cosigned<ChannelVersion> channelVersion(Channel channel) {
    return decode(
        channel.getDocuments().getSigned(), in -> Cosigned.read(in, ChannelVersion::read));
  }

  /** Does a blocking job for each item, two to a core, and throws the first failure. */
  public static <T> void inParallel(Collection<T> items, Consumer<T> job) {
    inParallel(items, 0, job);
  }

  /** The same with so many at a time, if that is more. */
  static <T> void inParallel(Collection<T> items, int atATime, Consumer<T> job) {
    ExecutorService pool =
        Executors.newFixedThreadPool(
            Math.max(atATime, 2 * Runtime.getRuntime().availableProcessors()),
            Thread.ofVirtual().factory());
    try {
      items.stream()
          .map(item -> pool.submit(() -> job.accept(item)))
          .toList()
          .forEach(done -> Threads.blocking(done::get));
    } finally {
      pool.shutdownNow();
    }
  }

  public List<Channel> channels(int party) {
    List<Channel> all = new ArrayList<>();
    ChannelQuery.Builder query =
        ChannelQuery.newBuilder()
            .setParty(Integer.toString(party))
            .setPageSize(PAGE)
            .setWithDocuments(true);
    do {
      ChannelPage page = ask(party, node -> node.listChannels(query.build()));
      all.addAll(page.getChannelsList());
      query.setPageToken(page.getNextPageToken());
    } while (!query.getPageToken().isEmpty());
    return all;
  }

  /** Visits the leases that pass the filter, for as long as the visitor returns true. */
  public void leases(int party, LeaseQuery filter, Predicate<Lease> visitor) {
    LeaseQuery.Builder query =
        filter.toBuilder()
            .setParty(Integer.toString(party))
            .setPageSize(PAGE)
            .setWithDocuments(true);
    LeasePage page;
    do {
      page = ask(party, node -> node.listLeases(query.build()));
      query.setPageToken(page.getNextPageToken());
    } while (page.getLeasesList().stream().allMatch(visitor) && !query.getPageToken().isEmpty());
  }

  public Optional<Lease> lease(int party, Hash address) {
    return find(party, node -> node.getLease(named(party, address)));
  }

  public Optional<Contract> contract(int party, Hash address) {
    return find(party, node -> node.getContract(named(party, address)));
  }

  void contracts(int party, Consumer<Contract> visitor) {
    ContractQuery.Builder query =
        ContractQuery.newBuilder().setParty(Integer.toString(party)).setPageSize(PAGE);
    do {
      ContractPage page = ask(party, node -> node.listContracts(query.build()));
      page.getContractsList().forEach(visitor);
      query.setPageToken(page.getNextPageToken());
    } while (!query.getPageToken().isEmpty());
  }

  /** Visits the events after a cursor, up to the present, and returns the new cursor. */
  long events(int party, long after, Consumer<PartyEvent> visitor) {
    EventQuery.Builder query =
        EventQuery.newBuilder().setParty(Integer.toString(party)).setPageSize(PAGE).setAfter(after);
    EventPage page;
    do {
      page = ask(party, node -> node.listEvents(query.build()));
      page.getEventsList().forEach(visitor);
      query.setAfter(page.getCursor());
    } while (page.getEventsCount() == PAGE);
    return query.getAfter();
  }

  private static ObjectQuery named(int party, Hash address) {
    return ObjectQuery.newBuilder()
        .setParty(Integer.toString(party))
        .setId(address.toString())
        .setWithDocuments(true)
        .build();
  }

  private <T> Optional<T> find(int party, Function<KeelrowGrpc.KeelrowBlockingStub, T> call) {
    try {
      return Optional.of(ask(party, call));
    } catch (StatusRuntimeException failure) {
      if (Errors.codeOf(failure) == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  private <T> T ask(int party, Function<KeelrowGrpc.KeelrowBlockingStub, T> call) {
    long started = System.nanoTime();
    while (true) {
      try {
        return call.apply(nodes.apply(party));
      } catch (StatusRuntimeException failure) {
        if (!Errors.isTransient(Errors.codeOf(failure))
            || System.nanoTime() - started >= patience.toNanos()) {
          throw failure;
        }
        Threads.sleep(PAUSE);
      }
    }
  }
}
