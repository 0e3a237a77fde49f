package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.RecordCodecs;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Records.Kind;
import org.keelrow.protocol.store.Unshown;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** A contract's terms are written once, and live exactly as long as its own record. */
class ContractRecordsTest {
  private static final Params SHORT = new Params(2000, 300, 6, 48, 100, 1, 500);

  private final BareParties parties =
      new BareParties(SHORT, 2, 1, Stamps::keyOf, _ -> Stamps.SCHEME);
  private final List<Write> written = new ArrayList<>();
  private final Hash contract;

  ContractRecordsTest() {
    Blob terms = new BalanceTerms(new Amounts(100_00, 100_00), 1000).toBlob();
    var open = new Command.Open(1, BalanceRules.NAME, terms, "trade 7", Route.via(List.of(2)));
    contract = open.terms(0, "open").address();
    parties.watcher = effects -> written.addAll(effects.writes());
    run("open", open);
  }

  @Test
  void eachEndWritesTheTermsOnceAndFirst() {
    assertThat(kindsWrittenBy(0)).startsWith(Kind.TERMS).containsOnlyOnce(Kind.TERMS);
    assertThat(kindsWrittenBy(1)).startsWith(Kind.TERMS).containsOnlyOnce(Kind.TERMS);
  }

  @Test
  void anUpdateCarriesNeitherTheTermsNorTheAddress() {
    parties.restart(0);
    written.clear();
    run("pay", new Command.Update(contract, new BalancePayment(5).toBlob()));

    // A payer that has just started first writes to see that it can.
    assertThat(kindsWrittenBy(0)).containsOnly(Kind.CONTRACT).hasSize(4);
    assertThat(kindsWrittenBy(1)).containsOnly(Kind.CONTRACT).hasSize(3);
    assertThat(written)
        .filteredOn(write -> RecordCodecs.kindOf(write.key()) == Kind.CONTRACT)
        .extracting(write -> requireNonNull(write.value()))
        .allSatisfy(value -> assertThat(sizeWithoutAnEarlierAnswer(value)).isLessThan(350))
        .extracting(value -> new Blob(value).toString())
        .noneMatch(value -> value.contains(new Blob(contract.encode()).toString()));
  }

  private int sizeWithoutAnEarlierAnswer(byte[] value) {
    In in = new In(value);
    Unshown.read(in, contract);
    return value.length - in.offset();
  }

  @Test
  void aForgottenContractLeavesNoTerms() {
    run("close", new Command.Settle(contract, 0L));
    written.clear();
    while (parties.height() < 50 * SHORT.lease()) {
      parties.nextBlock();
      parties.settle();
    }
    for (int end = 0; end < 2; end++) {
      assertThat(kindsWrittenBy(end)).endsWith(Kind.CONTRACT, Kind.TERMS);
      assertThat(parties.get(end).disk().all())
          .extracting(record -> RecordCodecs.kindOf(record.key()))
          .doesNotContain(Kind.CONTRACT, Kind.TERMS);
    }
  }

  /** A reader on another thread sees this when the contract is deleted between its two reads. */
  @Test
  void aContractWithoutTermsIsNotShownAndStopsItsParty() {
    Disk disk = parties.get(0).disk();
    Views views = new Views(0, parties.network, disk);
    assertThat(requireNonNull(views.contract(contract)).reference()).isEqualTo("trade 7");

    disk.apply(List.of(new Write(Records.key(0, Kind.TERMS, contract), null)));
    List<ContractView> listed = new ArrayList<>();
    views.contracts(Hash.ZERO, listed::add);
    assertThat(listed).isEmpty();
    assertThat(views.contract(contract)).isNull();
    assertThatThrownBy(() -> parties.restart(0)).hasMessageContaining("without its terms");
  }

  private void run(String id, Command command) {
    int before = parties.done;
    parties.get(0).party().onCommand(0, id, command);
    parties.settle();
    assertThat(parties.done).as(id).isEqualTo(before + 1);
  }

  private List<Kind> kindsWrittenBy(int account) {
    return written.stream()
        .filter(write -> Records.account(write.key()) == account)
        .map(write -> RecordCodecs.kindOf(write.key()))
        .filter(kind -> kind == Kind.CONTRACT || kind == Kind.TERMS)
        .toList();
  }
}
