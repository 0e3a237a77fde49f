package org.keelrow.check.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.PartySummary;

/** Checks that what a party has been shown, or told is done, is there in each later read. */
final class Reads {
  /**
   * A number that only grows. A confirmation sets a floor for later reads and is not one itself.
   */
  private record Level(long sent, long answered, long value, boolean confirmation) {}

  private final Map<String, List<Level>> levels = new LinkedHashMap<>();

  private Reads() {}

  static void check(History history, Verdict verdict) {
    Reads reads = new Reads();
    reads.gather(history);
    reads.levels.forEach(
        (what, levels) -> {
          compare(what, levels, true, Promise.KEPT, verdict);
          compare(what, levels, false, Promise.NEVER_BACK, verdict);
        });
  }

  private void gather(History history) {
    for (Order order : history.done(_ -> true)) {
      if (!order.contract().isEmpty()) {
        confirm(order, "version of " + order.contract(), order.result().getNumber());
      } else if (order.request().hasSetPolicy()) {
        confirm(order, "limit", order.request().getSetPolicy().getMaxRatePpm());
      } else if (order.request().hasPublish()) {
        confirm(order, "offer", order.request().getPublish().getOffer().getMost());
      }
    }
    Map<String, Long> stood = Contracts.frozenAt(history);
    Thaws thaws = new Thaws(history);
    for (History.Seen<Contract> seen : history.contracts) {
      Contract contract = seen.value();
      // A read gives the latest complete version, and a freeze may leave an unconfirmed one out.
      long version =
          Math.min(
              thaws.certain(contract.getId(), contract.getState().getVersion()),
              stood.getOrDefault(contract.getId(), Long.MAX_VALUE));
      read(seen, "version of " + contract.getId(), version);
      read(
          seen,
          "ending of " + contract.getId(),
          contract.getPhase() == Contract.Phase.ENDED ? 1 : 0);
    }
    for (History.Seen<Channel> seen : history.channels) {
      Channel channel = seen.value();
      String name = " of channel " + channel.getId();
      read(seen, "stage" + name, channel.getStageValue());
      read(
          seen,
          "deposits" + name,
          channel.getDeposited().getFirst() + channel.getDeposited().getSecond());
      read(
          seen,
          "withdrawals" + name,
          channel.getWithdrawn().getFirst() + channel.getWithdrawn().getSecond());
      if (channel.getStage() == Channel.Stage.OPEN) {
        read(seen, "version" + name, channel.getVersion());
      }
    }
    for (History.Seen<PartySummary> seen : history.summaries) {
      read(seen, "limit", seen.value().getPolicy().getMaxRatePpm());
      read(seen, "offer", seen.value().getOffer().getMost());
      read(seen, "last event", seen.value().getLastEvent());
      read(seen, "fees", seen.value().getLedger().getFeesPaid());
      read(seen, "height", seen.value().getHeight());
    }
  }

  private void confirm(Order order, String what, long value) {
    add(order.party(), what, new Level(0, order.endedAt(), value, true));
  }

  private void read(History.Seen<?> seen, String what, long value) {
    add(seen.party(), what, new Level(seen.sent(), seen.answered(), value, false));
  }

  private void add(String party, String what, Level level) {
    levels.computeIfAbsent(party + "'s " + what, _ -> new ArrayList<>()).add(level);
  }

  private static void compare(
      String what, List<Level> levels, boolean confirmations, Promise promise, Verdict verdict) {
    NavigableMap<Long, Long> highestBy = new TreeMap<>();
    long highest = 0;
    for (Level level : levels.stream().sorted(Comparator.comparingLong(Level::answered)).toList()) {
      if (level.confirmation == confirmations) {
        highest = Math.max(highest, level.value);
        highestBy.put(level.answered, highest);
      }
    }
    for (Level level : levels) {
      Map.Entry<Long, Long> before = highestBy.lowerEntry(level.sent);
      if (before != null) {
        verdict.that(
            promise,
            level.value >= before.getValue(),
            what,
            "was",
            before.getValue(),
            "and at",
            level.sent,
            "read as",
            level.value);
      }
    }
  }
}
