package org.keelrow.formats;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ProtocolMessageEnum;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Maturity;
import org.keelrow.api.sheet.Period;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Address;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Waits;

/** Makes a random value of any record, enum or sealed type, so that no new type goes untested. */
final class RandomValues {
  private static final int ATTEMPTS = 2000;

  private final SplittableRandom random;
  private final Map<Type, Type> bindings = new HashMap<>();

  RandomValues(SplittableRandom random) {
    this.random = random;
  }

  Object of(Type type) {
    if (type instanceof TypeVariable<?>) {
      return of(requireNonNull(bindings.get(type)));
    } else if (type instanceof ParameterizedType generic) {
      Class<?> raw = (Class<?>) generic.getRawType();
      Type[] arguments = generic.getActualTypeArguments();
      if (raw == List.class) {
        return Stream.generate(() -> of(arguments[0])).limit(random.nextInt(5)).toList();
      }
      for (int i = 0; i < arguments.length; i++) {
        bindings.put(raw.getTypeParameters()[i], arguments[i]);
      }
      return record(raw);
    }
    Class<?> plain = (Class<?>) type;
    if (plain == int.class || plain == Integer.class) {
      return number();
    } else if (plain == long.class || plain == Long.class) {
      return (long) number();
    } else if (plain == boolean.class) {
      return random.nextBoolean();
    } else if (plain == String.class) {
      return List.of("hub-1", "a", "", "M\u00e6rsk \ud83d\udea2").get(random.nextInt(4));
    } else if (plain == Blob.class) {
      return new Blob(bytes(random.nextInt(33)));
    } else if (plain == Hash.class) {
      return Hash.of(bytes(8));
    } else if (plain == Signature.class) {
      return new Signature(bytes(64));

    } else if (plain == Item.HandOff.class && random.nextInt(3) == 0) {
      return mergedHandOff();
    } else if (plain == Fingerprint.class) {
      return Fingerprint.of(bytes(Fingerprint.BYTES));
    } else if (plain == Address.class) {
      return new Address(random.nextBoolean() ? "10.0.0.7" : "ledger-1", random.nextInt(65_536));
    } else if (plain == int[].class) {
      return random.ints(random.nextInt(9), 0, 1 << 20).toArray();
    } else if (plain == byte[].class) {
      // Most byte arrays are opaque, but a keeper's must be a run of writes.
      Write write = new Write(bytes(5 + random.nextInt(9)), random.nextBoolean() ? bytes(3) : null);
      return Writes.encode(Collections.nCopies(random.nextInt(3), write));
    } else if (plain == Refused.class) {
      return ((Refusal) of(Refusal.class)).because((String) of(String.class));
    } else if (plain == YearMonth.class) {
      return YearMonth.of(2000 + random.nextInt(99), 1 + random.nextInt(12));
    } else if (plain == Period.class) {
      return Period.read(List.of("2030-12", "2031-Q4", "Cal-32").get(random.nextInt(3)));
    } else if (plain == StripTerms.class) {
      return stripTerms();
    } else if (plain == PortfolioTerms.class) {
      return portfolioTerms();
    } else if (plain == Lots.Slot.class) {
      return new Lots.Slot(random.nextInt(3), random.nextInt(15));
    } else if (plain == Lots.class) {
      SortedMap<Lots.Slot, Long> lots = new TreeMap<>();
      random
          .longs(random.nextInt(9), -999, 999)
          .filter(net -> net != 0)
          .forEach(net -> lots.put((Lots.Slot) of(Lots.Slot.class), net));
      return new Lots(lots);
    } else if (plain == StripState.Month.class) {
      return random.nextInt(4) == 0
          ? new StripState.Month(0, -number(), 0)
          : new StripState.Month(1 + random.nextInt(999), number(), number());
    } else if (plain == PricingDates.class) {
      return PricingDates.of(
          random.ints(1 + random.nextInt(9), 100, 130).distinct().sorted().boxed().toList());
    } else if (ProtocolMessageEnum.class.isAssignableFrom(plain)) {
      // The last stands for numbers that the schema does not know.
      return plain.getEnumConstants()[random.nextInt(plain.getEnumConstants().length - 1)];
    } else if (plain.isEnum()) {
      return plain.getEnumConstants()[random.nextInt(plain.getEnumConstants().length)];
    } else if (plain.isSealed()) {
      return of(
          plain.getPermittedSubclasses()[random.nextInt(plain.getPermittedSubclasses().length)]);
    }
    Object value = record(plain);
    // Only a move has a lease.
    return value instanceof Step step && step.kind() != Step.Kind.MOVE
        ? step.onto(Hash.ZERO)
        : value;
  }

  /** Whether every part of the type is of a kind that this class can make. */
  static boolean canMake(Class<?> type) {
    return type.getTypeParameters().length == 0 && (type.isRecord() || type.isSealed());
  }

  private Object record(Class<?> type) {
    RecordComponent[] parts = requireNonNull(type.getRecordComponents(), type.getName());
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Object[] values = new Object[parts.length];
      for (int i = 0; i < parts.length; i++) {
        if (!parts[i].getAnnotatedType().isAnnotationPresent(Nullable.class)
            || random.nextBoolean()) {
          values[i] = of(parts[i].getGenericType());
        }
      }
      try {
        Constructor<?> constructor =
            type.getDeclaredConstructor(
                Arrays.stream(parts).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(values);
      } catch (InvocationTargetException invalid) {
        assertThat(invalid.getCause()).isInstanceOfAny(Malformed.class, Refused.class);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(type.getName(), e);
      }
    }
    throw new AssertionError("no valid " + type);
  }

  /** Its parts must fit each other, which chance alone would seldom bring about. */
  private Item.HandOff mergedHandOff() {
    LeaseTerms terms = (LeaseTerms) of(LeaseTerms.class);
    SignedLease version = new SignedLease((LeaseVersion) of(LeaseVersion.class), List.of());
    return new Item.HandOff(
        terms, number(), version, null, new Blob(bytes(32 * terms.parties().size())));
  }

  private StripTerms stripTerms() {
    Period period = (Period) of(Period.class);
    var dates = PricingDates.weekdaysOf(period.first());
    var first =
        new ForwardTerms(
            Side.FIRST,
            "C5",
            number(),
            dates,
            9,
            5,
            LotUnit.DAY,
            number(),
            1,
            number(),
            1,
            Waits.usual(9, 48));
    return new StripTerms(first, Maturity.laterCutOffs(period, 9, 2000));
  }

  private PortfolioTerms portfolioTerms() {
    return new PortfolioTerms(
        number(),
        List.of(new PortfolioTerms.Index("C5", (LotUnit) of(LotUnit.class), 200_000)),
        (YearMonth) of(YearMonth.class),
        1 + random.nextInt(60),
        1 + number(),
        43_200,
        1_000_000 + number(),
        1 + number(),
        1 + number(),
        1 + random.nextInt(2));
  }

  private int number() {
    return random.nextInt(1 << random.nextInt(24));
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
