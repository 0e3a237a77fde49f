package org.keelrow.ledger;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Undefended;
import org.keelrow.net.Connection;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** Who follows which accounts at this replica, and who cannot since it runs another release. */
final class Attendance {
  /** Any three of a node's keepers include one that has its last save. */
  private static final int KEEPERS_NEEDED = 3;

  /** A follower that is refused dials again within three seconds. */
  private static final Duration REDIAL = Duration.ofSeconds(10);

  private static final int MOST_HOSTS = 8;

  record Watcher(int account, Hash process) implements Writable {
    @Override
    public void write(Out out) {
      out.count(account).put(process);
    }
  }

  /**
   * What one replica sees.
   *
   * @param early whether a process of another release may have yet to dial it
   */
  record Report(List<Watcher> watchers, List<String> oldHosts, boolean early) implements Writable {
    static final Report SILENCE = new Report(List.of(), List.of(), false);

    static Report read(In in) {
      return new Report(
          in.list(Integer.MAX_VALUE, each -> new Watcher(each.id(), Hash.read(each))),
          Undefended.readNames(in),
          in.flag());
    }

    @Override
    public void write(Out out) {
      Undefended.writeNames(out.list(watchers), oldHosts);
      out.flag(early);
    }
  }

  private final long startedNanos = System.nanoTime();
  private final Map<Connection, List<Integer>> followers = new ConcurrentHashMap<>();
  private final Cache<String, Boolean> oldHosts =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST_HOSTS)
          .expireAfterWrite(REDIAL)
          .build();

  /** One that follows all accounts is an onlooker. */
  void onFollow(Connection follower, @Nullable List<Integer> accounts) {
    if (accounts != null) {
      followers.put(follower, accounts);
    }
  }

  void onClose(Connection follower) {
    followers.remove(follower);
  }

  void onOtherRelease(String host) {
    oldHosts.put(host, true);
  }

  /** It has no more watchers of an account than can matter: its node, and enough keepers. */
  Report report(Map<Integer, Profile> members) {
    SetMultimap<Integer, Hash> seen = HashMultimap.create();
    followers.forEach(
        (follower, accounts) -> {
          Hash process = In.decode(follower.peer().bytes(), Hash::read);
          for (int account : accounts) {
            Profile member = members.get(account);
            if (member != null
                && (seen.get(account).size() <= KEEPERS_NEEDED || process.equals(member.node()))) {
              seen.put(account, process);
            }
          }
        });
    return new Report(
        seen.entries().stream().map(one -> new Watcher(one.getKey(), one.getValue())).toList(),
        List.copyOf(oldHosts.asMap().keySet()),
        System.nanoTime() - startedNanos < REDIAL.toNanos());
  }

  /**
   * Anyone can follow an account, and so pass for its keeper. So no member that is away counts as
   * defended while a process that may be its true keeper is being refused.
   */
  static Undefended undefended(Map<Integer, Profile> members, List<Report> reports) {
    SetMultimap<Integer, Hash> seen = HashMultimap.create();
    reports.forEach(report -> report.watchers.forEach(one -> seen.put(one.account, one.process)));
    List<String> old =
        reports.stream().flatMap(report -> report.oldHosts.stream()).distinct().sorted().toList();
    boolean inDoubt = !old.isEmpty() || reports.stream().anyMatch(Report::early);
    List<String> parties = new ArrayList<>();
    members.forEach(
        (account, member) -> {
          boolean present = seen.remove(account, member.node());
          if (seen.get(account).size() < KEEPERS_NEEDED || (inDoubt && !present)) {
            parties.add(member.name());
          }
        });
    return new Undefended(parties, old);
  }
}
