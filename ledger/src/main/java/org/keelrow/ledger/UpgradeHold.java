package org.keelrow.ledger;

import static java.util.Objects.requireNonNull;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.Undefended;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Problem;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a ledger that another release ran from making blocks, and so every window and deadline from
 * running, until each member's keepers follow it again or an operator names those to do without.
 * Keepers of another release cannot follow. The hold ends once for each edition, at every replica
 * that hears of it. See journal/holding-an-upgrade.md.
 */
final class UpgradeHold {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeHold.class);
  private static final Duration PACE = Duration.ofMillis(500);
  private static final int MOST_SHOWN = 8;

  final Attendance attendance = new Attendance();

  private final ReplicaLinks links;
  private final Chain chain;
  private final BooleanSupplier caughtUp;
  private final Path mark;
  private volatile boolean lifted;
  private volatile Undefended lastFound = Undefended.NOBODY;

  UpgradeHold(Path data, ReplicaLinks links, Chain chain, BooleanSupplier caughtUp) {
    this.links = links;
    this.chain = chain;
    this.caughtUp = caughtUp;
    this.mark = data.resolve("defended-" + chain.editions().supported().number());
    this.lifted = Files.exists(mark);
  }

  boolean isOn() {
    Editions editions = chain.editions();
    return !lifted && editions.inForce().number() < editions.supported().number();
  }

  @Nullable Problem problem() {
    Undefended found = lastFound;
    return isOn() && !found.parties().isEmpty()
        ? Problem.waitingFor(
            "undefended",
            found.inWords(MOST_SHOWN) + ", and makes no block. See 'keelrow replica upgrade'")
        : null;
  }

  /** What another replica needs to know. It is null once the hold has been lifted here. */
  Attendance.@Nullable Report report() {
    return lifted ? null : attendance.report(members());
  }

  void review() throws InterruptedException {
    if (isOn() && caughtUp.getAsBoolean()) {
      var _ = liftWithout(List.of());
    }
    Thread.sleep(PACE);
  }

  /**
   * Ends the hold, or else gives who else is undefended. It blocks, and the replica must have
   * caught up.
   */
  Undefended liftWithout(List<String> forsaken) {
    if (!isOn()) {
      return Undefended.NOBODY;
    }
    Undefended found = chain.height() == 0 ? Undefended.NOBODY : callRoll();
    lastFound = found;
    List<String> others = new ArrayList<>(found.parties());
    others.removeAll(Set.copyOf(forsaken));
    if (!others.isEmpty()) {
      return new Undefended(others, found.oldHosts());
    }
    if (!found.parties().isEmpty()) {
      LOG.warn("Its operator lets the ledger go on without the keepers of {}", found.parties());
    }
    PlainFiles.write(mark, new byte[0]);
    lifted = true;
    return Undefended.NOBODY;
  }

  private Undefended callRoll() {
    Map<Integer, Profile> members = members();
    List<Attendance.Report> reports = new ArrayList<>(List.of(attendance.report(members)));
    for (var asked : links.others().stream().map(this::reportAt).toList()) {
      Optional<Attendance.Report> report = asked.join();
      if (report.isEmpty()) {
        return Undefended.NOBODY;
      }
      reports.add(report.get());
    }
    return Attendance.undefended(members, reports);
  }

  private CompletableFuture<Optional<Attendance.Report>> reportAt(int seat) {
    return links
        .ask(
            seat,
            new Request.AskAttendance(),
            in -> Optional.ofNullable(in.maybe(Attendance.Report::read)))
        .exceptionally(_ -> Optional.of(Attendance.Report.SILENCE));
  }

  /** Those that a claim can name, by account. Every lease and contract begins with a channel. */
  private Map<Integer, Profile> members() {
    return chain.locked(
        ledger -> {
          Map<Integer, Profile> members = new TreeMap<>();
          for (int id = 0; ledger.channel(id) instanceof Status.Channel channel; id++) {
            for (int account : List.of(channel.first(), channel.second())) {
              members.put(account, requireNonNull(ledger.listing(account)).profile());
            }
          }
          return members;
        });
  }
}
