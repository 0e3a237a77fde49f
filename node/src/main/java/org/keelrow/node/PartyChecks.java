package org.keelrow.node;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView.Phase;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/**
 * Looks for parties that cannot act although their node runs: for want of a key, rules or money.
 */
final class PartyChecks {
  private static final int ASKED_A_TURN = 200;
  private static final int NAMED = 3;
  static final Set<Phase> OVER = Set.of(Phase.INVITED, Phase.ENDED, Phase.FAILED);

  private final Host host;
  private final Submitter parties;
  private final Fingerprint self;
  private final int keys;
  private final Set<Integer> everAddressed = ConcurrentHashMap.newKeySet();
  private final Set<Integer> keyless = ConcurrentHashMap.newKeySet();
  private final Set<Integer> shortOfFees = ConcurrentHashMap.newKeySet();
  private final List<Integer> toAsk = new ArrayList<>();
  private volatile @Nullable Problem missingRules;

  /**
   * @param keys how many the node was given
   */
  PartyChecks(Host host, Submitter parties, Fingerprint self, int keys) {
    this.self = self;
    this.host = host;
    this.parties = parties;
    this.keys = keys;
  }

  /** Once the parties are loaded, finds those that were left out and begins to report. */
  void start(Store store) {
    keyless.addAll(keyless(host, store, host.accounts()::contains));
    missingRules = new MissingRules(host, store).problem("holds");
    host.problems().watch(() -> missingRules);
    noteAddresses();
    host.problems().watch(this::missingKeys).watch(this::unlistedKeys).watch(this::fees);
  }

  /** Asks the next few parties about their money. One thread calls it, about once a second. */
  void turn() {
    noteAddresses();
    if (toAsk.isEmpty()) {
      toAsk.addAll(host.accounts());
    }
    long fee = host.network().params().fee();
    for (int asked = 0; asked < ASKED_A_TURN && !toAsk.isEmpty(); asked++) {
      int account = toAsk.removeLast();
      parties.submit(
          account,
          "",
          new Command.Summarise(false),
          reply -> {
            if (reply instanceof Summary party) {
              long needed = Math.max(party.feeReserve(), party.channels() > 0 ? fee : 0);
              if (party.balance().free() < needed) {
                shortOfFees.add(account);
              } else {
                shortOfFees.remove(account);
              }
            }
          });
    }
  }

  /** Whether another copy of the node could do what this one cannot. */
  boolean isUnfit() {
    return missingKeys() != null || missingRules != null;
  }

  /** The accounts with money at stake for which a copy has no key. */
  static List<Integer> keyless(Host host, Store store, Predicate<Integer> hasKey) {
    return Records.accounts(store).stream()
        .filter(hasKey.negate())
        .filter(account -> hasMoneyAtStake(new Views(account, host.network(), store)))
        .toList();
  }

  private @Nullable Problem missingKeys() {
    keyless.removeIf(host.accounts()::contains);
    if (!keyless.isEmpty()) {
      return Problem.fault(
          "key_missing",
          "holds open channels or contracts of "
              + names(keyless)
              + ", and no key that it can use for them");
    }
    return keys == 0 ? Problem.fault("key_missing", "has no key in its keys file") : null;
  }

  private @Nullable Problem unlistedKeys() {
    Set<Integer> taken = host.accounts().stream().filter(this::isListedAtAnother).collect(toSet());
    if (!taken.isEmpty()) {
      return Problem.fault(
          "key_unlisted",
          "gets no mail for "
              + names(taken)
              + ", whom the ledger now lists under another identity: restart it if you gave it one");
    }
    int unlisted = keys - host.accounts().size();
    return unlisted <= 0
        ? null
        : Problem.fault(
            "key_unlisted",
            "has keys that the ledger does not list at this node (%d): mistyped, not sponsored yet, or another node's"
                .formatted(unlisted));
  }

  /** A party that has never had an address takes no mail, and any node may host it. */
  private boolean isListedAtAnother(int account) {
    return everAddressed.contains(account) && !self.matches(profile(account).node().encode());
  }

  private void noteAddresses() {
    host.accounts().stream()
        .filter(account -> !profile(account).address().isEmpty())
        .forEach(everAddressed::add);
  }

  private Profile profile(int account) {
    return requireNonNull(host.directory().listing(account)).profile();
  }

  private @Nullable Problem fees() {
    return shortOfFees.isEmpty()
        ? null
        : Problem.fault(
            "fees",
            "has too little in the ledger account of "
                + names(shortOfFees)
                + " to pay for hand-offs and claims");
  }

  private String names(Set<Integer> accounts) {
    List<String> names = new TreeSet<>(accounts).stream().limit(NAMED).map(this::name).toList();
    int others = accounts.size() - names.size();
    return String.join(", ", names) + (others > 0 ? " and " + others + " more" : "");
  }

  private String name(int account) {
    Status.Listing listing = host.directory().listing(account);
    return listing == null ? "account " + account : listing.profile().name();
  }

  private static boolean hasMoneyAtStake(Views party) {
    boolean[] none = {true};
    party.channels(0, channel -> none[0] &= channel.status().closed());
    party.contracts(Hash.ZERO, contract -> none[0] &= OVER.contains(contract.phase()));
    return !none[0];
  }
}
