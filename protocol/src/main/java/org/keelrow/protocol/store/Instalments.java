package org.keelrow.protocol.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/**
 * Saves a batch of any size, whole or not at all, in a log whose entries have a limit.
 *
 * <p>A large batch is cut into instalments. Each is first <em>staged</em> in a record that nothing
 * else reads, and staging the last one decides the batch. Then each is written, together with the
 * deletion of its staged copy. The log keeps their order, so a start finds either some that were
 * never decided, or all that are still to be written.
 */
public final class Instalments {
  /** For the keepers' log, which takes half as much again. */
  public static final Instalments STANDARD = new Instalments(8 << 20);

  /** More than the log adds to a write, for its lengths and its seal. */
  private static final int OVERHEAD_BYTES = 48;

  /** Instalments are this many times smaller than the largest batch that is saved in one piece. */
  private static final int FINER = 8;

  private final long mostBytes;

  /**
   * @param mostBytes the most that is saved in one piece. No single record may be larger.
   */
  public Instalments(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /**
   * Gives the log the pieces of a batch, which is saved once the last piece is. Until that has been
   * given, nobody else may write for the accounts in the batch.
   */
  public void save(List<Write> batch, Consumer<List<Write>> log) {
    if (sizeOf(batch) <= mostBytes) {
      log.accept(batch);
      return;
    }
    int account = Records.account(batch.getFirst().key());
    List<List<Write>> parts = cut(batch);
    for (int i = 0; i < parts.size(); i++) {
      byte[] staged = encode(parts.get(i), i == parts.size() - 1);
      log.accept(List.of(new Write(key(account, i), staged)));
    }
    for (int i = 0; i < parts.size(); i++) {
      log.accept(unstaged(parts.get(i), key(account, i)));
    }
  }

  /**
   * Gives the log the pieces that finish or drop each batch that a crash cut short. They must be
   * saved before anything else reads the records.
   */
  public static void resume(Store store, Consumer<List<Write>> log) {
    for (int account : Records.accounts(store)) {
      byte[] prefix = Records.prefix(account, Records.Kind.INSTALMENT);
      List<Staged> left = new ArrayList<>();
      store.scan(prefix, prefix, (key, value) -> left.add(Staged.read(key, value)));
      if (!left.isEmpty() && left.getLast().isLast) {
        left.forEach(staged -> log.accept(unstaged(staged.writes, staged.key)));
      } else if (!left.isEmpty()) {
        log.accept(left.stream().map(staged -> new Write(staged.key, null)).toList());
      }
    }
  }

  private record Staged(byte[] key, boolean isLast, List<Write> writes) {
    static Staged read(byte[] key, byte[] value) {
      In in = new In(value);
      Records.answer(in);
      return new Staged(key, in.flag(), in.list(Integer.MAX_VALUE, Staged::readWrite));
    }

    private static Write readWrite(In in) {
      return new Write(in.bytes(Records.MAX_KEY), in.maybe(i -> i.bytes(Integer.MAX_VALUE)));
    }
  }

  private static byte[] encode(List<Write> writes, boolean isLast) {
    Out out = Records.begin(null).flag(isLast).count(writes.size());
    for (Write write : writes) {
      byte[] value = write.value();
      out.bytes(write.key()).maybe(value == null ? null : to -> to.bytes(value));
    }
    return out.toBytes();
  }

  private List<List<Write>> cut(List<Write> batch) {
    List<List<Write>> parts = new ArrayList<>();
    long room = 0;
    for (Write write : batch) {
      if (sizeOf(write) > room) {
        parts.add(new ArrayList<>());
        room = mostBytes / FINER;
      }
      parts.getLast().add(write);
      room -= sizeOf(write);
    }
    return parts;
  }

  private static List<Write> unstaged(List<Write> part, byte[] staged) {
    List<Write> writes = new ArrayList<>(part);
    writes.add(new Write(staged, null));
    return writes;
  }

  private static byte[] key(int account, long number) {
    return Records.key(account, Records.Kind.INSTALMENT, number);
  }

  private static long sizeOf(List<Write> writes) {
    long size = 0;
    for (Write write : writes) {
      size += sizeOf(write);
    }
    return size;
  }

  private static long sizeOf(Write write) {
    byte[] value = write.value();
    return (long) OVERHEAD_BYTES + write.key().length + (value == null ? 0 : value.length);
  }
}
