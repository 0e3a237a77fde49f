package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.StatementChunk;
import org.keelrow.check.record.Entry;
import org.keelrow.check.record.RecordFile;

/** Doctors the record of a real run, thinned of most reads and pending tries. */
final class Lies {
  static final List<Entry> honest = read("record.jsonl.gz");

  private Lies() {}

  static List<Entry> read(String name) {
    try {
      return RecordFile.read(Path.of("src/test/resources", name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void breaks(Promise promise, List<Entry> doctored) {
    Verdict verdict = Verdict.of(new History(doctored));
    assertThat(verdict.broken(promise)).isNotEmpty();
    assertThat(verdict.holds()).isFalse();
  }

  /** Changes every try of a request, and leaves its answers as they were. */
  static List<Entry> ask(Order order, Consumer<Request.Builder> lie) {
    Request.Builder other = order.request().toBuilder();
    lie.accept(other);
    return honest.stream()
        .map(
            entry ->
                order.tries().contains(entry)
                    ? new Entry(
                        entry.call(),
                        entry.sent(),
                        entry.answered(),
                        other.build(),
                        entry.answer(),
                        entry.text())
                    : entry)
        .toList();
  }

  static List<Entry> without(Predicate<Request> which) {
    return honest.stream()
        .filter(entry -> !(entry.query() instanceof Request request && which.test(request)))
        .toList();
  }

  static List<Entry> statementsWithout(String kind) {
    return closing(
        StatementChunk.class,
        statement ->
            statement.toBuilder()
                .setCsv(statement.getCsv().replaceFirst(".*," + kind + ",.*\\R", ""))
                .build());
  }

  static void fail(Result.Builder result) {
    result
        .clear()
        .setOutcome(Result.Outcome.FAILED)
        .setCode(ErrorCode.EXPIRED)
        .setDetail("too late");
  }

  static Order payment() {
    return done(request -> request.getUpdate().getOperation().hasPay());
  }

  static Order done(Predicate<Request> which) {
    return new History(honest).done(which).getFirst();
  }

  static List<Entry> plus(Entry... more) {
    return Stream.concat(honest.stream(), Stream.of(more)).toList();
  }

  /** Changes every answer to a request. */
  static List<Entry> tell(Order order, Consumer<Result.Builder> lie) {
    return answers(
        order.tries()::contains,
        Result.class,
        result -> {
          Result.Builder doctored = result.toBuilder();
          lie.accept(doctored);
          return doctored.build();
        });
  }

  static List<Entry> closingContracts(Consumer<Contract.Builder> lie) {
    return closing(
        ContractPage.class,
        page -> {
          ContractPage.Builder doctored = page.toBuilder();
          doctored.getContractsBuilderList().forEach(lie);
          return doctored.build();
        });
  }

  static <A extends Message> List<Entry> closing(Class<A> type, UnaryOperator<A> lie) {
    long closingAt = new History(honest).closingAt;
    return answers(entry -> entry.sent() >= closingAt, type, lie);
  }

  static <A extends Message> List<Entry> answers(
      Predicate<Entry> which, Class<A> type, UnaryOperator<A> lie) {
    return honest.stream()
        .map(
            entry ->
                type.isInstance(entry.answer()) && which.test(entry)
                    ? new Entry(
                        entry.call(),
                        entry.sent(),
                        entry.answered(),
                        entry.query(),
                        lie.apply(type.cast(entry.answer())),
                        "")
                    : entry)
        .toList();
  }
}
