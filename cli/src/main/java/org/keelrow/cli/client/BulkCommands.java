package org.keelrow.cli.client;

import static org.keelrow.cli.client.ContractText.label;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.keelrow.api.sheet.Layout;
import org.keelrow.api.sheet.Meaning;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.DecideAsk;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RequestBatch;
import org.keelrow.api.v1.SettleContract;
import org.keelrow.api.v1.UpdateContract;
import org.keelrow.cli.client.PricesFile.Priced;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.rules.Labels;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One step for each row of a file. If any row is wrong, nothing is sent. */
@Command(name = "bulk", description = "Mark, settle or approve many contracts from a file")
public final class BulkCommands {
  private static final String DRY_RUN = "Show how the file reads, and send nothing";
  private static final String PRICES =
      "CSV with the columns contract (a reference or a whole id) and price";
  private static final int DIGITS_IN_REQUEST_ID = 16;

  /** The column called what is the asker's own text, which must not stop the file. */
  private static final Layout ASKS =
      new Layout(Layout.Kind.INSTRUCTIONS, List.of("contract", "ask"), List.of("what"), List.of());

  /** Keeps a spreadsheet from rounding an ask's id as a number. */
  private static final String ASK_MARK = "#";

  @Command(description = "Mark forwards to market")
  void mark(
      @Parameters(paramLabel = "FILE", description = PRICES + ", and for a strip perhaps month")
          Path file,
      @Option(names = "--dry-run", description = DRY_RUN) boolean dryRun,
      @Mixin NotationOptions written,
      @Mixin Confirmation confirmation,
      @Mixin Order order) {
    order.resumeInParts();
    List<Priced> rows = prices(new PricesFile(file, written.notation(), true), order);
    List<Order.Part> parts = new ArrayList<>();
    for (Priced row : rows) {
      var update =
          UpdateContract.newBuilder()
              .setContract(row.contract().getId())
              .setOperation(Operation.newBuilder().setMark(row.price()).setMonth(row.month()));
      parts.add(part(row, Request.newBuilder().setBulk(true).setUpdate(update)));
    }
    if (dryRun) {
      show(parts, marks(rows), order.session());
      return;
    }
    confirmation.require(parts, order);
    order.sendAll(parts, result -> "marked in version " + result.getNumber());
  }

  @Command(description = "Settle forwards early, by agreement")
  void settle(
      @Parameters(paramLabel = "FILE", description = PRICES) Path file,
      @Option(names = "--dry-run", description = DRY_RUN) boolean dryRun,
      @Mixin NotationOptions written,
      @Mixin Confirmation confirmation,
      @Mixin AskOptions ask,
      @Mixin Order order) {
    order.resumeInParts();
    Session session = order.session();
    List<Order.Part> parts = new ArrayList<>();
    List<Settling.Line> lines = new ArrayList<>();
    for (Priced row : prices(new PricesFile(file, written.notation(), false), order)) {
      Contract contract = row.contract();
      long seen = order.choose("seen " + contract.getId(), () -> seen(contract));
      long gain =
          order.choose(
              "gain %s %d %d".formatted(contract.getId(), seen, row.price()),
              () -> ContractText.firstsGainAt(contract, row.price()));
      if (contract.getState().getSettled() && contract.getState().getGain() == gain) {
        session.print(contract, screen -> screen.say(label(contract) + ": settled"));
        session.screen().effects().partlyDone("Some rows had been settled before.");
        continue;
      }
      var settle = SettleContract.newBuilder().setContract(contract.getId()).setGain(gain);
      parts.add(part(row, ask.request().setSeenVersion(seen).setSettle(settle)));
      lines.add(Settling.Line.whole(contract, row.price(), gain));
    }
    if (dryRun) {
      show(parts, Settling.table(lines), session);
      return;
    }
    Settling.show(lines, session);
    confirmation.require(parts, order);
    order.sendAll(parts, _ -> "settled");
  }

