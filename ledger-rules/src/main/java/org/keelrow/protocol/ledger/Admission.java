package org.keelrow.protocol.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** What may enter the queue: first the cheap tests, then the signatures. */
final class Admission {
  private final Network network;
  private final Scheme scheme;
  private final State state;
  private final Answers answers;
  private final TxQueue queue;
  private final Directory keys;

  Admission(Network network, Scheme scheme, State state, Answers answers, TxQueue queue) {
    this.network = network;
    this.scheme = scheme;
    this.state = state;
    this.answers = answers;
    this.queue = queue;
    keys = state.accounts.directory();
  }

  /** The height is that of the next block. Any thread may call this. */
  Checked check(Submission submission, long height) {
    return switch (submission) {
      case Tx tx -> check(tx, height);
      case Answer answer -> check(answer);
    };
  }

  /**
   * Drops the items that are hopeless or already queued, and refuses if that is all of them.
   *
   * @param replicated whether one replica has just done this. Short hand-offs are then left for
   *     their block to judge, since the thread that makes blocks is the limit of a large exit.
   */
  Checked.Items stillWanted(Checked.Items tx, long height, boolean replicated) {
    Refusal.EXPIRED.unless(height <= tx.expiry(), "the transaction has expired");
    long funds = state.accounts.get(tx.sender()).free();
    // A repeat is worth replicating only to keep its queued copy from expiring soon.
    long soon = Math.min(tx.expiry(), height + network.params().window() / 3);
    Set<Hash> released = new HashSet<>();
    return keep(
        tx,
        item -> {
          long cents =
              replicated && item instanceof Item.ShortHandOff && keys.edition().packsTightly()
                  ? network.params().bond()
                  : centsFor(tx.sender(), item, height);
          Refusal.ALREADY_DONE.unless(queue.expiry(tx.sender(), item) < soon, "already queued");
          if (item instanceof Item.ReleasePot(var signed) && keys.edition().packsTightly()) {
            Release release = signed.body();
            Refusal.ALREADY_DONE.unless(
                queue.releases.expiry(tx.sender(), release.lease())
                        < Math.min(soon, release.expiry())
                    && released.add(release.lease()),
                "a release of that lease is queued");
          }
          Refusal.INSUFFICIENT_FUNDS.unless(cents <= funds, "the account cannot pay for it");
        });
  }

  /** Repeats those tests of {@link #check} that a block does not. */
  void audit(Admitted admitted) {
    switch (admitted) {
      case Admitted.Transaction whole -> {
        requireSize(whole.tx());
        requireSender(whole.tx());
        whole.checked().items().forEach(item -> requireSigned(whole.tx().sender(), item));
      }
      case Admitted.Defence(Checked.Defence(Answer answer, int remover)) ->
          Refusal.BAD_SIGNATURE.unless(
              isSigned(answer)
                  && (!(answer instanceof Answer.OnLease on)
                      || withRemovalBy(remover, on).equals(on)),
              "a signature is missing or bad");
    }
  }

  private void requireSize(Tx tx) {
    Refusal.INVALID.unless(tx.items().size() <= network.params().itemsPerTx(), "too many items");
    Refusal.INVALID.unless(tx.encode().length <= Params.MAX_TX_BYTES, "over 16 KiB");
  }

  private void requireSender(Tx tx) {
    Refusal.BAD_SIGNATURE.unless(
        tx.signature().isBy(keys.keyOf(tx.sender()), tx.digest(network.id())),
        "not signed by its sender");
  }

  private void requireSigned(int sender, Item item) {
    Refusal.BAD_SIGNATURE.unless(isSigned(sender, item), "a signature is missing or bad");
  }

  private Checked check(Tx tx, long height) {
    requireSize(tx);
    Checked.Items all = new Checked.Items(tx.sender(), tx.expiry(), tx.items());
    Checked.Items wanted =
        stillWanted(
            tx.items().getFirst() instanceof Item.HandOff
                ? keep(all, this::requireCurrentForm)
                : all,
            height,
            false);
    requireSender(tx);
    return keep(wanted, item -> requireSigned(tx.sender(), item));
  }

  private Checked check(Answer answer) {
    Dispute dispute = answers.disputeOf(answer);
    int sender = dispute.accused();
    answers.requireUseful(dispute, new Checked.Defence(answer, sender));
    Answer kept = answer instanceof Answer.OnLease on ? withRemovalBy(sender, on) : answer;
    Checked.Defence defence = new Checked.Defence(kept, sender);
    answers.requireUseful(dispute, defence);
    Refusal.BAD_SIGNATURE.unless(isSigned(kept), "a signature is missing or bad");
    return defence;
  }

  /** It is not a rule of blocks, since the queue and stored logs may still hold the old forms. */
  private void requireCurrentForm(Item item) {
    Refusal.INVALID.unless(
        !(item instanceof Item.HandOff handOff)
            || (handOff.merged() == null && (!handOff.isBrief() || keys.edition().isFirst())),
        "this form of hand-off is no longer taken: upgrade the node");
  }

  private long centsFor(int sender, Item item, long height) {
    long fee = network.params().fee();
    try {
      Plan plan = state.plan(sender, item, height);
      return plan.cents() + plan.burns(fee);
    } catch (Refused refused) {
      if (item instanceof Item.Sequenced && refused.code() == Refusal.NOT_READY) {
        // The items before it may be in the queue.
        return fee + (item instanceof Item.Transfer transfer ? transfer.amount() : 0);
      }
      throw refused;
    }
  }

