package org.keelrow.cli.client;

import com.google.protobuf.ByteString;
import org.keelrow.api.v1.BlockFullness;
import org.keelrow.api.v1.DirectoryPage;
import org.keelrow.api.v1.DirectoryQuery;
import org.keelrow.api.v1.Dispute;
import org.keelrow.api.v1.HubOffer;
import org.keelrow.api.v1.LedgerParams;
import org.keelrow.api.v1.LedgerQuery;
import org.keelrow.api.v1.LedgerStatus;
import org.keelrow.api.v1.PartyListing;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.SponsorParty;
import org.keelrow.cli.network.ExportCommand;
import org.keelrow.cli.network.VerifyCommand;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Registration;
import org.keelrow.protocol.chain.Profile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The ledger and its directory of parties. */
public final class LedgerCommands {

  private LedgerCommands() {}

  @Command(description = "List the network's parties, and what its hubs offer")
  static void parties(
      @Option(names = "--hubs", description = "Only hubs") boolean hubs,
      @Mixin Pages pages,
      @Mixin Session session) {
    DirectoryPage page =
        pages.fetch(
            DirectoryQuery.newBuilder().setHubsOnly(hubs).build(),
            session.ofAnyNode().calls()::listParties);
    Table table = Table.of(">account", "name", "node", "lends");
    for (PartyListing party : page.getPartiesList()) {
      table.row(
          party.getId(),
          party.getName(),
          party.getAddress(),
          party.hasOffer() ? HubCommands.describe(party.getOffer()) : "");
    }
    session.print(page, screen -> screen.show(table, "No parties."));
  }

  @Command(
      description =
          "Show the ledger's settings, load and disputes, or export and verify its history",
      subcommands = {ExportCommand.class, VerifyCommand.class})
  static void ledger(@Mixin Session session) {
    LedgerStatus ledger = session.ofAnyNode().calls().getLedger(LedgerQuery.getDefaultInstance());
    LedgerParams params = ledger.getParams();
    Times times = session.times();
    var load =
        ledger.getRecentList().stream()
            .mapToInt(BlockFullness::getTransactions)
            .summaryStatistics();
    Table facts =
        Table.facts()
            .row("Network", ledger.getNetwork())
            .row("Height", Words.number(ledger.getHeight()))
            .row(
                "Blocks",
                "every "
                    + times.blocks(1)
                    + ", of up to "
                    + Words.count(params.getBlockCap(), "transaction"))
            .row("Dispute window", times.blocks(params.getWindowBlocks()))
            .row("Longest lease term", times.blocks(params.getLeaseBlocks()))
            .row(
                "Fee and bond",
                Dollars.of(params.getFee()) + " and " + Dollars.of(params.getBond()))
            .row(
                "Last " + Words.count(load.getCount(), "block"),
                Words.count(load.getSum(), "transaction")
                    + ", at most "
                    + Math.max(0, load.getMax())
                    + " in one")
            .row("Open disputes", Words.number(ledger.getOpenDisputes()));
    for (Dispute dispute : ledger.getDisputesList()) {
      facts.row(
          "  " + Words.of(dispute.getKind()) + " " + Words.id(dispute.getId()),
          LeaseText.dispute(dispute, times));
    }
    session.print(ledger, screen -> screen.show(facts));
  }

  @Command(description = "Register a newcomer's key, and fund it from your ledger account")
  static void sponsor(
      @Parameters(paramLabel = "REGISTRATION", description = "What 'keelrow join' printed")
          String text,
      @Option(
              names = "--funds",
              paramLabel = "DOLLARS",
              required = true,
              description = "Its first balance")
          Dollars funds,
      @Mixin Order order) {
    Registration registration = Registration.parse(text);
    order.resume();
    if (!registration
        .network()
        .toString()
        .equals(order.session().calls().getLedger(LedgerQuery.getDefaultInstance()).getNetwork())) {
      throw Failure.refused("That registration is for another network.");
    }
    Profile profile = registration.profile();
    var listing =
        PartyListing.newBuilder()
            .setName(profile.name())
            .setKey(registration.key().toString())
            .setAddress(profile.address())
            .setNode(profile.node().toString());
    Profile.Offer offer = profile.offer();
    if (offer != null) {
      listing.setOffer(
          HubOffer.newBuilder()
              .setRatePpm(offer.ratePpm())
              .setLeast(offer.least())
              .setMost(offer.most()));
    }
    var sponsor =
        SponsorParty.newBuilder()
            .setListing(listing)
            .setConsent(ByteString.copyFrom(registration.consent().bytes()))
            .setFunds(funds.cents());
    order.send(
        Request.newBuilder().setSponsor(sponsor),
        result ->
            "Registered %s as account %d, with %s."
                .formatted(profile.name(), result.getNumber(), Dollars.of(funds.cents())));
  }
}
