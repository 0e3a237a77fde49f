package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.node.api.MadeUpHistory.DAYS;
import static org.keelrow.node.api.MadeUpHistory.dateOf;

import com.google.protobuf.Descriptors;
import com.google.protobuf.DynamicMessage;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import io.grpc.stub.ClientCalls;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.results.DeskBook;
import org.keelrow.node.api.results.ReportRoom;

/** What a query keeps in the heap follows the live book, and not the party's history. */
@Isolated
@Timeout(900)
class LongHistoryTest extends ScriptedApiTestBase {
  private static final int ROUNDS = 80_000;
  private static final int EVENTS_A_LOOK = 120_000;

  /** Books get a quarter of this, and the most that a query may keep is about 40 bytes an event. */
  private static final long HEAP_BYTES = 24 << 20;

  private static final long MOST_KEPT = 18 << 20;

  @Override
  ApiLimits limits() {
    ApiLimits usual = ApiLimits.DEFAULT;
    return new ApiLimits(
        HEAP_BYTES,
        usual.strangers(),
        usual.connections(),
        usual.unpaidCalls(),
        usual.pingGap(),
        usual.certificateGap(),
        usual.requestLimit().multipliedBy(10));
  }

  /** The calls come from the schema, so a new report is tried too. */
  @Test
  void noReportOrListingKeepsTheHistory() {
    MadeUpHistory history = new MadeUpHistory(host, 1, ROUNDS);
    history.runTo(DAYS, 3);
    AtomicLong most = new AtomicLong();
    history.onRead =
        number -> {
          if (number % EVENTS_A_LOOK == EVENTS_A_LOOK - 10) {
            most.accumulateAndGet(liveHeap(), Math::max);
          }
        };
    Map<String, ErrorCode> outcomes = new TreeMap<>();
    for (MethodDescriptor<?, ?> call : KeelrowGrpc.getServiceDescriptor().getMethods()) {
      String name = Objects.requireNonNull(call.getBareMethodName());
      if (!name.matches("(Get|List).*")) {
        continue;
      }
      for (boolean allDays : List.of(false, true)) {
        DynamicMessage query = queryOf(call, allDays);
        if (allDays && query.equals(queryOf(call, false))) {
          continue;
        }
        long before = liveHeap();
        most.set(0);
        String asked = name + (allDays ? " of all days" : "");
        outcomes.put(asked, outcomeOf(call, query));
        assertThat(Math.max(most.get(), liveHeap()) - before).as(asked).isLessThan(MOST_KEPT);
      }
    }
    assertThat(outcomes).doesNotContainValue(ErrorCode.INTERNAL);
    for (String report : List.of("GetBook", "ListProfit", "GetStatement")) {
      assertThat(outcomes)
          .containsEntry(report, ErrorCode.NO_ERROR)
          .containsEntry(report + " of all days", ErrorCode.NO_ERROR);
    }
  }

  @Test
  void aBookIsTheSameWhenTheLastWeeksDoNotFit() {
    new MadeUpHistory(host, 2, ROUNDS).runTo(DAYS, 3);
    var month = BookQuery.newBuilder().setParty("alice").setFrom(dateOf(DAYS - 40));
    BookQuery query = month.setTo(dateOf(DAYS - 10)).setWithDays(true).build();

    assertThat(operator.calls().getBook(query))
        .isEqualTo(
            new DeskBook(
                    host, ScriptedHost.ALICE, new Names(host.directory()), new ReportRoom(1L << 30))
                .report(query, _ -> {}));
  }

  /** Each waits for a client that reads nothing, with all that it has read ahead. */
  @Test
  void aStatementKeepsLittleMoreThanTheMebibyteThatItsTokenPays() throws Exception {
    MadeUpHistory history = new MadeUpHistory(host, 3, ROUNDS);
    history.runTo(DAYS, 3);
    AtomicLong read = new AtomicLong();
    history.onRead = _ -> read.incrementAndGet();
    var calls = client(token("alice", AccessToken.Role.READ_ONLY).getSecret()).calls();
    StatementQuery all = StatementQuery.newBuilder().setParty("alice").build();
    long before = liveHeap();
    try (Context.CancellableContext context = Context.current().withCancellation()) {
      List<Object> begun = new ArrayList<>();
      while (context.call(() -> begin(() -> calls.getStatement(all), begun))) {
        assertThat(begun).hasSizeLessThan(100);
      }
      for (long seen = -1; seen != read.get(); Thread.sleep(500)) {
        seen = read.get();
      }
      assertThat(begun).isNotEmpty();
      assertThat(liveHeap() - before).isLessThan(begun.size() * (3L << 19));
    }
  }

  private static boolean begin(Supplier<Iterator<?>> call, List<Object> begun) {
    try {
      var chunks = call.get();
      return chunks.hasNext() && begun.add(chunks);
    } catch (StatusRuntimeException refused) {
      assertThat(Errors.codeOf(refused)).isEqualTo(ErrorCode.OVERLOADED);
      return false;
    }
  }

  private static DynamicMessage queryOf(MethodDescriptor<?, ?> call, boolean allDays) {
    var schema = (ProtoMethodDescriptorSupplier) Objects.requireNonNull(call.getSchemaDescriptor());
    Descriptors.Descriptor type = schema.getMethodDescriptor().getInputType();
    Map<String, Object> values =
        allDays
            ? Map.of("party", "alice", "from", dateOf(1), "with_days", true)
            : Map.of("party", "alice");
    DynamicMessage.Builder query = DynamicMessage.newBuilder(type);
    for (Descriptors.FieldDescriptor field : type.getFields()) {
      if (values.get(field.getName()) instanceof Object value
          && field.getDefaultValue().getClass() == value.getClass()) {
        query.setField(field, value);
      }
    }
    return query.build();
  }

  private <Q> ErrorCode outcomeOf(MethodDescriptor<Q, ?> call, DynamicMessage query) {
    try {
      ClientCalls.blockingServerStreamingCall(
              operator.calls().getChannel(),
              call,
              operator.calls().getCallOptions(),
              call.parseRequest(query.toByteString().newInput()))
          .forEachRemaining(_ -> {});
      return ErrorCode.NO_ERROR;
    } catch (StatusRuntimeException refused) {
      return Errors.codeOf(refused);
    }
  }

  private static long liveHeap() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }
}
