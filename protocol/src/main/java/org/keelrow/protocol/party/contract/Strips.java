package org.keelrow.protocol.party.contract;

import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.Context;

/**
 * Opens no month of a strip until the other end has approved them all. A strip's months have one
 * price, so each alone is a bad deal for one end. They are the opens with one counterparty whose
 * references run from {@code T#1ofN} to {@code T#NofN}.
 */
final class Strips {
  private static final Pattern MONTH = Pattern.compile("(?s)(.*)#\\d\\d?of([2-9]|1[0-2])");

  private Strips() {}

  /** Once any month has begun to open, a month that is offered again no longer waits. */
  static boolean waits(Context c, ContractState contract) {
    List<@Nullable ContractState> months = monthsOf(c, contract);
    return !hasBegun(months)
        && months.stream().anyMatch(month -> month == null || ContractMoves.current(month) == null);
  }

  static void onGranted(Context c, ContractState contract) {
    monthsOf(c, contract).stream()
        .filter(Objects::nonNull)
        .forEach(month -> c.stirredContracts.add(month.address));
  }

  static void onFailed(Context c, ContractState contract, Reply.Failed failed) {
    List<@Nullable ContractState> months = monthsOf(c, contract);
    if (!hasBegun(months)) {
      for (ContractState month : months) {
        if (month != null && month.side == Side.FIRST) {
          for (Ask ask : List.copyOf(month.asks)) {
            ContractOutcomes.drop(c, month, ask.step(), failed);
          }
        }
      }
    }
  }

  private static boolean hasBegun(List<@Nullable ContractState> months) {
    return months.stream().anyMatch(month -> month != null && hasBegun(month));
  }

  private static boolean hasBegun(ContractState month) {
    return month.leasesMade > 0 || month.isOpened();
  }

  /** Empty unless this end offers it as a month of a strip, and has not begun to open it. */
  private static List<@Nullable ContractState> monthsOf(Context c, ContractState contract) {
    if (contract.side != Side.FIRST || hasBegun(contract) || contract.reference.indexOf('#') < 0) {
      return List.of();
    }
    Matcher month = MONTH.matcher(contract.reference);
    int count = month.matches() ? Integer.parseInt(month.group(2)) : 0;
    return IntStream.rangeClosed(1, count)
        .<@Nullable ContractState>mapToObj(
            n -> c.tally.references.beside(c, contract, month.group(1) + "#" + n + "of" + count))
        .toList();
  }
}
