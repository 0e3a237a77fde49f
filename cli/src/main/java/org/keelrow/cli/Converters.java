package org.keelrow.cli;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.keelrow.api.sheet.Dates;
import org.keelrow.api.sheet.Numbers;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.cli.client.PolicyCommand;
import org.keelrow.cli.network.Cards;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Size;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** How the values of options and parameters are read. */
final class Converters {
  private Converters() {}

  /** They reach only the commands that the root already has. */
  static void addTo(CommandLine root) {
    root.registerConverter(Dollars.class, Dollars::parse)
        .registerConverter(PartyPolicy.Marks.class, PolicyCommand::parseMarks)
        .registerConverter(PartyPolicy.Sweep.class, PolicyCommand::parseSweep)
        .registerConverter(PartyPolicy.SecondApproval.class, PolicyCommand::parseSecondApproval)
        .registerConverter(Size.class, Size::parse)
        .registerConverter(Period.class, explained(Period::read))
        .registerConverter(Percent.class, Percent::parse)
        .registerConverter(Duration.class, Times::parseSpan)
        .registerConverter(YearMonth.class, explained(Dates::month))
        .registerConverter(LocalDate.class, Converters::day)
        .registerConverter(Address.class, explained(Address::parse))
        .registerConverter(Endpoint.class, explained(Cards::parse))
        .registerConverter(Fingerprint.class, explained(Fingerprint::parse))
        .registerConverter(
            Forward.Unit.class,
            choice(
                new Forward.Unit[] {Forward.Unit.DAY, Forward.Unit.TONNE, Forward.Unit.CONTAINER}))
        .registerConverter(Numbers.Mark.class, choice(Numbers.Mark.values()))
        .registerConverter(ZoneId.class, Converters::zone)
        .registerConverter(Dates.Order.class, choice(Dates.Order.values()))
        .registerConverter(Contract.Phase.class, choice(Contract.Phase.values()))
        .registerConverter(Lease.Stage.class, choice(Lease.Stage.values()))
        .registerConverter(AccessToken.Role.class, choice(AccessToken.Role.values()));
  }

  private static LocalDate day(String text) {
    try {
      return LocalDate.parse(text);
    } catch (DateTimeParseException _) {
      throw new TypeConversionException("'" + text + "' is not a date such as 2030-03-31");
    }
  }

  private static <T> ITypeConverter<T> explained(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (SheetException e) {
        throw new TypeConversionException("'" + text + "' " + e.getMessage());
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  /** Takes read-only for READ_ONLY, and none of the constants that protobuf adds. */
  private static <E extends Enum<E>> ITypeConverter<E> choice(E[] constants) {
    Map<String, E> byWord = new LinkedHashMap<>();
    Stream.of(constants)
        .filter(constant -> !constant.name().matches(".*_UNSPECIFIED|UNRECOGNIZED"))
        .forEach(constant -> byWord.put(Words.of(constant).replace(' ', '-'), constant));
    return text -> {
      E constant = byWord.get(text.toLowerCase(Locale.ROOT));
      if (constant == null) {
        throw new TypeConversionException(
            "'" + text + "' is not one of " + String.join(", ", byWord.keySet()));
      }
      return constant;
    };
  }

  private static ZoneId zone(String text) {
    try {
      return ZoneId.of(text);
    } catch (DateTimeException noSuchZone) {
      throw new TypeConversionException("'" + text + "' is not a zone such as Europe/London");
    }
  }
}
