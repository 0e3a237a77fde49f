package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.MerkleTree;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.Message;

/** What the cheats can sign: anything with their own keys, and what they have seen of others. */
final class Loot {
  /** Only a garbled message names a higher slot, and its tree might not fit in memory. */
  private static final int MOST_SLOTS = 1 << 16;

  final Archive seen;

  private final World world;
  private final Hash network;

  /** The proxies under each Merkle root, by slot. */
  private final Map<Hash, NavigableMap<Integer, Proxy>> trees = new HashMap<>();

  Loot(World world) {
    this.world = world;
    network = world.network.id();
    seen = new Archive(world::partiesOf, network);
    trees.put(Hash.ZERO, new TreeMap<>());
  }

  void note(Message message) {
    seen.note(message);
    if (message instanceof ChannelMessage.Propose(_, var proposal)
        && proposal.changes().stream().allMatch(change -> change.slot() < MOST_SLOTS)) {
      ChannelVersion next = proposal.version();
      List<Hash> parents = new ArrayList<>(List.of(Hash.ZERO));
      seen.versionsOfChannel(next.channel()).stream()
          .filter(version -> version.number() == next.base())
          .forEach(version -> parents.add(version.root()));
      for (Hash parent : parents) {
        NavigableMap<Integer, Proxy> slots = after(parent, proposal.changes());
        trees.putIfAbsent(tree(slots).root(), slots);
      }
    }
  }

  NavigableMap<Integer, Proxy> proxies(Hash root) {
    return trees.getOrDefault(root, Collections.emptyNavigableMap());
  }

  Hash rootAfter(Hash root, List<Change> changes) {
    return tree(after(root, changes)).root();
  }

  Item.Proven prove(Hash root, int slot) {
    return new Item.Proven(
        requireNonNull(proxies(root).get(slot)), tree(proxies(root)).proof(slot));
  }

  Optional<Signature> signature(int account, Hash digest) {
    return world.plan.cheats().contains(account) || seen.hasSigned(account, digest)
        ? Optional.of(Stamps.keyOf(account).sign(digest))
        : Optional.empty();
  }

  <D extends Cosigned.Document> Optional<Cosigned<D>> cosign(D body, int first, int second) {
    Hash digest = body.digest(network);
    return signature(first, digest)
        .flatMap(one -> signature(second, digest).map(other -> new Cosigned<>(body, one, other)));
  }

  /** The signatures of the path from a position on, if all can be had. */
  Optional<SignedLease> sign(LeaseTerms terms, LeaseVersion version, int from) {
    return sign(terms, version, from, false);
  }

  /**
   * @param stretching whether to use an honest end's mandate that does not allow the deadline
   */
  Optional<SignedLease> sign(LeaseTerms terms, LeaseVersion version, int from, boolean stretching) {
    Hash lease = terms.address();
    SignedLease signed = new SignedLease(version, List.of());
    for (int position = terms.hubs() + 1; position >= from; position--) {
      int party = terms.parties().get(position);
      Mandate mandate = null;
      if (version instanceof LeaseVersion.Active term
          && term.mandated()
          && (position == 0 || position > terms.hubs())) {
        mandate =
            world.plan.cheats().contains(party)
                ? new Mandate(0, LeaseVersion.MAX_HEIGHT)
                : lootedMandate(party, lease, term, stretching);
        if (mandate == null) {
          return Optional.empty();
        }
      }
      Optional<Signature> signature =
          signature(party, SignedLease.digest(network, lease, version, position, mandate));
      if (signature.isEmpty()) {
        return Optional.empty();
      }
      signed = signed.and(signature.get(), mandate);
    }
    return Optional.of(signed);
  }

  private @Nullable Mandate lootedMandate(
      int end, Hash lease, LeaseVersion.Active term, boolean stretching) {
    return !seen.leases.containsKey(lease)
        ? null
        : seen.mandatesOf(end, lease, term)
            .filter(mandate -> stretching || mandate.allows(term.deadline()))
            .max(Comparator.comparing(mandate -> mandate.allows(term.deadline())))
            .orElse(null);
  }

  /** These lists hold every version that can be completed, lowest first. */
  List<Cosigned<ChannelVersion>> ofChannel(int channel) {
    List<Integer> parties = seen.partiesOf(channel);
    return complete(seen.versionsOfChannel(channel), parties.getFirst(), parties.getLast());
  }

  List<Cosigned<ContractVersion>> ofContract(ContractTerms terms) {
    return complete(seen.versionsOfContract(terms.address()), terms.first(), terms.second());
  }

  List<SignedLease> ofLease(LeaseTerms terms) {
    return seen.versionsOfLease(terms.address()).stream()
        .sorted(Comparator.comparingLong(LeaseVersion::rank))
        .flatMap(version -> sign(terms, version, 0).stream())
        .toList();
  }

  private <V extends Cosigned.Version> List<Cosigned<V>> complete(
      Set<V> all, int first, int second) {
    return all.stream()
        .sorted(Comparator.comparingLong(Cosigned.Version::number))
        .flatMap(version -> cosign(version, first, second).stream())
        .toList();
  }

  private NavigableMap<Integer, Proxy> after(Hash root, List<Change> changes) {
    NavigableMap<Integer, Proxy> slots = new TreeMap<>(proxies(root));
    for (Change change : changes) {
      if (change.pays() == null) {
        slots.put(change.slot(), change.proxy());
      } else {
        slots.remove(change.slot());
      }
    }
    return slots;
  }

  private static MerkleTree tree(NavigableMap<Integer, Proxy> slots) {
    MerkleTree tree = new MerkleTree();
    slots.forEach((slot, proxy) -> tree.load(slot, proxy.leaf()));
    tree.rehash();
    return tree;
  }
}
