package org.keelrow.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Problem;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.StandardRules;

/**
 * The live contracts in a copy's records whose rules its program lacks. It reads contracts only if
 * the ledger knows such a kind. One thread uses it.
 */
final class MissingRules {
  private record Held(int account, Hash address) {}

  private final Host host;
  private final Store store;
  private final Map<Held, String> needed = new HashMap<>();
  private Set<String> lookedFor = Set.of();

  MissingRules(Host host, Store store) {
    this.host = host;
    this.store = store;
  }

  /**
   * @param holds the first words of its detail
   */
  @Nullable Problem problem(String holds) {
    Set<String> lacking = new TreeSet<>(host.directory().edition().contracts());
    StandardRules.BOOK.latest().contracts().forEach(lacking::remove);
    if (!lacking.equals(lookedFor)) {
      forget();
      lookedFor = lacking;
      Records.accounts(store).forEach(this::readAllOf);
    }
    return needed.isEmpty()
        ? null
        : Problem.fault(
            "rules_missing",
            "%s contracts of %s, and has no jar with their rules"
                .formatted(holds, String.join(", ", new TreeSet<>(needed.values()))));
  }

  /** Once these are in the store. A large batch may write a contract apart from its terms. */
  void onWrites(List<Write> writes) {
    for (Write write : lookedFor.isEmpty() ? List.<Write>of() : writes) {
      int account = Records.account(write.key());
      if (account != Records.LOG_ACCOUNT
          && (Records.kind(write.key()) == Records.Kind.CONTRACT
              || Records.kind(write.key()) == Records.Kind.TERMS)) {
        Hash address = Records.address(write.key());
        needed.remove(new Held(account, address));
        if (viewsOf(account).contract(address) instanceof ContractView contract) {
          note(account, contract);
        }
      }
    }
  }

  /** The records have been replaced. */
  void forget() {
    needed.clear();
    lookedFor = Set.of();
  }

  private void readAllOf(int account) {
    viewsOf(account)
        .contracts(
            Hash.ZERO,
            contract -> {
              note(account, contract);
              return true;
            });
  }

  private void note(int account, ContractView contract) {
    String rules = contract.terms().rules();
    if (lookedFor.contains(rules) && !PartyChecks.OVER.contains(contract.phase())) {
      needed.put(new Held(account, contract.address()), rules);
    }
  }

  private Views viewsOf(int account) {
    return new Views(account, host.network(), store);
  }
}
