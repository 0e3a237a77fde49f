package org.keelrow.protocol.engine;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.watch.Watchtower;

/**
 * Answers claims straight from the node's saved records, as each block arrives. A party answers
 * too, but only when it has worked its way to the status, and has saved that: under overload, too
 * late.
 */
public final class Sentry {
  private static final int REPEAT_BLOCKS = 3;

  private final Supplier<Store> store;
  private final Consumer<? super Answer> submit;

  /** The statuses that have been answered, until the ledger shows another or their windows end. */
  private final Map<Blob, Status> answered = new LinkedHashMap<>();

  private long repeatedAt = -1;

  public Sentry(Store store, Consumer<? super Answer> submit) {
    this(() -> store, submit);
  }

  public Sentry(Supplier<Store> store, Consumer<? super Answer> submit) {
    this.store = store;
    this.submit = submit;
  }

  public void onBlock(Block block, IntPredicate hosted) {
    Map<Blob, Status> due = new LinkedHashMap<>();
    if (block.height() % REPEAT_BLOCKS == 0 && block.height() != repeatedAt) {
      repeatedAt = block.height();
      answered
          .values()
          .removeIf(status -> requireNonNull(status.answerWindow()).end() <= block.height());
      due.putAll(answered);
    }
    for (Status status : block.statuses()) {
      byte[] key = Records.keyOf(0, status);
      if (key != null) {
        due.put(new Blob(key), status);
      }
    }

    due.forEach((subject, status) -> answer(subject, status, hosted));
  }

  private void answer(Blob subject, Status status, IntPredicate hosted) {
    List<Answer> answers =
        Watchtower.against(
            status,
            key -> {
              byte[] value = hosted.test(Records.account(key)) ? store.get().get(key) : null;
              return value == null ? List.of() : List.of(value);
            });
    answers.forEach(submit);
    answered.compute(subject, (_, _) -> answers.isEmpty() ? null : status);
  }
}
