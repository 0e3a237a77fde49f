package org.keelrow.node.api.commands;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.node.api.ScriptedHost.ALICE;
import static org.keelrow.node.api.ScriptedHost.BOB;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Stall;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** Alice and Bob are joined by the hub cheap at 7%, and by the hub dear at 8%. */
class QuotesTest {
  private static final int CHEAP = 3;
  private static final int DEAR = 4;
  private static final Amounts STAKES = new Amounts(100, 100);

  private final Caller desk =
      new Caller(AccessToken.newBuilder().setId("desk").setRole(AccessToken.Role.ADMIN).build());
  private final ScriptedHost host;
  private final QuotedRates quoted;

  QuotesTest(@TempDir Path folder) {
    host = new ScriptedHost(folder);
    quoted = new QuotedRates(host, 10);
    List<Status> statuses = new ArrayList<>(List.of(hub(CHEAP, 0, 70_000), hub(DEAR, 0, 80_000)));
    for (int hub : List.of(CHEAP, DEAR)) {
      for (int end : List.of(ALICE, BOB)) {
        statuses.add(
            new Status.Channel(
                statuses.size(),
                end,
                hub,
                0,
                STAKES,
                Amounts.NONE,
                STAKES.total(),
                0,
                null,
                false,
                0,
                Amounts.NONE));
      }
    }
    host.directory().apply(new Block(2, false, List.of(), statuses));
  }

  @Test
  void aQuoteGoesRoundASilentHub() {
    host.silent = Set.of(CHEAP);
    assertThat(quote().getWarning()).isEqualTo("cheap does not answer, and is left out");
    assertThat(heldTo()).isEqualTo(80_000);
    host.silent = Set.of();
    assertThat(quote().getWarning()).isEmpty();
    assertThat(heldTo()).isEqualTo(70_000);
  }

  @Test
  void andRoundOneThatLetALeaseWithThatEndRunOutOfTime() {
    host.stalls = Map.of(CHEAP, new Stall(CHEAP, BOB, 100, 0));
    assertThat(quote().getWarning()).startsWith("cheap is left out, since a lease");
    assertThat(heldTo()).isEqualTo(80_000);

    host.stalls = Map.of(CHEAP, new Stall(CHEAP, DEAR, 100, 0));
    assertThat(quote().getWarning()).isEmpty();
    assertThat(heldTo()).isEqualTo(70_000);
  }

  /** Its reply may be lost, or read by another client of the token. */
  @Test
  void thatLoosensNoEarlierQuoteAndSaysHowToOpen() {
    quote();
    host.silent = Set.of(CHEAP);
    Quote dearer = quote();
    assertThat(heldTo()).isEqualTo(70_000);
    assertThat(dearer.getAcceptRatePpm()).isEqualTo(80_000);
    assertThat(dearer.getWarning()).contains("accept_rate_ppm");
  }

  /** The command line opens at this price with no further question. */
  @Test
  void norDoesOneThatKeepsTheEarlier() {
    quote();
    host.silent = Set.of(CHEAP);
    assertThat(quote(true).getAcceptRatePpm()).isEqualTo(70_000);
    assertThat(heldTo()).isEqualTo(70_000);
  }

  @Test
  void aHubCannotShedItsQuoteByRaisingItsRateAndFallingSilent() {
    quote();
    host.directory().apply(new Block(3, false, List.of(), List.of(hub(CHEAP, 1, 75_000))));
    host.silent = Set.of(CHEAP);
    quote();
    assertThat(heldTo()).isEqualTo(70_000);
  }

  @Test
  void withNoWayRoundItNamesTheBestPathAndWarns() {
    host.silent = Set.of(CHEAP, DEAR);
    assertThat(quote().getWarning()).startsWith("cheap does not answer, so the open may fail");
    assertThat(heldTo()).isEqualTo(70_000);
  }

  private Quote quote() {
    return quote(false);
  }

  private Quote quote(boolean keepEarlier) {
    var query = QuoteQuery.newBuilder().setKeepEarlier(keepEarlier).setPeer("bob");
    query
        .getTermsBuilder()
        .getBalanceBuilder()
        .setStakes(TermsMapping.split(STAKES))
        .setMaturity(1000);
    Summary summary = (Summary) requireNonNull(host.script.apply(new Command.Summarise(false)));
    return new Quotes(host, new Names(host.directory()), quoted, desk)
        .quote(ALICE, summary, query.build());
  }

  private @Nullable Long heldTo() {
    return quoted.get(
        desk,
        ALICE,
        new Command.Open(
            BOB, BalanceRules.NAME, new BalanceTerms(STAKES, 1000).toBlob(), "", Route.ANY));
  }

  private static Status hub(int account, long revision, long ratePpm) {
    var profile =
        new Profile(
            account == CHEAP ? "cheap" : "dear",
            "",
            Hash.ZERO,
            new Profile.Offer(ratePpm, 1, 1000));
    return new Status.Listing(account, new Blob(new byte[] {(byte) account}), revision, profile);
  }
}
