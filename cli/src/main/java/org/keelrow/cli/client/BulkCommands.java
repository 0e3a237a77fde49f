package org.keelrow.cli.client;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.keelrow.api.sheet.Lots;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.DecideAsk;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.SettleContract;
import org.keelrow.api.v1.UpdateContract;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.rules.Labels;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** One step for each row of a file. If any row is wrong, nothing is sent. */
@Command(name = "bulk", description = "Mark, settle or approve many contracts from a file")
public final class BulkCommands {
  private static final String NOTHING = "Nothing was sent.";
  private static final String PRICES =
      "CSV with the columns contract (a reference or a whole id) and price";
  private static final int DIGITS_IN_REQUEST_ID = 16;

  /** Keeps a spreadsheet from rounding an ask's id as a number. */
  private static final String ASK_MARK = "#";

  @Command(description = "Mark forwards to market")
  void mark(
      @Parameters(paramLabel = "FILE", description = PRICES + ", and for a strip perhaps month")
          Path file,
      @Mixin Order order) {
    order.resumeInParts();
    List<Order.Part> parts = new ArrayList<>();
    for (Priced row : prices(file, order, true)) {
      var update =
          UpdateContract.newBuilder()
              .setContract(row.contract.getId())
              .setOperation(Operation.newBuilder().setMark(row.price).setMonth(row.month));
      parts.add(part(row, Request.newBuilder().setBulk(true).setUpdate(update)));
    }
    order.sendAll(parts, result -> "marked in version " + result.getNumber());
  }

  @Command(description = "Settle forwards early, by agreement")
  void settle(
      @Parameters(paramLabel = "FILE", description = PRICES) Path file,
      @Mixin AskOptions ask,
      @Mixin Order order) {
    order.resumeInParts();
    Session session = order.session();
    List<Order.Part> parts = new ArrayList<>();
    prices(file, order, false)
        .forEach(
            row -> {
              Contract contract = row.contract;
              long seen = order.choose("seen " + contract.getId(), () -> seen(contract));
              long gain =
                  order.choose(
                      "gain %s %d %d".formatted(contract.getId(), seen, row.price),
                      () -> ContractText.firstsGainAt(contract, row.price));
              if (contract.getState().getSettled() && contract.getState().getGain() == gain) {
                session.print(contract, screen -> screen.say(label(contract) + ": settled"));
                session.screen().effects().partlyDone("Some rows had been settled before.");
                return;
              }
              var settle = SettleContract.newBuilder().setContract(contract.getId()).setGain(gain);
              parts.add(part(row, ask.request().setSeenVersion(seen).setSettle(settle)));
            });
    order.sendAll(parts, _ -> "settled");
  }

  @Command(description = "Show every ask that waits for you, and save them for 'bulk approve'")
  void waiting(
      @Parameters(paramLabel = "FILE", description = "The CSV to write") Path file,
      @Mixin Session session) {
    ContractPage page = all(session, ContractQuery.newBuilder().setNeedsDecision(true));
    try (CsvWriter csv = CsvWriter.builder().build(file)) {
      csv.writeRecord("contract", "ask", "what");
      for (Contract contract : page.getContractsList()) {
        for (ContractAsk ask : contract.getAsksList()) {
          if (ask.getNeedsDecision()) {
            String what = "On %s: %s".formatted(label(contract), AskText.what(contract, ask));
            csv.writeRecord(contract.getId(), ASK_MARK + ask.getId(), Words.plain(what));
          }
        }
      }
    } catch (IOException e) {
      throw Failure.refused(file + " cannot be written.");
    }
    session.print(page, screen -> Decisions.show(page.getContractsList(), session, screen));
  }

  @Command(description = "Approve exactly the asks that a file names")
  void approve(
      @Parameters(
              paramLabel = "FILE",
              description = "From 'bulk waiting', without the rows that you do not approve")
          Path file,
      @Mixin Order order) {
    order.resume();
    Map<String, Order.Part> parts = new LinkedHashMap<>();
    new SheetFile(file, List.of("contract", "ask"), List.of())
        .read(
            NOTHING,
            row -> {
              String contract = row.read("contract", BulkCommands::wholeId);
              long ask = row.read("ask", BulkCommands::askId);
              var decide =
                  DecideAsk.newBuilder().setContract(contract).setAsk(ask).setApprove(true);
              String id = contract.substring(0, DIGITS_IN_REQUEST_ID) + "/" + ask;
              parts.put(
                  id,
                  new Order.Part(Words.id(contract), id, Request.newBuilder().setDecide(decide)));
            });
    order.sendAll(List.copyOf(parts.values()), _ -> "approved");
  }

