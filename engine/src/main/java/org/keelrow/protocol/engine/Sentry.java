package org.keelrow.protocol.engine;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Alarm;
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

  /** The claims that have been answered, until the ledger shows another or their windows end. */
  private final Map<Blob, Alarm> answered = new LinkedHashMap<>();

  private long repeatedAt = -1;

  public Sentry(Store store, Consumer<? super Answer> submit) {
    this(() -> store, submit);
  }

  public Sentry(Supplier<Store> store, Consumer<? super Answer> submit) {
    this.store = store;
    this.submit = submit;
  }

  public void onBlock(Block block, IntPredicate hosted) {
    onAlarms(block.height(), Alarm.allOf(block.statuses()), hosted);
  }

  public void onAlarms(long height, List<Alarm> alarms, IntPredicate hosted) {
    Map<Blob, Alarm> due = new LinkedHashMap<>();
    if (height % REPEAT_BLOCKS == 0 && height != repeatedAt) {
      repeatedAt = height;
      answered.values().removeIf(alarm -> alarm.end() <= height);
      due.putAll(answered);
    }
    for (Alarm alarm : alarms) {
      if (alarm.isOpen()) {
        due.put(alarm.subject(), alarm);
      } else {
        due.remove(alarm.subject());
        answered.remove(alarm.subject());
      }
    }
    due.values().forEach(alarm -> answer(alarm, hosted));
  }

  private void answer(Alarm alarm, IntPredicate hosted) {
    List<Answer> answers =
        Watchtower.against(
            alarm,
            key -> {
              byte[] value = hosted.test(Records.account(key)) ? store.get().get(key) : null;
              return value == null ? List.of() : List.of(value);
            });
    answers.forEach(submit);
    answered.compute(alarm.subject(), (_, _) -> answers.isEmpty() ? null : alarm);
  }
}
