package org.keelrow.node.api.commands;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Audit;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.engine.Waited;
import org.keelrow.protocol.rules.Labels;

/**
 * The asks that their parties may not have yet. Each waits for its turn, or was turned away lately
 * and will be repeated. Its lifetime runs from its first try, and it can be withdrawn.
 */
final class WaitingAsks {
  /** Several times the longest pause that a client is told to make. */
  private static final Duration REPEATED_WITHIN = Duration.ofMinutes(2);

  private static final long MOST_BYTES = 8 << 20;
  private static final int ASK_BYTES = 512;

  private record Id(int account, String requestId) {
    Id(Commands.Accepted ask) {
      this(ask.account(), ask.request().getRequestId());
    }
  }

  /**
   * @param since its height
   */
  private record FirstTry(Commands.Accepted ask, long since) {}

  private final Host host;

  private final Map<Id, FirstTry> underWay = new ConcurrentHashMap<>();

  private final Map<Id, FirstTry> turnedAway =
      CacheBuilder.newBuilder()
          .expireAfterWrite(REPEATED_WITHIN)
          .maximumWeight(MOST_BYTES)
          .weigher((Id _, FirstTry one) -> ASK_BYTES + 4 * one.ask.request().getSerializedSize())
          .build()
          .asMap();

  WaitingAsks(Host host) {
    this.host = host;
  }

  /** Gives the try's command, less the time since an earlier one was turned away. */
  Command onSent(Commands.Accepted ask) {
    if (!mayAsk(ask)) {
      return ask.command();
    }
    FirstTry first = firstTryOf(ask);
    underWay.putIfAbsent(new Id(ask), first);
    return new Waited(host.network().params(), first.since, host.health().height())
        .applyTo(ask.command());
  }

  /** For a try that was never sent. */
  void onTurnedAway(Commands.Accepted ask) {
    if (mayAsk(ask)) {
      turnedAway.put(new Id(ask), firstTryOf(ask));
    }
  }

  void onReply(Commands.Accepted ask, Reply reply) {
    if (!mayAsk(ask)) {
      return;
    }
    Id id = new Id(ask);
    FirstTry first = firstTryOf(ask);
    if (reply instanceof Reply.Failed failed && failed.code().isTransient()) {
      turnedAway.put(id, first);
    } else {
      turnedAway.remove(id, first);
    }
    underWay.remove(id, first);
  }

  private FirstTry firstTryOf(Commands.Accepted ask) {
    Id id = new Id(ask);
    FirstTry earlier = underWay.getOrDefault(id, turnedAway.get(id));
    return earlier != null && earlier.ask.asksTheSameAs(ask)
        ? earlier
        : new FirstTry(ask, host.health().height());
  }

  /** Those that a withdrawal on this contract may mean. */
  List<Command.WithdrawAsk.Waiting> on(int account, Hash contract) {
    String address = contract.toString();
    return of(account)
        .filter(
            ask ->
                ask.command() instanceof Command.OnContract on
                    ? on.contract().equals(contract)
                    : ask.id().equals(address))
        .map(
            ask ->
                new Command.WithdrawAsk.Waiting(
                    ask.request().getRequestId(), (Command.Once) ask.command()))
        .toList();
  }

  /** The contract that the one open with this reference will make, or else zero. */
  Hash openUnder(int account, String reference) {
    String key = Labels.key(reference);
    List<Commands.Accepted> opens =
        of(account)
            .filter(
                ask ->
                    ask.command() instanceof Command.Open open
                        && Labels.key(open.reference()).equals(key))
            .toList();
    return opens.size() == 1 ? Hash.parse(opens.getFirst().id()) : Hash.ZERO;
  }

  private Stream<Commands.Accepted> of(int account) {
    Set<Id> seen = new HashSet<>();
    return Stream.concat(underWay.entrySet().stream(), turnedAway.entrySet().stream())
        .filter(one -> one.getKey().account == account && seen.add(one.getKey()))
        .map(one -> one.getValue().ask);
  }

  private static boolean mayAsk(Commands.Accepted ask) {
    return switch (ask.command()) {
      case Command.Update _ -> !Audit.isCounted(ask.request());
      case Command.Open _, Command.Settle _, Command.Reroute _ -> true;
      default -> false;
    };
  }
}
