package org.keelrow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refused;

/**
 * Finds every binary decoder in every module, so that no new one goes untested: a static {@code
 * read...(In)}, {@code read(byte[])}, {@code decode(byte[])} or {@code of(Blob)}.
 */
class EveryDecoderTest {
  private static final int VALUES = 300;
  private static final int MUTANTS = 40;
  private static final List<Method> DECODERS =
      new ClassFileImporter()
              .withImportOption(new ImportOption.DoNotIncludeTests())
              .withImportOption(location -> !location.contains("/api/v1/"))
              .importPackages("org.keelrow")
              .stream()
              .map(JavaClass::reflect)
              .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
              .filter(EveryDecoderTest::isDecoder)
              .sorted(Comparator.comparing(Method::toString))
              .toList();

  static Stream<Named<Method>> ofValues() {
    return named(DECODERS.stream().filter(EveryDecoderTest::readsAValue));
  }

  static Stream<Named<Method>> ofParts() {
    return named(DECODERS.stream().filter(method -> !readsAValue(method)));
  }

  @Test
  void findsTheDecodersOfEachModule() {
    assertThat(ofValues().map(Named::getName))
        .contains(
            "protocol.chain.Submission.read",
            "protocol.message.Message.read",
            "rules.ForwardTerms.of",
            "ledger.wire.Request.read",
            "ledger.Entry.read",
            "keeper.wire.Packet.decode",
            "keeper.disk.Checkpoint.decode",
            "node.Mail.read",
            "node.api.blotter.TradeNote.of");
  }

  @ParameterizedTest
  @MethodSource("ofValues")
  void readsWhatWasWrittenAndRefusesDamageCleanly(Method read) throws IllegalAccessException {
    SplittableRandom random = new SplittableRandom(read.getDeclaringClass().getName().hashCode());
    RandomValues values = new RandomValues(random);
    int roundTrips = 0;
    for (int i = 0; i < VALUES; i++) {
      Writable value = (Writable) values.of(read.getDeclaringClass());
      byte[] bytes = value.encode();
      // A decoder may have tighter limits than its constructor, but never reads another value.
      Object back = decode(read, bytes);
      roundTrips += back == null ? 0 : 1;
      if (back != null && !back.equals(value)) {
        // Arrays and refusals have no equality of their own.
        assertThat(back)
            .usingRecursiveComparison()
            .withEqualsForType(EveryDecoderTest::isSameRefusal, Refused.class)
            .isEqualTo(value);
      }
      for (int j = 0; j < MUTANTS; j++) {
        byte[] mutant = Mutants.of(bytes, random);
        if (decode(read, mutant) instanceof Writable decoded
            && !Arrays.equals(decoded.encode(), mutant)) {
          throw new AssertionError("a second encoding of " + decoded + ": " + new Blob(mutant));
        }
      }
    }
    assertThat(roundTrips).isGreaterThan(VALUES / 4);
  }

  /** These have no value type to make samples of. Small numbers get furthest into them. */
  @ParameterizedTest
  @MethodSource("ofParts")
  void refusesNoiseCleanly(Method read) throws IllegalAccessException {
    SplittableRandom random = new SplittableRandom(read.getDeclaringClass().getName().hashCode());
    int refused = 0;
    for (int i = 0; i < 2000; i++) {
      byte[] noise = new byte[random.nextInt(1 << random.nextInt(9))];
      for (int at = 0; at < noise.length; at++) {
        noise[at] = (byte) random.nextInt(3);
      }
      refused += decode(read, Mutants.of(noise, random)) == null ? 1 : 0;
    }
    assertThat(refused).isPositive();
  }

  private static boolean isDecoder(Method method) {
    if (!Modifier.isStatic(method.getModifiers()) || method.getParameterCount() != 1) {
      return false;
    }
    Class<?> input = method.getParameterTypes()[0];
    String name = method.getName();
    boolean shared = !Modifier.isPrivate(method.getModifiers());
    return shared
        && ((input == In.class && name.startsWith("read"))
            || (input == byte[].class && name.matches("read|decode"))
            || (input == Blob.class && name.equals("of")));
  }

  private static boolean readsAValue(Method method) {
    Class<?> type = method.getDeclaringClass();
    // Such a record's own reader starts after the tag that its interface has read.
    boolean tagged =
        type.isRecord() && Arrays.stream(type.getInterfaces()).anyMatch(Class::isSealed);
    return method.getReturnType() == type
        && Writable.class.isAssignableFrom(type)
        && RandomValues.canMake(type)
        && !tagged;
  }

  private static Stream<Named<Method>> named(Stream<Method> decoders) {
    return decoders.map(
        read -> {
          read.setAccessible(true);
          String type = read.getDeclaringClass().getName().replace("org.keelrow.", "");
          return Named.of(type + "." + read.getName(), read);
        });
  }

  private static boolean isSameRefusal(Refused one, Refused other) {
    return one.code() == other.code() && Objects.equals(one.detail(), other.detail());
  }

  /** Null if the bytes are refused; any other exception fails the test. */
  private static @Nullable Object decode(Method read, byte[] bytes) throws IllegalAccessException {
    Class<?> input = read.getParameterTypes()[0];
    try {
      In in = new In(bytes);
      Object value =
          read.invoke(null, input == In.class ? in : input == Blob.class ? new Blob(bytes) : bytes);
      return input != In.class || in.isDone() ? value : null;
    } catch (InvocationTargetException thrown) {
      // The rules refuse terms that are well formed but make no sense.
      boolean byRules = read.getDeclaringClass().getPackageName().equals("org.keelrow.rules");
      if (thrown.getCause() instanceof Malformed
          || (byRules && thrown.getCause() instanceof Refused)) {
        return null;
      }
      throw new AssertionError(read + " on " + new Blob(bytes), thrown.getCause());
    }
  }
}
