package org.keelrow.protocol.engine;

import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.party.core.Margins;

/**
 * A command's wait for admission, between two heights. Its party counts from when it takes the
 * command, so the wait is added to a mark's age and taken from an ask's lifetime.
 */
public record Waited(Params params, long from, long to) {
  public Command applyTo(Command command) {
    if (to <= from) {
      return command;
    }
    return switch (command) {
      case Command.Asked(var given, var asker) -> new Command.Asked(applyTo(given), asker);
      case Command.Limited(Command.Once given, var limit) ->
          new Command.Limited((Command.Once) applyTo(given), limit);
      case Command.Open(
              var peer,
              var rules,
              var terms,
              var reference,
              var route,
              var scope,
              var confirmed,
              var limit) ->
          new Command.Open(
              peer, rules, terms, reference, route, whatIsLeft(scope), confirmed, limit);
      case Command.Update(
              var contract,
              var operation,
              long ageMs,
              var ageBy,
              var scope,
              var sentAs) ->
          new Command.Update(
              contract,
              operation,
              ageMs + (to - from - 1) * params.blockMs(),
              ageBy,
              whatIsLeft(scope),
              sentAs);
      case Command.Settle(var contract, var gain, var scope) ->
          new Command.Settle(contract, gain, whatIsLeft(scope));
      // A change of path alone gives nobody an option, so only a lifetime that was chosen is cut.
      case Command.Reroute(var contract, var route, var scope) when scope.lifetimeMs() != 0 ->
          new Command.Reroute(contract, route, whatIsLeft(scope));
      default -> command;
    };
  }

  /** No lifetime is shorter than a block, so one that is over becomes a last height. */
  private Ask.Scope whatIsLeft(Ask.Scope scope) {
    long expiry = new Margins(params).askExpiry(from, scope.lifetimeMs());
    return new Ask.Scope(
        scope.seenVersion(),
        Math.max(1, expiry - to) * params.blockMs(),
        scope.ratePpm(),
        expiry > to ? scope.until() : Math.min(scope.until(), expiry),
        scope.quoted());
  }
}
