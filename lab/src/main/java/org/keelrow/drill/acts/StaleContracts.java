package org.keelrow.drill.acts;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.api.v1.Documents;
import org.keelrow.drill.audit.Exports;
import org.keelrow.drill.run.Contract;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.scenario.Act;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;

/** One end hands a contract off, and claims it with the old version that is worth most to it. */
final class StaleContracts implements Play {
  /** A version, and what the cheat would gain by it. */
  private record Old(Cosigned<ContractVersion> signed, long value) {}

  private final Stage stage;
  private final Act act;
  private final Map<Hash, ContractTerms> terms = new ConcurrentHashMap<>();
  private final Map<Hash, NavigableMap<Long, Old>> versions = new ConcurrentHashMap<>();

  StaleContracts(Stage stage, Act act) {
    this.stage = stage;
    this.act = act;
  }

  @Override
  public void collect() {
    Exports.inParallel(chosen(), this::keep);
  }

  @Override
  public Score perform() {
    List<Contract> chosen = chosen();
    Exports.inParallel(chosen, this::keep);
    return stage.cheat(
        chosen.stream()
            .filter(contract -> versions.containsKey(contract.id()))
            .map(this::dispute)
            .toList());
  }

  private List<Contract> chosen() {
    List<Contract> eligible =
        stage.run().live().stream()
            .filter(contract -> act.hub() == null || contract.deal().hubs().contains(act.hub()))
            .toList();
    return stage.share(act, eligible, contract -> contract.deal().number());
  }

  private static int cheatOf(Contract contract) {
    return contract.deal().number() % 2 == 0 ? contract.deal().first() : contract.deal().second();
  }

  private void keep(Contract contract) {
    int cheat = cheatOf(contract);
    stage.ifUp(
        cheat,
        () ->
            stage
                .exports()
                .contract(cheat, contract.id())
                .ifPresent(
                    held -> {
                      Documents documents = held.getDocuments();
                      Cosigned<ContractVersion> signed =
                          Exports.decode(
                              documents.getSigned(),
                              in -> Cosigned.read(in, ContractVersion::read));
                      if (signed != null) {
                        terms.put(
                            contract.id(),
                            In.decode(documents.getTerms().toByteArray(), ContractTerms::read));
                        versions
                            .computeIfAbsent(contract.id(), _ -> new TreeMap<>())
                            .put(signed.body().number(), new Old(signed, held.getValue()));
                      }
                    }));
  }

  private Stage.Attempt dispute(Contract contract) {
    int cheat = cheatOf(contract);
    var known = requireNonNull(versions.get(contract.id()));
    // A claim with no version shows version 0, which refunds both stakes.
    Cosigned<ContractVersion> best =
        known.headMap(known.lastKey()).values().stream()
            .filter(old -> old.value() >= 0)
            .max(Comparator.comparingLong(Old::value))
            .map(Old::signed)
            .orElse(null);
    stage.misconduct().freezes(contract.id());
    stage.run().retire(contract);
    var _ = stage.run().execute(cheat, Requests.handOff(contract.id().toString()), contract.deal());
    return new Stage.Attempt(
        cheat,
        new Item.ClaimContract(requireNonNull(terms.get(contract.id())), best),
        () -> stage.ledger().contract(contract.id()) != null);
  }
}
