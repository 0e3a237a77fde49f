package org.keelrow.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.keelrow.ledger.client.Census;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Connection;
import org.keelrow.net.Greeting;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Ledger;

/** The releases that follow this replica, and the {@link Census} of those at all replicas. */
final class Followers {
  /** A follower that has lost its replica, or was refused, dials again within three seconds. */
  private static final Duration REDIAL = Duration.ofSeconds(6);

  private static final int MOST_REFUSED = 4096;

  /** These fit in a frame between replicas. The oldest releases come first. */
  private static final int MOST_REPORTED = 60_000;

  private static final int MAX_TEXT = 64;

  /**
   * One process.
   *
   * @param whole whether it follows more than windows, as a node that has opened its log
   */
  private record Seen(Hash peer, String host, String release, int edition, boolean whole)
      implements Writable {
    static Seen on(Connection connection, boolean whole) {
      Greeting theirs = connection.greeting();
      Hash peer = In.decode(connection.peer().bytes(), Hash::read);
      return new Seen(peer, connection.host(), theirs.release(), theirs.highest(), whole);
    }

    private static Seen read(In in) {
      return new Seen(Hash.read(in), in.text(MAX_TEXT), in.text(MAX_TEXT), in.id(), in.flag());
    }

    Seen inAnyWay() {
      return new Seen(peer, host, release, edition, false);
    }

    @Override
    public void write(Out out) {
      out.put(peer).text(host).text(release).count(edition).flag(whole);
    }
  }

  /** What one replica runs and sees. */
  private record Report(String release, int edition, List<Seen> seen, boolean settled)
      implements Writable {
    private static Report read(In in) {
      return new Report(in.text(MAX_TEXT), in.id(), in.list(MOST_REPORTED, Seen::read), in.flag());
    }

    @Override
    public void write(Out out) {
      out.text(release).count(edition).list(seen).flag(settled);
    }
  }

  private record Kind(Role role, String release, int edition) {}

  private final ReplicaLinks links;
  private final Chain chain;
  private final long startedNanos = System.nanoTime();
  private final Map<Connection, Seen> following = new ConcurrentHashMap<>();
  private final Set<Seen> refused =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(MOST_REFUSED)
              .expireAfterWrite(REDIAL)
              .<Seen, Boolean>build()
              .asMap());

  Followers(ReplicaLinks links, Chain chain) {
    this.links = links;
    this.chain = chain;
  }

  /** A tool that follows every account is neither a node nor a keeper. */
  void add(Connection follower, Request.Follow request) {
    if (request.accounts() != null || chain.listedNodes.contains(follower.peer())) {
      following.put(
          follower, Seen.on(follower, !request.isForWindows() && !request.isOfAStandby()));
    }
  }

  void remove(Connection follower) {
    following.remove(follower);
  }

  void onTooOld(Connection caller) {
    refused.add(Seen.on(caller, false));
  }

  Writable forAnotherReplica() {
    return report();
  }

  /** It blocks, and does without a replica that is silent. */
  Census take() {
    Map<Integer, CompletableFuture<Report>> asked = new HashMap<>();
    links
        .others()
        .forEach(
            seat -> asked.put(seat, links.ask(seat, new Request.AskFollowers(), Report::read)));
    Map<Integer, Report> reports = new HashMap<>(Map.of(links.self(), report()));
    asked.forEach(
        (seat, reply) ->
            reply
                .handle((report, _) -> Optional.ofNullable(report))
                .join()
                .ifPresent(report -> reports.put(seat, report)));
    List<Seen> all = reports.values().stream().flatMap(report -> report.seen.stream()).toList();
    Map<Hash, String> away = chain.locked(Followers::members);
    all.stream().filter(Seen::whole).map(Seen::peer).forEach(away::remove);
    Map<Kind, List<String>> kinds = byKind(all);
    reports.forEach(
        (seat, report) ->
            kinds
                .computeIfAbsent(
                    new Kind(Role.LEDGER, report.release, report.edition), _ -> new ArrayList<>())
                .add("replica " + seat));
    return new Census(
        chain.rules().edition().number(),
        kinds.entrySet().stream()
            .map(each -> group(each.getKey(), each.getValue()))
            .sorted(Comparator.comparing(Census.Group::role).thenComparing(Census.Group::release))
            .toList(),
        Census.Some.of(List.copyOf(away.values())),
        reports.values().stream().allMatch(Report::settled));
  }

  private Report report() {
    Greeting own = Greeting.own();
    return new Report(
        own.release(),
        own.highest(),
        Stream.concat(following.values().stream(), refused.stream())
            .sorted(Comparator.comparingInt(Seen::edition))
            .limit(MOST_REPORTED)
            .toList(),
        System.nanoTime() - startedNanos > REDIAL.multipliedBy(2).toNanos());
  }

  /** Whatever the ledger does not list as a node counts as a keeper. */
  private Map<Kind, List<String>> byKind(List<Seen> all) {
    Map<Hash, String> nodes = chain.locked(Followers::nodes);
    return all.stream()
        .map(Seen::inAnyWay)
        .distinct()
        .collect(
            groupingBy(
                one ->
                    new Kind(
                        nodes.containsKey(one.peer) ? Role.NODE : Role.KEEPER,
                        one.release,
                        one.edition),
                HashMap::new,
                mapping(one -> nodes.getOrDefault(one.peer, one.host), toList())));
  }

  private static Census.Group group(Kind kind, List<String> names) {
    return new Census.Group(kind.role, kind.release, kind.edition, Census.Some.of(names));
  }

  /** Each node goes by the name of its first party. */
  private static Map<Hash, String> nodes(Ledger ledger) {
    Map<Hash, String> nodes = new HashMap<>();
    for (int id = 0; ledger.listing(id) instanceof Status.Listing listing; id++) {
      nodes.putIfAbsent(listing.profile().node(), listing.profile().name());
    }
    return nodes;
  }

  /** The nodes of those that a claim can name. Every lease and contract begins with a channel. */
  private static Map<Hash, String> members(Ledger ledger) {
    Map<Hash, String> members = new HashMap<>();
    for (int id = 0; ledger.channel(id) instanceof Status.Channel channel; id++) {
      for (int account : channel.accounts()) {
        Profile member = requireNonNull(ledger.listing(account)).profile();
        members.putIfAbsent(member.node(), member.name());
      }
    }
    return members;
  }
}