  @Command(description = "Show every ask that waits for you, and save them for 'bulk approve'")
  void waiting(
      @Parameters(paramLabel = "FILE", description = "The CSV to write") Path file,
      @Mixin Session session) {
    ContractPage page = undecided(session);
    try (CsvWriter csv = CsvWriter.builder().build(file)) {
      csv.writeRecord("contract", "ask", "what");
      for (Contract contract : page.getContractsList()) {
        for (ContractAsk ask : contract.getAsksList()) {
          if (ask.getNeedsDecision()) {
            String doubt = ask.getDoubt().isEmpty() ? "" : "; " + Words.plain(ask.getDoubt());
            csv.writeRecord(
                contract.getId(), ASK_MARK + ask.getId(), inWords(contract, ask) + doubt);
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
      @Mixin NotationOptions written,
      @Mixin Confirmation confirmation,
      @Mixin Order order) {
    order.resume();
    Map<String, Order.Part> parts = new LinkedHashMap<>();
    new SheetFile(file, ASKS, written.notation())
        .read(
            Order.NOTHING_SENT,
            order.session().screen()::note,
            row -> {
              row.mustMean(Meaning.NO_TERMS);
              String contract = row.read("contract", BulkCommands::wholeId);
              long ask = row.read("ask", BulkCommands::askId);
              var decide =
                  DecideAsk.newBuilder().setContract(contract).setAsk(ask).setApprove(true);
              String id = partId(contract, ask);
              parts.put(
                  id,
                  new Order.Part(Words.id(contract), id, Request.newBuilder().setDecide(decide)));
            });
    List<Order.Part> waiting = new ArrayList<>();
    for (Contract contract : undecided(order.session()).getContractsList()) {
      for (ContractAsk ask : contract.getAsksList()) {
        Order.Part part = parts.get(partId(contract.getId(), ask.getId()));
        if (ask.getNeedsDecision() && part != null) {
          waiting.add(new Order.Part(inWords(contract, ask), part.id(), part.request()));
        }
      }
    }
    confirmation.require(waiting, order);
    order.sendAll(List.copyOf(parts.values()), _ -> "approved");
  }

  private static ContractPage undecided(Session session) {
    return all(session, ContractQuery.newBuilder().setNeedsDecision(true));
  }

  private static String inWords(Contract contract, ContractAsk ask) {
    return Words.plain("On %s: %s".formatted(label(contract), AskText.what(contract, ask)));
  }

  private static String partId(String contract, long ask) {
    return contract.substring(0, DIGITS_IN_REQUEST_ID) + "/" + ask;
  }

  /** A repeat must name the version that its ask was made on, though marks have come since. */
  private static long seen(Contract contract) {
    return contract.getAsksList().stream()
        .filter(ask -> ask.getBy() == contract.getEnd() && ask.getKind() == ContractAsk.Kind.SETTLE)
        .map(ContractAsk::getSeenVersion)
        .findFirst()
        .orElse(contract.getState().getVersion());
  }

  private static void show(List<Order.Part> parts, Table table, Session session) {
    var requests = RequestBatch.newBuilder();
    parts.forEach(part -> requests.addRequests(part.request()));
    session.print(requests, screen -> screen.show(table, "There is nothing to send."));
    Confirmation.noteDoubts(parts, session);
  }

  private static Table marks(List<Priced> rows) {
    Table table = Table.of("contract", "month", ">mark");
    for (Priced row : rows) {
      Forward.Unit unit = row.contract().getTerms().getForward().getUnit();
      table.row(label(row.contract()), row.month(), Dollars.price(row.price(), unit));
    }
    return table;
  }

  private static List<Priced> prices(PricesFile file, Order order) {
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
    return file.read(
        file.byMonth()
            ? now
            : name -> now.apply(order.chooseId("contract " + name, () -> now.apply(name).getId())),
        session.screen()::note);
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
    String id = row.contract().getId().substring(0, DIGITS_IN_REQUEST_ID);
    return new Order.Part(
        (label(row.contract()) + " " + row.month()).strip(), id + row.month(), request);
  }
}