  /** Only the removal that costs the bond is kept, so that an answer stays within its budget. */
  private Answer withRemovalBy(int sender, Answer.OnLease answer) {
    if (answer.removals().isEmpty()) {
      return answer;
    }
    boolean closed = answer.version().version() instanceof LeaseVersion.Closed;
    Hash digest = SignedLease.removalDigest(network.id(), answer.lease());
    List<Signature> proof =
        answer.removals().stream()
            .filter(removal -> closed && removal.isBy(keys.keyOf(sender), digest))
            .limit(1)
            .toList();
    return new Answer.OnLease(answer.lease(), answer.version(), proof);
  }

  private boolean isSigned(Answer answer) {
    return switch (answer) {
      case Answer.OnChannel on -> isByChannel(on.version(), on.version().body().channel());
      case Answer.OnContract on ->
          isByEnds(on.version(), state.contracts.get(on.version().body().contract()).terms());
      case Answer.OnLease on -> isByPath(on.version(), state.leases.get(on.lease()).terms());
    };
  }

  private boolean isSigned(int sender, Item item) {
    return switch (item) {
      case Item.Register register -> hasConsent(register);
      case Item.Withdraw(var withdrawal) -> isByChannel(withdrawal, withdrawal.body().channel());
      case Item.ClaimChannel claim ->
          claim.version() == null || isByChannel(claim.version(), claim.channel());
      case Item.WithdrawAlone ask ->
          ask.version() == null || isByChannel(ask.version(), ask.channel());
      case Item.ProveProxy _ -> true;
      case Item.ClaimContract claim ->
          claim.version() == null || isByEnds(claim.version(), claim.terms());
      case Item.ContractNotice notice ->
          notice.version() == null || isByEnds(notice.version(), notice.terms());
      case Item.LeaseNotice _ -> true;
      case Item.ClaimLease claim ->
          claim.version() == null || isByPath(claim.version(), claim.terms());
      case Item.ClaimPot claim ->
          claim.version() == null
              || isByPath(claim.version(), state.leases.get(claim.lease()).terms());
      case Item.HandOff handOff -> isSigned(sender, handOff);
      case Item.ReleasePot(var release) -> {
        List<Integer> path = state.leases.get(release.body().lease()).terms().parties();
        yield release.isValid(network.id(), keys, path.getFirst(), path.getLast());
      }
      case Item.ThawContract(var thaw) ->
          isByEnds(thaw, state.contracts.get(thaw.body().contract()).terms());
      case Item.Publish _, Item.Transfer _, Item.OpenChannel _, Item.Deposit _ -> true;
      case Item.PostFixing _, Item.PayProxy _, Item.CollectPot _, Item.FastHandOff _ -> true;
      case Item.ShortHandOff _, Item.Redeem _, Item.Endorse _ -> true;
    };
  }

  /**
   * In a long exit both sides of the trouble hand off, so what one has shown is not checked again.
   */
  private boolean isSigned(int sender, Item.HandOff handOff) {
    SignedLease signed = handOff.version();
    if (signed == null) {
      return true;
    }
    if (signed.version().mandated()) {
      return isByPath(signed, handOff.terms());
    }
    List<Integer> path = handOff.terms().parties();
    if (!signed.version().fits(handOff.terms())
        || !(handOff.isBrief() || signed.signatures().size() == path.size())) {
      return false;
    }
    Hash lease = handOff.terms().address();
    Hash digest = signed.version().digest(network.id(), lease);

    TxQueue.Shown earlier = queue.shown(lease, signed.version());
    for (int position = 0; position < path.size(); position++) {
      Signature signature = handOff.signatureAt(position, sender);
      boolean good =
          signature == null
              ? path.get(position) == sender
              : (earlier != null && signature.equals(earlier.signatureAt(position)))
                  || signature.isBy(keys.keyOf(path.get(position)), digest);
      if (!good) {
        return false;
      }
    }
    return true;
  }

  private boolean hasConsent(Item.Register item) {
    Refusal.INVALID.unless(scheme.isSound(item.key()), "an unsound key");
    Hash digest = Item.Register.consentDigest(network.id(), item.key(), item.profile());
    return item.consent().isBy(scheme.verifier(item.key()), digest);
  }

  private boolean isByChannel(Cosigned<?> signed, int id) {
    Status.Channel channel = state.channels.get(id).status();
    return signed.isValid(network.id(), keys, channel.first(), channel.second());
  }

  private boolean isByEnds(Cosigned<?> signed, ContractTerms terms) {
    return signed.isValid(network.id(), keys, terms.first(), terms.second());
  }

  private boolean isByPath(SignedLease signed, LeaseTerms terms) {
    Refusal.INVALID.unless(
        !signed.version().mandated() || keys.edition().hasMandates(),
        "the ledger's edition has no mandates");
    return signed.isComplete(network.id(), keys, terms);
  }

  private static Checked.Items keep(Checked.Items tx, Consumer<Item> test) {
    List<Item> kept = new ArrayList<>();
    Refused first = null;
    for (Item item : tx.items()) {
      try {
        test.accept(item);
        kept.add(item);
      } catch (Refused refused) {
        first = first == null ? refused : first;
      }
    }
    if (kept.isEmpty() && first != null) {
      throw first;
    }
    return new Checked.Items(tx.sender(), tx.expiry(), kept);
  }
}
