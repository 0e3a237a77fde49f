package org.keelrow.cli.client;

import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.TokenId;
import org.keelrow.api.v1.TokenList;
import org.keelrow.api.v1.TokenQuery;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Access to a node's API. These need the operator's token. */
@Command(name = "token", description = "Make and revoke tokens for one party")
public final class TokenCommands {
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
      @Mixin Session session) {
    // A monitor's token is for the whole node, so the party only says which node.
    boolean monitor = role == AccessToken.Role.MONITOR;
    AccessToken token =
        session
            .calls()
            .createToken(
                AccessToken.newBuilder()
                    .setParty(monitor ? "" : session.party())
                    .setRole(role)
                    .setLabel(label)
                    .build());
    session.print(
        token,
        screen -> {
          screen.note(
              "Token %s gives %s access to %s at %s. It is shown only now:"
                  .formatted(
                      token.getId(),
                      Words.of(role),
                      monitor ? "the node" : token.getParty(),
                      session.address()));
          screen.say(token.getSecret());
        });
  }

  @Command(description = "List tokens")
  void list(@Mixin Session session) {
    TokenList tokens =
        session.calls().listTokens(TokenQuery.newBuilder().setParty(session.party()).build());
    Table table = Table.of("id", "party", "role", "label");
    tokens
        .getTokensList()
        .forEach(
            token ->
                table.row(
                    token.getId(), token.getParty(), Words.of(token.getRole()), token.getLabel()));
    session.print(tokens, screen -> screen.show(table, "No tokens."));
  }

  @Command(description = "Revoke a token at once")
  void revoke(
      @Parameters(paramLabel = "ID", description = "From 'keelrow token list'") String id,
      @Mixin Session session) {
    AccessToken token = session.calls().revokeToken(TokenId.newBuilder().setId(id).build());
    session.print(
        token,
        screen -> screen.say("Revoked token " + token.getId() + " of " + token.getParty() + "."));
  }
}
