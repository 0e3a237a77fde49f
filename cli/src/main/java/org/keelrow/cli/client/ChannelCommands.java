package org.keelrow.cli.client;

import io.grpc.StatusRuntimeException;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelAmount;
import org.keelrow.api.v1.ChannelPage;
import org.keelrow.api.v1.ChannelQuery;
import org.keelrow.api.v1.CloseChannel;
import org.keelrow.api.v1.DirectoryQuery;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.OpenChannel;
import org.keelrow.api.v1.PartyListing;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Split;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Every step in a channel's life. */
@Command(name = "channel", description = "Open, fund and close channels")
public final class ChannelCommands {
  @Command(description = "List channels")
  void list(@Mixin Pages pages, @Mixin Session session) {
    var query = ChannelQuery.newBuilder().setParty(session.party()).build();
    ChannelPage page = pages.fetch(query, session.calls()::listChannels);
    Table table =
        Table.of(
            ">channel", "with", ">yours, free", ">theirs, free", ">holds", ">proxies", "stage");
    for (Channel channel : page.getChannelsList()) {
      table.row(
          channel.getId(),
          channel.getPeer().getName(),
          Dollars.of(usable(channel)),
          Dollars.of(channel.getPeerFree()),
          Dollars.of(channel.getHolds()),
          Words.number(channel.getProxies()),
          Words.of(channel.getStage()));
    }
    session.print(page, screen -> screen.show(table, "No channels."));
  }

  @Command(description = "Show a channel")
  void show(
      @Parameters(paramLabel = "CHANNEL", description = Lookup.CHANNEL) String name,
      @Mixin Session session) {
    Channel channel = Lookup.channel(session, name);
    Table facts =
        Table.facts().row("Channel", channel.getId() + ", with " + channel.getPeer().getName());
    facts.row("Stage", Words.of(channel.getStage())).any("Reason", channel.getReason());
    facts.row(
        "Version",
        channel.getVersion()
            + (channel.getPendingVersions() > 0 ? ", and a later one is pending" : ""));
    facts
        .row("Proxies", Words.number(channel.getProxies()))
        .row("The ledger holds", Dollars.of(channel.getHolds()));
    if (channel.hasDispute()) {
      facts.row("Dispute", LeaseText.dispute(channel.getDispute(), session.times()));
    }
    Table sides = Table.of("", ">you", ">" + channel.getPeer().getName());
    addSplit(sides, channel, "Deposited", channel.getDeposited());
    addSplit(sides, channel, "Withdrawn", channel.getWithdrawn());
    addSplit(
        sides,
        channel,
        "Transferred",
        Split.newBuilder().setFirst(channel.getNet()).setSecond(-channel.getNet()).build());
    addSplit(sides, channel, "Locked or handed off", channel.getLocked());
    sides.row("Free", Dollars.of(usable(channel)), Dollars.of(channel.getPeerFree()));
    if (channel.getHalfSigned() > 0) {
      sides.row("Half signed", Dollars.of(channel.getHalfSigned()));
    }
    session.print(
        channel,
        screen -> {
          screen.show(facts);
          screen.blank();
          screen.show(sides);
        });
  }

  @Command(description = "Open a channel, with money from your ledger account")
  void open(
      @Parameters(paramLabel = "PARTY", description = "The neighbour") String peer,
      @Parameters(paramLabel = "DOLLARS", description = "Your deposit") Dollars deposit,
      @Mixin Order order) {
    order.send(
        Request.newBuilder()
            .setOpenChannel(OpenChannel.newBuilder().setPeer(peer).setDeposit(deposit.cents())),
        result ->
            "Opened channel %d with %s. %s"
                .formatted(result.getNumber(), peer, whatFollows(order.session(), peer)));
  }

  private static String whatFollows(Session session, String peer) {
    return eitherLends(session, peer)
        ? "It carries contracts as far as they deposit too, which may be less than you have."
            + " See 'keelrow channel list'."
        : "It carries no contract while neither of you is a hub.";
  }

  /** The channel is open by now, so a question that fails must not fail the command. */
  private static boolean eitherLends(Session session, String peer) {
    try {
      var query = DirectoryQuery.newBuilder().setName(peer).build();
      return session.summary().hasOffer()
          || session.calls().listParties(query).getPartiesList().stream()
              .anyMatch(PartyListing::hasOffer);
    } catch (StatusRuntimeException unknown) {
      return true;
    }
  }

  @Command(description = "Move money from your ledger account into a channel")
  void deposit(
      @Parameters(paramLabel = "CHANNEL", description = Lookup.CHANNEL) String name,
      @Parameters(paramLabel = "DOLLARS", description = "How much") Dollars amount,
      @Mixin Order order) {
    order.send(
        Request.newBuilder().setDeposit(amount(order, name, amount)),
        _ -> "Deposited " + Dollars.of(amount.cents()) + ".");
  }

  @Command(description = "Move free money from a channel to your ledger account")
  void withdraw(
      @Parameters(paramLabel = "CHANNEL", description = Lookup.CHANNEL) String name,
      @Parameters(paramLabel = "DOLLARS", description = "How much") Dollars amount,
      @Mixin Order order) {
    order.send(
        Request.newBuilder().setWithdraw(amount(order, name, amount)),
        _ -> "Withdrew " + Dollars.of(amount.cents()) + ".");
  }

  @Command(description = "Close a channel, and hand off every contract that it carries")
  void close(
      @Parameters(paramLabel = "CHANNEL", description = Lookup.CHANNEL) String name,
      @Option(
              names = "--reason",
              paramLabel = "TEXT",
              defaultValue = "closed by its owner",
              description = "Kept with the channel")
          String reason,
      @Mixin Order order) {
    Session session = order.session();
    int channel = Lookup.channelId(order, name);
    var params = session.status().getParams();
    String window = session.times().blocks(params.getWindowBlocks());
    order.send(
        Request.newBuilder()
            .setCloseChannel(CloseChannel.newBuilder().setChannel(channel).setReason(reason)),
        _ ->
            ("Channel %d is closing, and each contract that it carries is handed off. What is free in it goes to the ledger accounts in %s."
                    + " Whoever claimed it first pays a fee of %s, and has a bond of %s back then.")
                .formatted(
                    channel, window, Dollars.of(params.getFee()), Dollars.of(params.getBond())));
  }

  private static ChannelAmount amount(Order order, String name, Dollars amount) {
    return ChannelAmount.newBuilder()
        .setChannel(Lookup.channelId(order, name))
        .setAmount(amount.cents())
        .build();
  }

  private static void addSplit(Table table, Channel channel, String name, Split split) {
    boolean first = channel.getEnd() == End.FIRST;
    table.row(
        name,
        Dollars.of(first ? split.getFirst() : split.getSecond()),
        Dollars.of(first ? split.getSecond() : split.getFirst()));
  }

  private static long usable(Channel channel) {
    return channel.getFree() - channel.getHalfSigned();
  }
}
