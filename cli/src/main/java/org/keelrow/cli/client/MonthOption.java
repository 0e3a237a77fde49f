package org.keelrow.cli.client;

import java.time.YearMonth;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Operation;
import org.keelrow.cli.text.Failure;
import picocli.CommandLine.Option;

/** Which of a strip's months an update is for. */
final class MonthOption {
  @Option(
      names = "--month",
      paramLabel = "YYYY-MM",
      description = "Only this month of a strip. Default: each month that has lots")
  private @Nullable YearMonth month;

  Operation.Builder operationOn(Contract contract) {
    if (month == null) {
      return Operation.newBuilder();
    } else if (!StripText.isStrip(contract)) {
      throw Failure.usage("That contract is not a strip, so leave out --month.");
    }
    return Operation.newBuilder().setMonth(month.toString());
  }
}
