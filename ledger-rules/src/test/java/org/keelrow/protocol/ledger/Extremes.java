package org.keelrow.protocol.ledger;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;

/**
 * Copies of a submission, each with one number, text or blob as large or as small as the ledger's
 * reader takes it. The fields and their limits are found by trial, so a new one needs no line here.
 */
final class Extremes {
  private static final int LONGEST = 1 << 12;

  private final List<Submission> found = new ArrayList<>();

  private Extremes() {}

  static List<Submission> of(Submission usual) {
    var extremes = new Extremes();
    extremes.vary(usual, Submission.class::cast);
    return extremes.found.stream().distinct().toList();
  }

  /**
   * @param with makes the whole submission, with another value in this one's place
   */
  private void vary(@Nullable Object value, Function<Object, Submission> with) {
    switch (value) {
      case Long number -> {
        push(number, Long.MAX_VALUE, with::apply);
        push(number, -Long.MAX_VALUE / 2, with::apply);
      }
      case Integer number -> {
        push(number, Integer.MAX_VALUE, other -> with.apply((int) other));
        push(number, 0, other -> with.apply((int) other));
      }
      case String text -> {
        push(text.length(), LONGEST, length -> with.apply("x".repeat((int) length)));
        push(text.length(), 0, length -> with.apply("x".repeat((int) length)));
      }
      case Blob blob ->
          push(blob.size(), LONGEST, length -> with.apply(new Blob(new byte[(int) length])));
      case Hash _ -> {}
      case List<?> list -> varyEach(list.toArray(), parts -> with.apply(List.of(parts)));
      case Record whole -> varyEach(partsOf(whole), parts -> with.apply(remake(whole, parts)));
      case null, default -> {}
    }
  }

  private void varyEach(Object[] parts, Function<Object[], Submission> with) {
    for (int i = 0; i < parts.length; i++) {
      int place = i;
      vary(
          parts[i],
          part -> {
            Object[] changed = parts.clone();
            changed[place] = part;
            return with.apply(changed);
          });
    }
  }

  /** Goes by halves from a value that can be read towards a limit. */
  private void push(long usual, long limit, LongFunction<Submission> with) {
    long reached = usual;
    for (long step = 1L << 62; step > 0; step /= 2) {
      long next = reached + Long.signum(limit - reached) * step;
      if (step <= Math.abs(limit - reached) && canBeRead(with, next)) {
        reached = next;
      }
    }
    if (reached != usual) {
      found.add(with.apply(reached));
    }
  }

  private static boolean canBeRead(LongFunction<Submission> with, long value) {
    try {
      Submission sent = with.apply(value);
      return In.decode(sent.encode(), Submission::read) != null;
    } catch (Malformed | IllegalArgumentException | AssertionError outOfRange) {
      return false;
    }
  }

  private static Object[] partsOf(Record whole) {
    List<Object> parts = new ArrayList<>();
    try {
      for (RecordComponent part : whole.getClass().getRecordComponents()) {
        parts.add(part.getAccessor().invoke(whole));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
    return parts.toArray();
  }

  private static Record remake(Record whole, Object[] parts) {
    Class<?>[] types =
        Arrays.stream(whole.getClass().getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      return whole.getClass().getDeclaredConstructor(types).newInstance(parts);
    } catch (InvocationTargetException refused) {
      throw new IllegalArgumentException(refused);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
