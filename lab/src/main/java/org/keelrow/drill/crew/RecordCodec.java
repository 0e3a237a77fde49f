package org.keelrow.drill.crew;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.run.Call;
import org.keelrow.drill.run.Observer;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.net.Connection;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/**
 * An assistant's record on its way to the leader. Times travel as nanoseconds from time 0. No other
 * driver touches its contracts, so the audit does not depend on how late the record arrives.
 */
final class RecordCodec {
  private RecordCodec() {}

  /** For the assistant's recorder thread. */
  static final class Writer implements Observer {
    private static final int FRAME_BYTES = 64 << 10;

    private final Run run;
    private final Line line;
    private Out frame = Line.frame(Line.Kind.RECORD);

    Writer(Run run, Line line) {
      this.run = run;
      this.line = line;
    }

    @Override
    public void onSent(Call call) {
      frame.flag(true).signed(call.dueNanos() - run.nanosAt(0)).count(call.party());
      frame.count(requireNonNull(call.deal()).number()).bytes(call.request().toByteArray());
      if (frame.size() >= FRAME_BYTES) {
        flush();
      }
    }

    @Override
    public void onResult(Call call, Result result, long nanos) {
      byte[] outcome = result.toBuilder().clearState().build().toByteArray();
      frame.flag(false).signed(nanos - run.nanosAt(0)).bytes(outcome);
    }

    boolean flush() {
      line.send(frame);
      frame = Line.frame(Line.Kind.RECORD);
      return true;
    }
  }

  /** For one thread of the leader. */
  static final class Reader {
    private final Run run;
    private final Map<Long, Call> outstanding = new HashMap<>();

    Reader(Run run) {
      this.run = run;
    }

    void read(In in) {
      List<Consumer<Observer>> entries = new ArrayList<>();
      while (!in.isDone()) {
        boolean sent = in.flag();
        long nanos = run.nanosAt(0) + in.signed();
        entries.add(sent ? sent(in, nanos) : result(in, nanos));
      }
      run.recorder().record(entries);
    }

    private Consumer<Observer> sent(In in, long due) {
      int party = in.id();
      Deal deal = run.market().deals().get(in.id());
      Request request = Threads.blocking(() -> Request.parseFrom(message(in)));
      Call call = new Call(party, request, deal, due);
      outstanding.put(request.getTag(), call);
      return observer -> observer.onSent(call);
    }

    private Consumer<Observer> result(In in, long nanos) {
      Result result = Threads.blocking(() -> Result.parseFrom(message(in)));
      Call call = requireNonNull(outstanding.remove(result.getTag()));
      return observer -> observer.onResult(call, result, nanos);
    }

    private static byte[] message(In in) {
      return in.bytes(Connection.MAX_FRAME_BYTES);
    }
  }
}
