package org.keelrow.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.doc.LeaseVersion;

/** Finds each value type with a static {@code read(In)} in the module, and fuzzes it. */
class EveryDecoderTest {
  private static final int VALUES = 300;
  private static final int MUTANTS = 40;

  private static final List<Method> DECODERS =
      new ClassFileImporter()
              .withImportOption(new ImportOption.DoNotIncludeTests())
              .importPackages("org.keelrow.protocol")
              .stream()
              .map(JavaClass::reflect)
              .filter(type -> Writable.class.isAssignableFrom(type) && RandomValues.canMake(type))
              .filter(type -> !isReadThroughItsInterface(type))
              .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
              .filter(method -> method.getName().equals("read"))
              .filter(
                  method -> Arrays.equals(method.getParameterTypes(), new Class<?>[] {In.class}))
              .sorted(Comparator.comparing(Method::toString))
              .toList();

  static Stream<Named<Method>> decoders() {
    return DECODERS.stream().map(read -> Named.of(read.getDeclaringClass().getName(), read));
  }

  @Test
  void findsTheDecoders() {
    assertThat(DECODERS)
        .<Class<?>>extracting(Method::getDeclaringClass)
        .contains(Submission.class, Block.class, Genesis.class, Item.class, LeaseVersion.class);
  }

  @ParameterizedTest
  @MethodSource("decoders")
  void readsWhatWasWrittenAndRefusesDamageCleanly(Method read) throws IllegalAccessException {
    read.setAccessible(true);
    SplittableRandom random = new SplittableRandom(read.getDeclaringClass().getName().hashCode());
    RandomValues values = new RandomValues(random);
    int roundTrips = 0;
    for (int i = 0; i < VALUES; i++) {
      Writable value = (Writable) values.of(read.getDeclaringClass());
      byte[] bytes = value.encode();
      // A decoder may have tighter limits than its constructor, but never reads another value.
      Writable back = decode(read, bytes);
      if (back != null) {
        assertThat(back).isEqualTo(value);
        roundTrips++;
      }
      for (int j = 0; j < MUTANTS; j++) {
        byte[] mutant = mutate(bytes, random);
        Writable decoded = decode(read, mutant);
        if (decoded != null && !Arrays.equals(decoded.encode(), mutant)) {
          throw new AssertionError("a second encoding of " + decoded + ": " + new Blob(mutant));
        }
      }
    }
    assertThat(roundTrips).isGreaterThan(VALUES / 4);
  }

  /** Such a record's own reader starts after the tag that its interface has read. */
  private static boolean isReadThroughItsInterface(Class<?> type) {
    return type.isRecord() && Arrays.stream(type.getInterfaces()).anyMatch(Class::isSealed);
  }

  /** Null if the bytes are malformed; any other exception fails the test. */
  private static @Nullable Writable decode(Method read, byte[] bytes)
      throws IllegalAccessException {
    try {
      In in = new In(bytes);
      Writable value = (Writable) read.invoke(null, in);
      return in.isDone() ? value : null;
    } catch (InvocationTargetException thrown) {
      if (thrown.getCause() instanceof Malformed) {
        return null;
      }
      throw new AssertionError("decoding " + new Blob(bytes), thrown.getCause());
    }
  }

  /** Replaces a short run of bytes with noise, a boundary number or nothing, or cuts the end. */
  private static byte[] mutate(byte[] bytes, SplittableRandom random) {
    int from = random.nextInt(bytes.length + 1);
    int to = Math.min(bytes.length, from + random.nextInt(4));
    Out out = new Out().raw(Arrays.copyOf(bytes, from));
    switch (random.nextInt(6)) {
      case 0 -> to = bytes.length;
      case 1 -> out.count((1L << random.nextInt(63)) - random.nextInt(2));
      case 2 -> out.signed(random.nextBoolean() ? Long.MIN_VALUE : random.nextLong());
      case 3 -> out.u8(random.nextInt(16));
      default -> IntStream.range(from, to).forEach(_ -> out.u8(random.nextInt()));
    }
    return out.raw(Arrays.copyOfRange(bytes, to, bytes.length)).toBytes();
  }
}
