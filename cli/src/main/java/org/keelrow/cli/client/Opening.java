package org.keelrow.cli.client;

import java.util.Optional;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.Request;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What every open has, whatever its terms: a limit on the hubs' price, and a check for slips. */
final class Opening {
  private static final long UNQUOTED = -1;

  @Option(
      names = "--ref",
      paramLabel = "TEXT",
      defaultValue = "",
      description = "A label that both ends see, such as a trade id")
  private String reference;

  @Mixin private Confirmation confirmation;

  @Option(
      names = "--accept-rate",
      paramLabel = "PERCENT",
      description = "The most for all its hubs together, a year. Default: as quoted")
  private Optional<Percent> rate;

  @Option(names = "--first-rate", paramLabel = "PPM", hidden = true)
  private Optional<Long> pinnedRate;

  @Mixin private RouteOptions route;
  @Mixin private AskOptions ask;

  /**
   * @param noun what is opened
   * @param open has its peer and its terms
   */
  void send(String noun, OpenContract.Builder open, Order order) {
    String peer = open.getPeer();
    Optional<Percent> shown = DeskCommands.noteQuote(order.session(), peer, open.getTerms(), route);
    long most =
        rate.map(Percent::ppm).or(() -> pinnedRate).orElseGet(() -> firstRate(order, peer, shown));
    open.setReference(reference).setRoute(route.choice());
    if (most != UNQUOTED) {
      open.setAcceptRatePpm(most);
    }
    String what = open.getTerms().hasForward() ? "trade" : noun;
    confirmation.require(
        "The %s with %s".formatted(what, peer), Request.newBuilder().setOpen(open), order);
    order.send(
        ask.request().setOpen(open.setConfirm(confirmation.isGiven())),
        result -> "Opened %s %s with %s.".formatted(noun, Words.id(result.getId()), peer));
  }

  /** A repeat must not name a newer price, which would make it another request. */
  private static long firstRate(Order order, String peer, Optional<Percent> shown) {
    long ppm = order.chooseOr(UNQUOTED, "quote " + peer, shown.map(Percent::ppm).orElse(UNQUOTED));
    if (ppm != UNQUOTED && new Percent(ppm).canBeTyped()) {
      order.pin("--accept-rate", Percent.of(ppm));
    } else {
      order.pin("--first-rate", ppm);
    }
    return ppm;
  }
}
