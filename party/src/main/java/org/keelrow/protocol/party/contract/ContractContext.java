package org.keelrow.protocol.party.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.core.Agenda;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.core.Table;
import org.keelrow.protocol.party.seam.ContractPort;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** All that the contract machine's rules can reach. They are functions of it and a contract. */
final class ContractContext extends MachineContext {
  final Table<Hash, ContractState> contracts;
  final Agenda agenda;
  final ContractTotals totals;
  final AskLimits askLimits;
  final PathFailures pathFailures = new PathFailures();
  final ContractPort port;

  final BooleanSupplier overQuota;
  final LongSupplier mailIsNewFrom;
  final Store store;
  private final RuleBook rules;

  ContractContext(MachineContext shared, Setup setup, ContractPort port) {
    super(shared);
    this.port = port;

    ContractIndex preload = setup.contractIndex();
    totals = preload == null ? new ContractTotals(setup.invitations()) : preload.totals;
    agenda = preload == null ? new Agenda() : preload.agenda();
    askLimits = new AskLimits(setup.allowed());
    overQuota = setup.overQuota();
    mailIsNewFrom = setup.mailIsNewFrom();
    rules = setup.rules();
    store = setup.store();
    contracts =
        new Table<>(
            batches,
            address -> ContractRecord.load(setup.store(), account, address),
            contract -> contract.address);
  }

  /** Whether this program has lost the jar with its rules, so that it is {@link SetAside}. */
  boolean lacksRules(ContractState contract) {
    return contract.inFlight.rules == null && !rules.has(contract.terms.rules());
  }

  ContractRules rulesOf(ContractState contract) {
    if (contract.inFlight.rules == null) {
      contract.inFlight.rules =
          rules.inForce(contract.terms.rules(), directory.edition()).forOneContract();
    }
    return contract.inFlight.rules;
  }

  /** A lease that has not paid this end yet. */
  LeaseFacts lease(Hash address) {
    return requireNonNull(port.lease(address));
  }

  /** The lease that the held version names, until it has paid this end. */
  @Nullable LeaseFacts backing(ContractState contract) {
    Hash address = contract.versions.held().lease();
    return contract.funding.has(address) ? lease(address) : null;
  }

  /** Whether the owner's blotter has a row under this reference. */
  boolean hasBlotterRow(String reference) {
    return Labels.spellings(reference).stream()
        .anyMatch(
            id -> store.get(Records.key(account, Records.Kind.NOTE, id.getBytes(UTF_8))) != null);
  }

  /** Notes an event that the owner's books tie to the trade. */
  void book(Event.Kind kind, ContractState contract, long amount, String text) {
    journal.note(kind, contract.address, amount, text, bookingOf(contract));
  }

  static Booking bookingOf(ContractState contract) {
    return new Booking(contract.address, contract.reference, contract.peer(), 0, 0, null);
  }
}
