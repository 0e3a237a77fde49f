package org.keelrow.deploy;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.Held;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Subject;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * A treasury's account on the ledger. A payment is known by its reference, and is made once: it
 * keeps its sequence number until the ledger shows which payment took that.
 */
public final class TreasuryAccount implements AutoCloseable {
  private static final int PATIENCE_SECONDS = 20;

  /**
   * The account at one height.
   *
   * @param payments oldest first
   * @param isCut whether there were earlier ones, beyond what the archive or this heap holds
   */
  public record Books(long height, Status.Balance balance, List<Payment> payments, boolean isCut) {
    private List<Item.Transfer> made() {
      return payments.stream()
          .filter(one -> one.from() == balance.account() && one.kind() == Payment.Kind.TRANSFER)
          .map(one -> new Item.Transfer(one.number() - 1, one.to(), one.amount(), one.reference()))
          .toList();
    }
  }

  /** How a run of {@link #pay} ended. */
  public enum Outcome {
    PAID,
    PAID_BEFORE,
    /** Nothing was paid, since another payment took its sequence number. */
    OVERTAKEN
  }

  private final Treasury treasury;
  private final Network network;
  private final Transport transport;
  private final LedgerClient ledger;
  private final SignedPayments signed;

  public TreasuryAccount(Treasury treasury, Invitation invitation) {
    this.treasury = treasury;
    this.network = GenesisFile.read(invitation.genesis()).network();
    if (!network.id().equals(treasury.registration().network())) {
      throw new DeployException(treasury.file() + " belongs to another network.");
    }
    this.signed = SignedPayments.of(treasury);
    this.transport = new Transport(Identity.generate(), null, 1);
    this.ledger = new LedgerClient(transport, invitation.ledger(), network);
  }

  /** It goes by the key, since a stranger may have taken the name. Empty until it is sponsored. */
  public Optional<Integer> number() {
    return ledger
        .lookUp(new Subject.Listing(treasury.registration().key()))
        .join()
        .map(held -> ((Status.Listing) held.status()).account());
  }

  public List<Status.Listing> directory() {
    var first = new CompletableFuture<Optional<List<Status>>>();
    try (var _ = ledger.follow(List.of(), block -> first.complete(Optional.of(block.statuses())))) {
      return first
          .completeOnTimeout(Optional.empty(), PATIENCE_SECONDS, SECONDS)
          .join()
          .orElseThrow(() -> Refusal.OVERLOADED.because("the ledger did not answer"))
          .stream()
          .filter(Status.Listing.class::isInstance)
          .map(Status.Listing.class::cast)
          .toList();
    }
  }

  /** With its payments in and out. */
  public Books books(int account) {
    return books(account, _ -> true);
  }

  /** Anyone can pay it, and their payments must not crowd out the proof of its own. */
  private Books ownBooks(int account) {
    return books(
        account, posting -> posting.payments().stream().anyMatch(one -> one.from() == account));
  }

  private Books books(int account, Predicate<Posting> isWanted) {
    Held held = balanceOf(account);
    List<Posting> postings = ledger.postings(account, isWanted).join();
    return new Books(
        held.height(),
        (Status.Balance) held.status(),
        postings.stream().flatMap(posting -> posting.payments().stream()).toList(),
        postings.stream().anyMatch(Posting::isGap));
  }

  /**
   * A transient {@link Refused} means that it may be paid.
   *
   * @param confirmed whether to pay though some earlier payments are unknown
   * @param custodians opens the key, and is asked only if there is something to sign
   * @param sending runs once it is saved, and before it leaves
   */
  public Outcome pay(
      int from,
      int to,
      long cents,
      String reference,
      boolean confirmed,
      Function<Treasury, Signer> custodians,
      Runnable sending)
      throws InterruptedException {
    if (isPaid(ownBooks(from), new Item.Transfer(0, to, cents, reference), confirmed)) {
      return Outcome.PAID_BEFORE;
    }
    Signer key = custodians.apply(treasury);
    Books books = ownBooks(from); // People may take long over their passphrases.
    var transfer = new Item.Transfer(books.balance().transfers(), to, cents, reference);
    if (isPaid(books, transfer, confirmed)) {
      return Outcome.PAID_BEFORE;
    }
    long expiry = books.height() + 2L * network.params().window();
    Tx tx = Tx.sign(network.id(), from, key, expiry, List.of(transfer));
    signed.add(tx);
    sending.run();
    send(tx, transfer);
    PaymentHistory after = historyIn(ownBooks(from));
    Refusal.NOT_READY.unless(
        after.knows(transfer.sequence()), "the ledger has not said which payment it took");
    return after.has(transfer) ? Outcome.PAID : Outcome.OVERTAKEN;
  }

  /** It saves whatever the ledger shows for the first time, since the archive may drop that. */
  private PaymentHistory historyIn(Books books) {
    if (signed.all().stream().anyMatch(tx -> tx.sender() != books.balance().account())) {
      throw new DeployException(signed.file() + " is another treasury's. Move it away.");
    }
    List<Item.Transfer> remembered = signed.remembered();
    var history = new PaymentHistory(books.balance().transfers(), remembered, books.made());
    if (history.known().size() > remembered.size()) {
      signed.remember(books.balance().account(), history);
    }
    return history;
  }

  /** Refuses a payment that is not made, and must not be signed now. */
  private boolean isPaid(Books books, Item.Transfer wanted, boolean confirmed) {
    PaymentHistory history = historyIn(books);
    if (history.has(wanted)) {
      return true;
    }
    long next = books.balance().transfers();
    for (Tx tx : signed.all()) {
      Item.Transfer earlier = SignedPayments.transferIn(tx);
      var again = new Item.Transfer(next, wanted.to(), wanted.amount(), wanted.reference());
      if (earlier.sequence() >= next && tx.expiry() >= books.height() && !earlier.equals(again)) {
        throw new DeployException(
            "Nothing was signed, since the payment '%s' may still happen. Run that again, or wait until block %d."
                .formatted(earlier.reference(), tx.expiry() + 1));
      } else if (earlier.sequence() < next
          && !history.knows(earlier.sequence())
          && PaymentHistory.areAlike(earlier.reference(), wanted.reference())) {
        throw Refusal.NOT_READY.because(
            "it was signed before, and the ledger no longer says which payment it took then");
      }
    }
    history.requireUnused(wanted.reference(), confirmed);
    long most = Math.max(0, books.balance().free() - network.params().fee());
    if (wanted.amount() > most) {
      throw new DeployException(
          "%s can pay at most %s.".formatted(treasury.name(), Amounts.dollars(most)));
    }
    return false;
  }

  /** Returns once its number is used. */
  private void send(Tx tx, Item.Transfer transfer) throws InterruptedException {
    long end = System.nanoTime() + SECONDS.toNanos(PATIENCE_SECONDS) + blocks(5).toNanos();
    while (true) {
      Refused refusal = ledger.submit(tx).join().refusal();
      Thread.sleep(blocks(1));
      if (((Status.Balance) balanceOf(tx.sender()).status()).transfers() > transfer.sequence()) {
        return;
      } else if (System.nanoTime() - end > 0) {
        throw Refusal.NOT_READY.because(
            "no block has taken it yet" + (refusal == null ? "" : ": " + refusal.detail()));
      }
    }
  }

  private Duration blocks(int count) {
    return Duration.ofMillis((long) count * network.params().blockMs());
  }

  private Held balanceOf(int account) {
    return ledger.lookUp(new Subject.Account(account)).join().orElseThrow();
  }

  @Override
  public void close() {
    ledger.close();
    transport.close();
  }
}
