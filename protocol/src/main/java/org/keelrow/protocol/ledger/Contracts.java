package org.keelrow.protocol.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Prices;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.rules.Refusal;

/** Contracts: a claim freezes one at the version that stands. */
final class Contracts {
  /** A claimed contract, and the highest version shown unless that is version 0. */
  record Held(
      ContractTerms terms, Status.Contract status, @Nullable Cosigned<ContractVersion> signed)
      implements Writable {
    static Held read(In in) {
      return new Held(
          ContractTerms.read(in),
          Status.read(in, Status.Contract.class),
          in.maybe(i -> Cosigned.read(i, ContractVersion::read)));
    }

    @Override
    public void write(Out out) {
      out.put(terms).put(status).maybe(signed);
    }
  }

  private final Params params;
  private final Accounts accounts;
  private final Disputes disputes;
  private final Changes changes;
  private final Table<Held> table = new Table<>(Held::status, "the contract has not been claimed");

  Contracts(Params params, Accounts accounts, Disputes disputes, Changes changes) {
    this.params = params;
    this.accounts = accounts;
    this.disputes = disputes;
    this.changes = changes;
  }

  Table<Held> table() {
    return table;
  }

  @Nullable Held find(Hash address) {
    return table.find(address);
  }

  Held get(Hash address) {
    return table.get(address);
  }

  Plan claim(int sender, Item.ClaimContract item, long height) {
    ContractTerms terms = item.terms();
    Refusal.INVALID.unless(
        terms.first() == sender || terms.second() == sender,
        "the sender is not an end of the contract");
    List.of(terms.first(), terms.second()).forEach(accounts::get);
    Hash address = terms.address();
    Cosigned<ContractVersion> version = item.version();
    long number = version == null ? 0 : version.body().number();
    Refusal.INVALID.unless(
        version == null || (number > 0 && version.body().contract().equals(address)),
        "not a version of this contract");
    Held held = find(address);
    if (held != null) {
      throw (number > held.status.shown().number() ? Refusal.DISPUTED : Refusal.ALREADY_DONE)
          .because("the contract has been claimed");
    }
    return disputes
        .opening(
            new Disputes.Claim(address, Dispute.Kind.CONTRACT, number, AnswerSizes.CONTRACT),
            sender,
            height,
            window -> save(address, terms, version, window))
        .at(Prices.ofRecord(accounts.directory().edition(), params))
        // The last version but one costs its proposer no bond, and yet needs an answer.
        .rationedIf(!accounts.directory().edition().isFirst());
  }

  void show(Cosigned<ContractVersion> version) {
    Hash address = version.body().contract();
    Held held = get(address);
    save(address, held.terms, version, held.status.window());
  }

  void freeze(Hash address) {
    Held held = get(address);
    disputes.end(address);
    save(address, held.terms, held.signed, null);
  }

  void restore(Held held) {
    table.put(held.status.address(), held);
  }

  private void save(
      Hash address,
      ContractTerms terms,
      @Nullable Cosigned<ContractVersion> signed,
      Status.@Nullable Window window) {
    ContractVersion shown = signed == null ? ContractVersion.initial(address) : signed.body();
    Status.Contract status =
        new Status.Contract(address, terms.first(), terms.second(), shown, window);
    restore(new Held(terms, status, signed));
    changes.note(address, status);
  }
}
