package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Prices;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Thaw;
import org.keelrow.protocol.rules.Refusal;

/** Contracts: a claim freezes one at the version that stands, until both ends thaw it. */
final class Contracts {
  /** A claimed contract, and the highest version shown unless that is version 0 or a floor. */
  record Held(
      ContractTerms terms, Status.Contract status, @Nullable Cosigned<ContractVersion> signed)
      implements Table.Value {
    static Held read(In in) {
      return new Held(
          ContractTerms.read(in),
          Status.read(in, Status.Contract.class),
          in.maybe(i -> Cosigned.read(i, ContractVersion::read)));
    }

    @Override
    public List<Integer> accounts() {
      return status.accounts();
    }

    @Override
    public boolean isFinished() {
      return status.window() == null;
    }

    @Override
    public Held withoutSignatures() {
      return new Held(terms, status, null);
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
  private final Table<Held> table;

  Contracts(
      Params params, Accounts accounts, Disputes disputes, Changes changes, ColdRecords cold) {
    this.table = new Table<>(Table.Kind.CONTRACT, Held::read, cold);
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

  /** It takes the place of a notice's window. */
  Plan claim(int sender, Item.ClaimContract item, long height) {
    ContractVersion shown = toShow(sender, item.terms(), item.version());
    return opening(sender, item.terms(), shown, item.version(), null, height);
  }

  /** One that may freeze takes an inquiry's place, or the other end could keep it out. */
  Plan notice(int sender, Item.ContractNotice item, long height) {
    ContractVersion shown = toShow(sender, item.terms(), item.version());
    Held held = find(shown.contract());
    Status.Noticed last = held == null ? null : held.status.noticed();
    Status.Noticed noticed =
        new Status.Noticed(
                held == null ? 0 : held.status.floor(),
                item.awaited(),
                last == null ? 0 : last.inquiredAt())
            .once(shown);
    Refusal.ALREADY_DONE.unless(
        noticed.mayFreeze() || noticed.inquiredAt() < item.due().height(),
        "that step has been decided");
    Refusal.ALREADY_DONE.unless(
        held == null
            || held.status.window() == null
            || (noticed.mayFreeze() && last != null && !last.mayFreeze()),
        "a notice is open");
    return opening(sender, item.terms(), shown, item.version(), noticed, height);
  }

  /** The version given, or else a higher one that a thaw or a notice has left on the ledger. */
  private ContractVersion toShow(
      int sender, ContractTerms terms, @Nullable Cosigned<ContractVersion> version) {
    requireEnd(sender, terms);
    List.of(terms.first(), terms.second()).forEach(accounts::get);
    Hash address = terms.address();
    long number = version == null ? 0 : version.body().number();
    Refusal.INVALID.unless(
        version == null || (number > 0 && version.body().contract().equals(address)),
        "not a version of this contract");
    Held held = find(address);
    if (held != null && !held.status.thawed()) {
      throw (number > held.status.shown().number() ? Refusal.DISPUTED : Refusal.ALREADY_DONE)
          .because("the contract has been claimed");
    }
    Refusal.EXPIRED.unless(
        version == null || held == null || number > held.status.floor(),
        "a thaw has retired that version");
    ContractVersion least = held == null ? ContractVersion.initial(address) : held.status.shown();
    return version != null && number > least.number() ? version.body() : least;
  }

  private Plan opening(
      int sender,
      ContractTerms terms,
      ContractVersion shown,
      @Nullable Cosigned<ContractVersion> given,
      Status.@Nullable Noticed noticed,
      long height) {
    Dispute.Kind kind = noticed == null ? Dispute.Kind.CONTRACT : Dispute.Kind.CONTRACT_NOTICE;
    var signed = given != null && given.body().equals(shown) ? given : null;
    return disputes
        .opening(
            new Disputes.Claim(shown.contract(), kind, shown.number(), AnswerSizes.CONTRACT),
            sender,
            height,
            window -> save(terms, showing(terms, shown, window, noticed), signed))
        .at(Prices.ofRecord(accounts.directory().edition(), params))
        // The last version but one costs its proposer no bond, and yet needs an answer.
        .rationedIf(!accounts.directory().edition().isFirst());
  }

  /** No answer ends the window, since a higher one may be on its way. */
  void show(Cosigned<ContractVersion> version) {
    Held held = get(version.body().contract());
    Status.Noticed noticed =
        held.status.noticed() instanceof Status.Noticed open ? open.once(version.body()) : null;
    save(held.terms, showing(held.terms, version.body(), held.status.window(), noticed), version);
  }

  private static Status.Contract showing(
      ContractTerms terms,
      ContractVersion shown,
      Status.@Nullable Window window,
      Status.@Nullable Noticed noticed) {
    return new Status.Contract(
        shown.contract(),
        terms.first(),
        terms.second(),
        shown,
        window,
        0,
        false,
        noticed != null,
        noticed);
  }

  void endWindow(Hash address) {
    Held held = get(address);
    Dispute claim = requireNonNull(disputes.find(address));
    disputes.end(address);
    Status.Contract was = held.status;
    if (was.noticed() != null && !was.noticed().mayFreeze()) {
      var inquired =
          new Status.Noticed(was.floor(), Item.ContractNotice.INQUIRY, claim.window().opened());
      save(held.terms, showing(held.terms, was.shown(), null, inquired), held.signed);
      return;
    }

    boolean thaws = accounts.directory().edition().hasThaws();
    long claimedAt = thaws ? claim.window().opened() : 0;
    boolean bondLost = thaws && claim.forfeit();
    save(
        held.terms,
        new Status.Contract(
            address, was.first(), was.second(), was.shown(), null, claimedAt, bondLost, false),
        held.signed);
  }

  Plan thaw(int sender, Thaw thaw, Leases leases, long height) {
    Refusal.INVALID.unless(
        accounts.directory().edition().hasThaws(), "the ledger's edition has no thaws");
    Held held = get(thaw.contract());
    Status.Contract was = held.status;
    requireEnd(sender, held.terms);
    Refusal.ALREADY_DONE.unless(!was.thawed(), "the contract has thawed");
    Refusal.WRONG_STATE.unless(
        was.isFrozen() && was.claimedAt() == thaw.claimedAt(), "that claim has not frozen it");
    Refusal.EXPIRED.unless(height <= thaw.expiry(), "the thaw has expired");
    Refusal.INVALID.unless(thaw.number() > was.shown().number(), "the new number must be higher");
    Leases.Held backing = leases.find(was.shown().lease());
    Refusal.WRONG_STATE.unless(
        backing == null
            || (backing.status().potPaid() == null
                && (backing.status().paidHops() == 0 || backing.status().pot() != null)),
        "its lease has paid");
    ContractVersion floor = thaw.floorFrom(was.shown());
    var thawed =
        new Status.Contract(was.address(), was.first(), was.second(), floor, null, 0, false, true);
    return Plan.of(() -> save(held.terms, thawed, null));
  }

  void restore(Held held) {
    table.put(held.status.address(), held);
  }

  private static void requireEnd(int sender, ContractTerms terms) {
    Refusal.INVALID.unless(
        terms.first() == sender || terms.second() == sender,
        "the sender is not an end of the contract");
  }

  private void save(
      ContractTerms terms, Status.Contract status, @Nullable Cosigned<ContractVersion> signed) {
    restore(new Held(terms, status, signed));
    changes.note(status.address(), status);
  }
}
