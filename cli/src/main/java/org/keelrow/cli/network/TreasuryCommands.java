package org.keelrow.cli.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Custodian;
import org.keelrow.deploy.CustodyFile;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Invitation;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Treasury;
import org.keelrow.deploy.TreasuryAccount;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.rules.Refused;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** An account that no trading key can touch. */
@Command(name = "treasury", description = "Keep money in an account that needs two custodians")
public final class TreasuryCommands {
  /** A treasury's file, and the way to its ledger. */
  static final class Place {
    @Parameters(index = "0", paramLabel = "FILE", description = "The treasury's file")
    private Path file;

    @Option(
        names = "--invitation",
        paramLabel = "DIR",
        required = true,
        description = "From 'keelrow invite'")
    private Path invitation;

    TreasuryAccount accountOf(Treasury treasury) {
      return new TreasuryAccount(treasury, Invitation.read(invitation));
    }
  }

  @Command(name = "new", description = "Make a treasury's key, and print its registration")
  void make(
      @Mixin Place place,
      @Option(
              names = "--name",
              paramLabel = "NAME",
              required = true,
              description = "Its name on the ledger")
          String name,
      @Option(
              names = "--custodians",
              paramLabel = "CARD",
              split = ",",
              required = true,
              description = "Three custodians' cards")
          List<String> cards,
      @Mixin TwoCustodians present,
      @Mixin SiteOption folder,
      @Mixin Screen screen)
      throws IOException {
    requireNoNode(folder.any());
    CustodianCommands.requireNew(place.file);
    List<Custodian.Card> three = cards.stream().map(Custodian.Card::parse).toList();
    CustodyFile.requireThree(three);
    var network = GenesisFile.read(Invitation.read(place.invitation).genesis()).network();
    Treasury treasury = Treasury.make(place.file, network.id(), name, three, present.unlock(three));
    screen.effects().partlyDone("It was made. 'keelrow treasury show' has its registration.");
    screen.say("Wrote " + place.file + ", the only copy of its key. Give each custodian a copy.");
    screen.say("1. The third custodian opens it with another, by 'keelrow treasury check'.");
    screen.say("2. A member registers it:");
    screen.say("     keelrow sponsor " + treasury.registration() + " --funds DOLLARS");
  }

  @Command(description = "Show that two custodians can open it. Nothing is signed")
  void check(
      @Parameters(paramLabel = "FILE", description = "The treasury's file") Path file,
      @Mixin TwoCustodians present,
      @Mixin SiteOption folder,
      @Mixin Screen screen) {
    requireNoNode(folder.any());
    Treasury treasury = Treasury.at(file);
    var _ = treasury.open(present.unlock(treasury.sealed().cards()));
    screen.say("It opens, and has the key of " + treasury.name() + ".");
    treasury.sealed().cards().forEach(card -> screen.say("Custodian " + card));
  }

  @Command(description = "Show its balance and payments. It needs no custodian")
  void show(@Mixin Place place, @Mixin Screen screen) {
    Treasury treasury = Treasury.at(place.file);
    try (TreasuryAccount account = place.accountOf(treasury)) {
      int own = numberOf(account, treasury);
      TreasuryAccount.Books books = account.books(own);
      Map<Integer, String> names =
          account.directory().stream()
              .collect(toMap(Status.Listing::account, one -> one.profile().name()));
      screen.say("%s has %s.".formatted(treasury.name(), Dollars.of(books.balance().free())));
      Table table = Table.of(">amount", "with", "reference");
      for (Payment payment : books.payments()) {
        table.row(
            Dollars.change(payment.changeFor(own)),
            names.getOrDefault(payment.counterpartyOf(own), ""),
            Words.plain(payment.reference()));
      }
      screen.show(table, books.isCut() ? "It has no recent payments." : "It has no payments.");
      if (books.isCut()) {
        screen.say(
            "Earlier payments are left out, since the ledger's archive or this machine's memory does not hold them all.");
      }
    } catch (CompletionException | Refused e) {
      throw unavailable(e);
    }
  }

  @Command(
      description = "Pay another account, with two custodians",
      footer = "%nIt is safe to run again, since a reference is paid once.")
  void pay(
      @Mixin Place place,
      @Parameters(index = "1", paramLabel = "PARTY", description = "The payee's name") String to,
      @Parameters(index = "2", paramLabel = "DOLLARS", description = "The amount") Dollars amount,
      @Option(
              names = "--reference",
              paramLabel = "TEXT",
              required = true,
              description = "This payment's own reference, which the payee sees")
          String reference,
      @Option(
              names = "--confirm",
              description =
                  "Even if some earlier payments are unknown, and one may have had this reference")
          boolean confirmed,
      @Mixin TwoCustodians present,
      @Mixin SiteOption folder,
      @Mixin Screen screen)
      throws InterruptedException {
    requireNoNode(folder.any());
    if (amount.cents() <= 0) {
      throw Failure.usage("The amount must be above 0.");
    } else if (reference.isEmpty() || reference.getBytes(UTF_8).length > Payment.MAX_TEXT) {
      throw Failure.usage("A reference has 1 to " + Payment.MAX_TEXT + " bytes.");
    }
    Treasury treasury = Treasury.at(place.file);
    String payment =
        "%s from %s to %s, as '%s'"
            .formatted(Dollars.of(amount.cents()), treasury.name(), to, Words.plain(reference));
    try (TreasuryAccount account = place.accountOf(treasury)) {
      int own = numberOf(account, treasury);
      int payee =
          account.directory().stream()
              .filter(one -> one.profile().name().equals(to) && one.account() != own)
              .findAny()
              .orElseThrow(() -> Failure.refused("No other party is called " + to + "."))
              .account();
      TreasuryAccount.Outcome outcome =
          account.pay(
              own,
              payee,
              amount.cents(),
              reference,
              confirmed,
              _ -> {
                screen.note("Your passphrases will pay " + payment + ".");
                return treasury.open(present.unlock(treasury.sealed().cards()));
              },
              () -> screen.effects().sending("It may be paid. Run the same command again."));
      if (outcome == TreasuryAccount.Outcome.OVERTAKEN) {
        screen.effects().answered();
        throw Failure.refused("Nothing was paid, since another payment came first. Run it again.");
      }
      screen.effects().allDone();
      boolean now = outcome == TreasuryAccount.Outcome.PAID;
      screen.say((now ? "Paid " : "It had already paid ") + payment + ".");
    } catch (CompletionException | Refused e) {
      throw unavailable(e);
    }
  }

  private static Failure unavailable(RuntimeException e) {
    Throwable cause = e instanceof CompletionException ? e.getCause() : e;
    return new Failure(
        Failure.Exit.UNAVAILABLE,
        "It is not known, since " + (cause instanceof Refused why ? why.detail() : cause) + ".");
  }

  private static int numberOf(TreasuryAccount account, Treasury treasury) {
    return account
        .number()
        .orElseThrow(
            () ->
                Failure.refused(
                    "This key has no account yet, so send nothing to its name. A member registers it:\n     keelrow sponsor "
                        + treasury.registration()
                        + " --funds DOLLARS"));
  }

  /** Whoever can take a trading key from a machine can take this key as it is opened there. */
  private static void requireNoNode(Site site) {
    if (site.exists() && site.homes().stream().anyMatch(Home::isNode)) {
      throw Failure.refused(
          site.folder() + " has a node. Open a treasury only on a machine that runs none.");
    }
  }
}
