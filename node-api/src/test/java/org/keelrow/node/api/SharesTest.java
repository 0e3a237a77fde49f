package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpRequestWriter;
import com.linecorp.armeria.common.RequestHeaders;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.CommandStream;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.node.api.access.Share;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.crypto.Hash;

/** A token that goes past its share of a 384 MB heap is refused, and the others go on. */
@Timeout(120)
class SharesTest extends ScriptedApiTestBase {
  @Override
  ApiLimits limits() {
    Duration gap = ApiLimits.DEFAULT.pingGap();
    return new ApiLimits(384 << 20, 100, 100, 1000, gap, gap, ApiLimits.DEFAULT.requestLimit());
  }

  @Test
  void watchersThatNeverReadUseUpOnlyTheirOwnTokensShare() throws Exception {
    host.events = LongStream.rangeClosed(1, 2000).mapToObj(SharesTest::event).toList();
    String greedy = token("alice", Role.READ_ONLY).getSecret();
    EventQuery all = EventQuery.newBuilder().setPageSize(10_000).build();
    BlockingQueue<ErrorCode> ends = new LinkedBlockingQueue<>();
    try (ClientFactory deaf = KeelrowClient.connections().build()) {
      var watchers = new KeelrowClient(address(), greedy, deaf).async();
      for (int i = 0; i < 141; i++) {
        watchers.watchEvents(all, new NeverReads(ends));
      }
      // Each that is refused frees a little, so the last of them may leave some room.
      while (statusFor(greedy) != 429) {
        watchers.watchEvents(all, new NeverReads(ends));
        Thread.sleep(50);
      }
      assertReadsAThousand(client(token("alice", Role.READ_ONLY).getSecret()));
      assertMarks(client(token("alice", Role.TRADING).getSecret()));
    }
    awaitCode(ErrorCode.NO_ERROR, greedy);
  }

