package org.keelrow.cli.client;

import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelQuery;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.cli.text.Failure;

/** Finds the object that a user means, by the names that lists show. */
final class Lookup {
  static final String CONTRACT = "Its id, the start of its id, or its reference";
  static final String LEASE = "Its id, or the start of its id or of its contract's";
  static final String CHANNEL = "Its number, or the name of the neighbour";
  static final List<Contract.Phase> NOT_FAILED =
      List.copyOf(EnumSet.range(Contract.Phase.INVITED, Contract.Phase.ENDED));

  static final String WHOLE_ID = "[0-9a-f]{64}";
  private static final String ID_START = "[0-9a-f]{6,63}";

  private static final int MOST_NAMESAKES = 100;

  private Lookup() {}

  /** For a command, whose repeat means what its first run meant. So do the next two. */
  static Contract contract(Order order, String name) {
    Session session = order.session();
    if (name.matches(WHOLE_ID)) {
      order.resume();
      return contract(session, name);
    }
    return contract(
        session, order.chooseId("contract " + name, () -> contract(session, name).getId()));
  }

  static String leaseId(Order order, String name) {
    return order.chooseId("lease " + name, () -> lease(order.session(), name).getId());
  }

  static int channelId(Order order, String name) {
    return (int) order.choose("channel " + name, () -> channel(order.session(), name).getId());
  }

  static Contract contract(Session session, String name) {
    if (name.matches(WHOLE_ID)) {
      return session.calls().getContract(session.query(name));
    }
    // A trade that failed to open is usually offered again under the same reference.
    List<Contract> named = byReference(session, name, NOT_FAILED);
    if (named.isEmpty()) {
      named = byReference(session, name, List.of(Contract.Phase.FAILED));
    }
    return only(either(named, byIdStart(session, name), Contract::getId), "contract", name);
  }

  /** Whether the name fits several contracts, counting those that failed. */
  static boolean isShared(Session session, String name) {
    return !name.matches(WHOLE_ID)
        && byIdStart(session, name).size() + byReference(session, name, List.of()).size() > 1;
  }

  private static List<Contract> byIdStart(Session session, String name) {
    if (!name.matches(ID_START)) {
      return List.of();
    }
    var near = ContractQuery.newBuilder().setParty(session.party()).setPageToken(firstIdWith(name));
    return Pages.upTo(2, near.build(), session.calls()::listContracts).getContractsList().stream()
        .filter(c -> c.getId().startsWith(name))
        .toList();
  }

  private static List<Contract> byReference(
      Session session, String name, List<Contract.Phase> phases) {
    if (name.isEmpty()) {
      return List.of();
    }
    var named =
        ContractQuery.newBuilder()
            .setParty(session.party())
            .setReference(name)
            .addAllPhases(phases);
    return Pages.upTo(MOST_NAMESAKES, named.build(), session.calls()::listContracts)
        .getContractsList();
  }

  static Lease lease(Session session, String name) {
    List<Lease> found = List.of();
    if (name.matches(ID_START) || name.matches(WHOLE_ID)) {
      var query = LeaseQuery.newBuilder().setParty(session.party()).setIdPrefix(name).build();
      found = Pages.upTo(2, query, session.calls()::listLeases).getLeasesList();
      if (found.isEmpty() || !name.matches(WHOLE_ID)) {
        found = either(found, ofContract(session, name), Lease::getId);
      }
    }
    return only(found, "lease", name);
  }

  /** A contract's id is the one that a desk knows. Its ended leases count if it has no other. */
  private static List<Lease> ofContract(Session session, String idStart) {
    var query = LeaseQuery.newBuilder().setParty(session.party()).setContractPrefix(idStart);
    List<Lease> all =
        Pages.upTo(MOST_NAMESAKES, query.build(), session.calls()::listLeases).getLeasesList();
    List<Lease> open = all.stream().filter(each -> each.getStage() != Lease.Stage.ENDED).toList();
    return open.isEmpty() ? all : open;
  }

  /** Lists are in order of id and a page token is an id, so a short id needs no scan. */
  private static String firstIdWith(String start) {
    return start + "0".repeat(64 - start.length());
  }

  static Channel channel(Session session, String name) {
    if (name.matches("\\d+")) {
      return session.calls().getChannel(session.query(name));
    }
    var query = ChannelQuery.newBuilder().setParty(session.party()).setPeer(name).build();
    List<Channel> all =
        Pages.upTo(Integer.MAX_VALUE, query, session.calls()::listChannels).getChannelsList();
    List<Channel> open = all.stream().filter(c -> c.getStage() == Channel.Stage.OPEN).toList();
    return only(open.isEmpty() ? all : open, "channel", name);
  }

  /** Neither way to read a name wins, since the other end can choose a reference or aim an id. */
  private static <T> List<T> either(List<T> one, List<T> other, Function<T, String> id) {
    Map<String, T> byId = new LinkedHashMap<>();
    Stream.concat(one.stream(), other.stream()).forEach(each -> byId.put(id.apply(each), each));
    return List.copyOf(byId.values());
  }

  private static <T> T only(List<T> found, String kind, String name) {
    if (found.size() == 1) {
      return found.getFirst();
    }
    throw Failure.refused(
        found.isEmpty()
            ? "No %s matches '%s'. See 'keelrow %s list'.".formatted(kind, name, kind)
            : "More than one %s matches '%s'. Name it by its id, from 'keelrow %s list'."
                .formatted(kind, name, kind));
  }
}