  /** A repeat must name the version that its ask was made on, though marks have come since. */
  private static long seen(Contract contract) {
    return contract.getAsksList().stream()
        .filter(ask -> ask.getBy() == contract.getEnd() && ask.getKind() == ContractAsk.Kind.SETTLE)
        .map(ContractAsk::getSeenVersion)
        .findFirst()
        .orElse(contract.getState().getVersion());
  }

  /** The month is empty for a whole contract, and the price is in cents a lot. */
  private record Priced(Contract contract, String month, long price) {}

  private static List<Priced> prices(Path file, Order order, boolean forMarks) {
    Session session = order.session();
    Map<String, List<Contract>> named = new HashMap<>();
    for (Contract contract :
        all(session, ContractQuery.newBuilder().addAllPhases(Lookup.NOT_FAILED))
            .getContractsList()) {
      for (String name : List.of(contract.getId(), Labels.key(contract.getReference()))) {
        named.computeIfAbsent(name, _ -> new ArrayList<>()).add(contract);
      }
    }
    Function<String, Contract> now =
        name -> forward(named.getOrDefault(Labels.key(name), List.of()));
    // Marks are too many to keep. A repeat of one whose name has become unclear sends nothing.
    Function<String, Contract> meant =
        forMarks
            ? now
            : name -> now.apply(order.chooseId("contract " + name, () -> now.apply(name).getId()));
    List<Priced> prices = new ArrayList<>();
    SetMultimap<String, String> listed = HashMultimap.create();
    new SheetFile(file, List.of("contract", "price"), List.of("price"))
        .read(
            NOTHING,
            row -> {
              Contract contract = row.read("contract", meant);
              String month =
                  StripText.isStrip(contract) && !row.optional("month").isEmpty()
                      ? row.read("month", text -> monthOf(contract, text, forMarks))
                      : "";
              row.read("contract", _ -> once(month, listed.get(contract.getId())));
              Forward.Unit unit = contract.getTerms().getForward().getUnit();
              long cents = row.cents("price", Dollars.unitsPerLot(unit));
              prices.add(
                  new Priced(contract, month, row.read("price", _ -> Lots.price(cents, unit))));
            });
    return prices;
  }

  /** Empty if the cell names the strip's whole period. */
  private static String monthOf(Contract strip, String cell, boolean byMonth) {
    Period whole = Period.read(strip.getTerms().getForward().getMonth());
    Period named = Period.read(cell);
    if (named.equals(whole)) {
      return "";
    } else if (!byMonth) {
      throw new SheetException("is only a part of the strip; use 'contract unwind --month'");
    } else if (named.months() > 1 || !whole.all().contains(named.first())) {
      throw new SheetException("is not a month of " + whole);
    }
    return named.toString();
  }

  /** Rows are sent together, so two that overlap could take effect in either order. */
  private static String once(String month, Set<String> listed) {
    if (listed.contains(month)) {
      throw new SheetException("is in an earlier row too");
    } else if (month.isEmpty() ? !listed.isEmpty() : listed.contains("")) {
      throw new SheetException(
          "is in an earlier row too; mark a strip whole or by month, not both");
    }
    listed.add(month);
    return month;
  }

  private static Contract forward(List<Contract> found) {
    if (found.size() != 1) {
      throw new SheetException(
          found.isEmpty() ? "names no contract" : "names several contracts; give the whole id");
    } else if (!found.getFirst().getTerms().hasForward()) {
      throw new SheetException("is not a freight forward");
    }
    return found.getFirst();
  }

  /** The asker chooses an ask's id, and could use it again under the same reference. */
  private static String wholeId(String text) {
    if (!text.matches(Lookup.WHOLE_ID)) {
      throw new SheetException("is not a contract's whole id");
    }
    return text;
  }

  private static long askId(String text) {
    try {
      return Long.parseLong(text.startsWith(ASK_MARK) ? text.substring(ASK_MARK.length()) : text);
    } catch (NumberFormatException _) {
      throw new SheetException("is not an ask's id");
    }
  }

  private static ContractPage all(Session session, ContractQuery.Builder query) {
    return Pages.upTo(
        Integer.MAX_VALUE, query.setParty(session.party()).build(), session.calls()::listContracts);
  }

  private static Order.Part part(Priced row, Request.Builder request) {
    String id = row.contract.getId().substring(0, DIGITS_IN_REQUEST_ID);
    return new Order.Part((label(row.contract) + " " + row.month).strip(), id + row.month, request);
  }

  private static String label(Contract contract) {
    return contract.getReference().isEmpty()
        ? Words.id(contract.getId())
        : Words.plain(contract.getReference());
  }
}
