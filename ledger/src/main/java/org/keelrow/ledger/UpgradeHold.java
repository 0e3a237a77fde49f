package org.keelrow.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.Undefended;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Problem;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a ledger that another release ran from making blocks, and so every window and deadline from
 * running, until each member's keepers are proven to follow it or an operator names those to do
 * without. Keepers of another release cannot follow. The hold ends once for each edition, at every
 * replica that hears of it. See journal/holding-an-upgrade.md.
 */
final class UpgradeHold {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeHold.class);
  private static final Duration PACE = Duration.ofMillis(500);
  private static final int MOST_SHOWN = 8;

  /** A follower that is refused dials again within three seconds. */
  private static final Duration REDIAL = Duration.ofSeconds(10);

  /** What one replica sees. The hosts are only a hint for the operator. */
  record Report(KeeperRoll.Report roll, List<String> oldHosts) implements Writable {
    static final Report SILENCE = new Report(KeeperRoll.Report.SILENCE, List.of());

    static Report read(In in) {
      return new Report(KeeperRoll.Report.read(in), Undefended.readNames(in));
    }

    @Override
    public void write(Out out) {
      Undefended.writeNames(out.put(roll), oldHosts);
    }
  }

  private final Cache<String, Boolean> oldHosts =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST_SHOWN)
          .expireAfterWrite(REDIAL)
          .build();

  final KeeperRoll keepers;

  private final ReplicaLinks links;
  private final Chain chain;
  private final BooleanSupplier caughtUp;
  private final Path mark;
  private volatile boolean lifted;
  private volatile Undefended lastFound = Undefended.NOBODY;

  UpgradeHold(Path data, ReplicaLinks links, Chain chain, BooleanSupplier caughtUp) {
    this.keepers = new KeeperRoll(links, chain);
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
            Undefended.CAUSE,
            found.inWords(MOST_SHOWN) + ", and makes no block. See 'keelrow replica upgrade'")
        : null;
  }

  void onOtherRelease(String host) {
    oldHosts.put(host, true);
  }

  /** What another replica needs to know. It is null once the hold has been lifted here. */
  @Nullable Report report() {
    return lifted ? null : ownReport();
  }

  private Report ownReport() {
    return new Report(keepers.report(), List.copyOf(oldHosts.asMap().keySet()));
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
    requireListed(forsaken);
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

  private void requireListed(List<String> names) {
    Set<String> unknown =
        chain.locked(
            ledger -> {
              Set<String> left = new TreeSet<>(names);
              for (int id = 0;
                  !left.isEmpty() && ledger.listing(id) instanceof Status.Listing one;
                  id++) {
                left.remove(one.profile().name());
              }
              return left;
            });
    Refusal.INVALID.unless(
        unknown.isEmpty(),
        "the ledger lists no party named "
            + unknown.stream().limit(MOST_SHOWN).collect(Collectors.joining(" or ")));
  }

  private Undefended callRoll() {
    List<Report> reports = new ArrayList<>(List.of(ownReport()));
    for (var asked : links.others().stream().map(this::reportAt).toList()) {
      Optional<Report> report = asked.join();
      if (report.isEmpty()) {
        return Undefended.NOBODY;
      }
      reports.add(report.get());
    }
    var attendance = new Attendance(reports.stream().map(Report::roll).toList());
    return new Undefended(
        members().values().stream()
            .filter(member -> !attendance.isDefended(member))
            .map(Profile::name)
            .toList(),
        reports.stream().flatMap(report -> report.oldHosts.stream()).distinct().sorted().toList());
  }

  private CompletableFuture<Optional<Report>> reportAt(int seat) {
    return links
        .ask(seat, new Request.AskAttendance(), in -> Optional.ofNullable(in.maybe(Report::read)))
        .exceptionally(_ -> Optional.of(Report.SILENCE));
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