  @Test
  void manyLargePagesAtOnceAllComeToAClientThatReads() {
    host.events = LongStream.rangeClosed(1, 2000).mapToObj(SharesTest::event).toList();
    KeelrowClient reader = client(token("alice", Role.READ_ONLY).getSecret());
    IntStream.range(0, 30)
        .mapToObj(
            _ ->
                CompletableFuture.runAsync(
                    () -> assertReadsAThousand(reader), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** That is one page, unless its search runs out of time on a busy machine. */
  private static void assertReadsAThousand(KeelrowClient reader) {
    for (long read = 0; read < 1000; ) {
      Stopwatch call = Stopwatch.createStarted();
      EventPage page =
          reader
              .calls()
              .listEvents(EventQuery.newBuilder().setAfter(read).setPageSize(10_000).build());
      read += page.getEventsCount();
      assertThat(page.getEventsCount()).isBetween(call.elapsed().toMillis() < 400 ? 1000 : 0, 1000);
      assertThat(page.getCursor()).isEqualTo(read);
    }
  }

  @Test
  void bodiesThatNeverEndAreCutOffAtTheShare() throws Exception {
    String greedy = token("alice", Role.READ_ONLY).getSecret();
    RequestHeaders headers =
        RequestHeaders.builder(HttpMethod.POST, "/keelrow.v1.Keelrow/ImportBlotter")
            .add("authorization", "Bearer " + greedy)
            .add("content-type", "application/json")
            .build();
    BlockingQueue<String> answers = new LinkedBlockingQueue<>();
    try (ClientFactory own = KeelrowClient.connections().build()) {
      WebClient web = WebClient.builder(address()).factory(own).responseTimeoutMillis(0).build();
      for (int i = 0; i < 3; i++) {
        HttpRequestWriter body = HttpRequest.streaming(headers);
        body.write(HttpData.wrap(new byte[7 << 20]));
        var _ =
            web.execute(body)
                .aggregate()
                .handle(
                    (one, failure) ->
                        answers.add(one == null ? failure.toString() : one.contentUtf8()));
      }
      assertThat(answers.take()).contains("OVERLOADED");
      assertMarks(operator);
    }
    awaitCode(ErrorCode.NO_ERROR, greedy);
  }

  @Test
  void theLargestBlotterFitsAShare() {
    var trader = client(token("alice", Role.TRADING).getSecret()).calls();
    var upload = BlotterUpload.newBuilder().setCsv(ByteString.copyFromUtf8("\n".repeat(8_000_000)));
    assertRefused(ErrorCode.INVALID, () -> trader.importBlotter(upload.build()));
  }

  @Test
  void commandsCountUntilTheyAreAnsweredEvenIfNobodyWaits() throws Exception {
    host.script = _ -> null;
    KeelrowClient greedy = client(token("alice", Role.ADMIN).getSecret());
    Request.Builder large = Request.newBuilder().setRequestId("r").setWaitMs(1);
    for (int i = 0; i < 5000; i++) {
      large
          .getPostFixingsBuilder()
          .addValuesBuilder()
          .setIndex("index-" + i)
          .setDate("2020-01-06")
          .setValue(0);
    }
    int taken = 0;
    Result last;
    do {
      last = greedy.calls().execute(large.setRequestId("large " + taken).build());
      if (last.getCode() == ErrorCode.NO_ERROR) {
        assertThat(++taken).isLessThan(100);
      } else {
        // The audit trail refuses them too, until it has saved the earlier ones.
        assertThat(last.getCode()).isEqualTo(ErrorCode.OVERLOADED);
      }
    } while (!last.getDetail().contains("too many commands under way"));
    Result refused = greedy.calls().execute(mark("").build());
    assertThat(refused.getOutcome()).isEqualTo(Result.Outcome.PENDING);
    assertThat(refused.getCode()).isEqualTo(ErrorCode.OVERLOADED);

    host.script = command -> command instanceof Command.Update ? Reply.Done.with(1) : null;
    assertMarks(client(token("alice", Role.TRADING).getSecret()));
    host.submitted.stream()
        .filter(sent -> sent.command() instanceof Command.PostFixings)
        .forEach(sent -> sent.callback().accept(Reply.Done.with(1)));
    assertMarks(greedy);
  }

  @Test
  void marksThatWaitLeaveRoomForOtherCommands() {
    host.script =
        command -> command.asGiven() instanceof Command.Update ? null : Reply.Done.with(1);
    var calls = client(token("alice", Role.ADMIN).getSecret()).calls();
    AtomicInteger ids = new AtomicInteger();
    Supplier<Request> mark =
        () -> mark("").setRequestId("r" + ids.incrementAndGet()).setWaitMs(1).build();
    try (var desks = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int desk = 0; desk < 32; desk++) {
        desks.execute(
            () -> {
              while (calls.execute(mark.get()).getCode() == ErrorCode.NO_ERROR) {
                // It waits for none of them.
              }
            });
      }
    }
    assertThat(calls.execute(mark.get()).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    Request.Builder transfer = Request.newBuilder().setRequestId("t");
    transfer.getTransferBuilder().setTo("bob").setAmount(5);
    assertThat(calls.execute(transfer.build()).getOutcome()).isEqualTo(Result.Outcome.DONE);
  }

  @Test
  void repeatsCountOnceAndWhatWaitsSilencesNoStream() throws Exception {
    host.script = _ -> null;
    KeelrowClient desk = client(token("alice", Role.TRADING).getSecret());
    Collector repeats = new Collector();
    CommandStream stream = desk.stream(repeats);
    for (int round = 0; round < 10; round++) {
      stream.send(marks(0, 5000));
      for (int n = 0; n < 5000; n++) {
        assertThat(repeats.results.take().getCode()).isEqualTo(ErrorCode.NO_ERROR);
      }
    }
    assertThat(host.submitted).hasSize(5000);

    stream.send(marks(5000, 15_000));
    stream.send(marks(15_000, 25_000));
    stream.send(marks(25_000, 25_001));
    for (int n = 0; n <= 20_000; n++) {
      assertThat(repeats.results.take().getOutcome()).isEqualTo(Result.Outcome.PENDING);
    }
    Collector fresh = new Collector();
    desk.stream(fresh).send(marks(25_001, 25_002));
    assertThat(fresh.results.take().getCode()).isEqualTo(ErrorCode.OVERLOADED);
  }

  private static List<Request> marks(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(n -> mark("").setRequestId("r" + n).setWaitMs(1).build())
        .toList();
  }

  @Test
  void otherTokensMarksLeaveRoomAndNothingShutsOutAnIdleToken() {
    Share whole = Share.ofHeap(0);
    Share busy = whole.part(0);
    busy.commands.add(1 << 20);
    whole.commands.add(32 << 20);
    assertThat(busy.commands.hasRoomFor(Urgency.MARK)).isFalse();
    assertThat(busy.commands.hasRoomFor(Urgency.ORDINARY)).isTrue();
    whole.commands.add(32 << 20);
    assertThat(busy.commands.hasRoomFor(Urgency.ORDINARY)).isFalse();
    assertThat(busy.commands.hasRoomFor(Urgency.PROTECTIVE)).isTrue();
    assertThat(whole.part(0).commands.hasRoomFor(Urgency.ORDINARY)).isTrue();
  }

  @Test
  void aTokenHasOnlySoManyStreams() throws Exception {
    KeelrowClient greedy = client(token("alice", Role.TRADING).getSecret());
    List<Collector> streams = IntStream.range(0, 10).mapToObj(_ -> new Collector()).toList();
    List<CommandStream> open = streams.stream().map(greedy::stream).toList();
    open.forEach(stream -> stream.send(List.of(mark("").build())));
    var firstEnd = streams.stream().map(one -> one.end).toArray(CompletableFuture[]::new);
    assertThat(CompletableFuture.anyOf(firstEnd).get()).isEqualTo(ErrorCode.OVERLOADED);
    assertMarks(greedy);
    open.forEach(CommandStream::cancel);
  }

  @Test
  void aSmallMessageCannotUnfoldIntoMillionsOfObjects() {
    Request.Builder request = Request.newBuilder().setParty("alice").setRequestId("r");
    request
        .getPostFixingsBuilder()
        .addAllValues(Collections.nCopies(400_000, IndexValue.getDefaultInstance()));
    assertRefused(ErrorCode.INVALID, () -> operator.calls().execute(request.build()));
    var query = PartyQuery.newBuilder().setParty("x".repeat(20_000)).build();
    assertRefused(ErrorCode.INVALID, () -> operator.calls().getSummary(query));
  }

  private static void assertMarks(KeelrowClient client) {
    assertThat(client.calls().execute(mark("alice").build()).getOutcome())
        .isEqualTo(Result.Outcome.DONE);
  }

  private void awaitCode(ErrorCode code, String token) throws Exception {
    int status = code == ErrorCode.NO_ERROR ? 200 : 429;
    while (statusFor(token) != status) {
      Thread.sleep(50);
    }
  }

  private int statusFor(String token) throws Exception {
    return http("/keelrow.v1.Keelrow/GetNode", token, "{}").statusCode();
  }

  private static Event event(long number) {
    return new Event(
        number, 1, Event.Kind.CONTRACT_FAILED, Hash.ZERO, -1, 0, 0, 0, "x".repeat(150));
  }

  private record NeverReads(BlockingQueue<ErrorCode> ends)
      implements ClientResponseObserver<EventQuery, EventPage> {
    @Override
    public void beforeStart(ClientCallStreamObserver<EventQuery> call) {
      call.disableAutoRequestWithInitial(0);
    }

    @Override
    public void onNext(EventPage page) {
      throw new AssertionError("none was asked for");
    }

    @Override
    public void onError(Throwable failure) {
      ends.add(Errors.codeOf(failure));
    }

    @Override
    public void onCompleted() {
      ends.add(ErrorCode.NO_ERROR);
    }
  }
}
