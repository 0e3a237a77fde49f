package org.keelrow.cli.client;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.AuditPage;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.TokenId;
import org.keelrow.api.v1.TokenList;
import org.keelrow.api.v1.TokenQuery;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Access to a node's API. These need the operator's token. */
@Command(name = "token", description = "Make, limit and revoke tokens, and see what they did")
public final class TokenCommands {
  private static final String CHECK = "See 'keelrow token list'.";

  /** What can be set when a token is made, and changed later. */
  static final class Limits {
    @Option(
        names = "--expires-in",
        paramLabel = "TIME",
        description = "From now, or 0d for never. A new token's default: 90d")
    private Optional<Duration> lifetime = Optional.empty();

    @Option(
        names = "--daily-limit",
        paramLabel = "DOLLARS",
        description = "The most that a trading token may put at risk in 24 hours. Default: 100,000")
    private Optional<Dollars> dailyLimit = Optional.empty();

    @Option(
        names = "--any-price",
        negatable = true,
        description = "Let it open, unwind and settle at over 10%% worse than the published price")
    private @Nullable Boolean anyPrice;

    AccessToken.Builder toToken() {
      AccessToken.Builder token = AccessToken.newBuilder();
      lifetime.map(Duration::toMillis).ifPresent(token::setLifetimeMs);
      dailyLimit.map(Dollars::cents).ifPresent(token::setDailyLimit);
      return anyPrice == null ? token : token.setAnyPrice(anyPrice);
    }
  }

  @Command(description = "Make a token, and print it this once")
  void create(
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              defaultValue = "read-only",
              description =
                  "read-only (the default), trading, admin, or monitor for the node's metrics")
          AccessToken.Role role,
      @Option(
              names = "--label",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "Who or what it is for")
          String label,
      @Mixin Limits limits,
      @Mixin Session session) {
    // A monitor's token is for the whole node, so the party only says which node.
    boolean monitor = role == AccessToken.Role.MONITOR;
    AccessToken token =
        session.change(
            calls ->
                calls.createToken(
                    limits
                        .toToken()
                        .setParty(monitor ? "" : session.party())
                        .setRole(role)
                        .setLabel(label)
                        .build()),
            CHECK);
    session.print(
        token,
        screen -> {
          screen.note(
              "Token %s gives %s access to %s at %s. %s It is shown only now:"
                  .formatted(
                      token.getId(),
                      Words.of(role),
                      monitor ? "the node" : token.getParty(),
                      session.addresses().stream().map(URI::toString).collect(joining(",")),
                      termsOf(token)));
          screen.say(token.getSecret());
        });
  }

  @Command(description = "List tokens")
  void list(@Mixin Session session) {
    TokenList tokens =
        session.calls().listTokens(TokenQuery.newBuilder().setParty(session.party()).build());
    Table table = Table.of("id", "party", "role", "expires", ">daily limit", ">used", "label");
    tokens
        .getTokensList()
        .forEach(
            token ->
                table.row(
                    token.getId(),
                    token.getParty(),
                    Words.of(token.getRole()),
                    token.getExpiresAt().isEmpty() ? "never" : token.getExpiresAt(),
                    token.hasDailyLimit() ? Dollars.of(token.getDailyLimit()) : "",
                    token.hasAtRisk() ? Dollars.of(token.getAtRisk()) : "",
                    token.getLabel()));
    session.print(tokens, screen -> screen.show(table, "No tokens."));
  }

  @Command(description = "Change when a token expires, or its limits")
  void update(
      @Parameters(paramLabel = "ID", description = "From 'keelrow token list'") String id,
      @Mixin Limits limits,
      @Mixin Session session) {
    AccessToken token =
        session.change(calls -> calls.updateToken(limits.toToken().setId(id).build()), CHECK);
    session.print(token, screen -> screen.say("Changed token " + id + ". " + termsOf(token)));
  }

  @Command(description = "Show who did what with which token, oldest first")
  void audit(
      @Option(
              names = "--token",
              paramLabel = "ID",
              defaultValue = "",
              description = "Only this one")
          String id,
      @Option(names = "--since", paramLabel = "TIME", description = "Only the last 90m, 7d or such")
          Optional<Duration> since,
      @Mixin Pages pages,
      @Mixin Session session) {
    var query = AuditQuery.newBuilder().setParty(session.party()).setToken(id);
    since.ifPresent(span -> query.setSinceMs(Instant.now().minus(span).toEpochMilli()));
    AuditPage page = pages.fetch(query.build(), session.calls()::listAudit);
    Table table = Table.of("time", "token", "label", "party", "action", "request", "outcome", "");
    for (AuditEntry entry : page.getEntriesList()) {
      table.row(
          Instant.ofEpochSecond(entry.getTimeMs() / 1000).toString(),
          entry.getToken(),
          entry.getLabel(),
          entry.getParty(),
          entry.getAction(),
          entry.getRequestId(),
          entry.getOutcomeValue() == 0 ? "asked" : Words.of(entry.getOutcome()),
          entry.hasRequest() ? commandOf(entry.getRequest()) : entry.getDetail());
    }
    session.print(page, screen -> screen.show(table, "Nothing is recorded."));
  }

  private static String commandOf(Request request) {
    var field = Request.getDescriptor().findFieldByNumber(request.getCommandCase().getNumber());
    return TextFormat.printer()
        .emittingSingleLine(true)
        .printToString((Message) request.getField(field))
        .strip();
  }

  private static String termsOf(AccessToken token) {
    String life =
        token.getExpiresAt().isEmpty()
            ? "It never expires."
            : "It expires at " + token.getExpiresAt() + ".";
    return token.hasDailyLimit()
        ? life + " It may put " + Dollars.of(token.getDailyLimit()) + " at risk in 24 hours."
        : life;
  }

  @Command(description = "Revoke a token at once")
  void revoke(
      @Parameters(paramLabel = "ID", description = "From 'keelrow token list'") String id,
      @Mixin Session session) {
    AccessToken token =
        session.change(calls -> calls.revokeToken(TokenId.newBuilder().setId(id).build()), CHECK);
    session.print(
        token,
        screen -> {
          screen.say("Revoked token " + token.getId() + " of " + token.getParty() + ".");
          screen.note(
              "Blotter rows that it entered from edition 6 on expire with it. Its earlier rows and its asks still stand. If it leaked, see 'keelrow token audit'.");
        });
  }
}
