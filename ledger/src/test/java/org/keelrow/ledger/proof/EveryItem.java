package org.keelrow.ledger.proof;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Banked;
import org.keelrow.protocol.chain.ChannelEnds;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Issuer;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Thaw;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.ledger.Admitted;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.rules.StandardRules;

/** A short history in which every kind of item and answer gets into a block of its own. */
final class EveryItem {
  static final RuleBook BOOK = StandardRules.BOOK;

  private static final int A = 0;
  private static final int HUB = 1;
  private static final int B = 2;
  private static final long TOTAL = 2000;

  final Genesis genesis =
      new Genesis(
          Hash.ZERO,
          new Params(2000, 30, 6, 86_400, Params.AS_MANY_AS_FIT, 1, 500),
          IntStream.of(A, HUB, B)
              .mapToObj(id -> new Genesis.Account(key(id).publicKey(), profile(id), 1_000_000))
              .toList(),
          List.of(
              new Genesis.Channel(A, HUB, new Amounts(50_000, 50_000)),
              new Genesis.Channel(HUB, B, new Amounts(50_000, 50_000))),
          BOOK.latest().naming(List.of(new Issuer(HUB, 2, List.of(HUB, B)))));
  final Hash network = genesis.network().id();

  /** By the block that each is in. */
  final SortedMap<Long, Admitted> submissions = new TreeMap<>();

  /** All that are inside items and answers. */
  final List<Signature> signatures = new ArrayList<>();

  private final Ledger ledger = new Ledger(genesis, Ed25519.SCHEME, BOOK);

  EveryItem() {
    accountsAndChannels();
    issuers();
    var contract = new ContractTerms(A, B, "unknown", Blob.EMPTY, Hash.ZERO);
    run(A, new Item.ClaimContract(contract, contractVersion(contract, 1)));
    run(new Answer.OnContract(contractVersion(contract, 2)));

    LeaseTerms released = lease(contract, 1);
    run(A, new Item.HandOff(released, 0, term(released, 1), null));
    run(new Answer.OnLease(released.address(), term(released, 2), List.of()));
    LeaseTerms collected = lease(contract, 2);
    run(A, new Item.FastHandOff(collected, 0));
    run(B, new Item.ClaimPot(collected.address(), term(collected, 1)));
    run(
        A,
        Item.ShortHandOff.orLong(
            new Item.FastHandOff(lease(contract, 30), 0), ChannelEnds.in(ledger::channel)));
    LeaseTerms closed = lease(contract, 3);
    run(
        A,
        new Item.ClaimLease(closed, signed(closed, new LeaseVersion.Closed(500, 0, List.of(0L)))));
    LeaseTerms stale = lease(contract, 4);
    run(A, new Item.HandOff(stale, 0, term(stale, 1), null));
    run(
        new Answer.OnLease(
            stale.address(),
            signed(stale, new LeaseVersion.Closed(500, 0, List.of(0L))),
            List.of(sign(A, SignedLease.removalDigest(network, stale.address())))));

    var proxy = new Proxy(closed.address(), 10, 0);
    run(
        HUB,
        new Item.WithdrawAlone(
            0,
            0,
            In.MAX_CENTS,
            cosigned(new ChannelVersion(0, 4, 0, 0, proxy.locks(closed), proxy.leaf()), HUB)));
    run(HUB, new Item.ProveProxy(0, new Item.Proven(proxy, List.of()), 4));
    run(
        A,
        new Item.ClaimChannel(
            0, cosigned(new ChannelVersion(0, 5, 0, 0, Amounts.NONE, Hash.ZERO), HUB)));
    run(
        new Answer.OnChannel(
            cosigned(new ChannelVersion(0, 6, 0, 0, proxy.locks(closed), proxy.leaf()), HUB)));
    while (ledger.openWindows() > 0) {
      ledger.nextBlock();
    }
    run(A, new Item.PayProxy(0, new Item.Proven(proxy, List.of())));
    run(A, new Item.ReleasePot(cosigned(new Release(released.address(), TOTAL / 4, 1000), B)));
    run(B, new Item.CollectPot(collected.address()));
    long claimedAt = requireNonNull(ledger.contract(contract.address())).claimedAt();
    run(A, new Item.ThawContract(cosigned(new Thaw(contract.address(), claimedAt, 9, 1000), B)));
    run(A, new Item.ClaimContract(contract, null, 9));
    var due = new Item.Notice.Due(1, List.of(Hash.ZERO));
    var other = new ContractTerms(A, B, "another", Blob.EMPTY, Hash.ZERO);
    run(A, new Item.ContractNotice(other, contractVersion(other, 1), 3, due));
    run(A, new Item.LeaseNotice(lease(other, 1), 0, due));
  }

  private void accountsAndChannels() {
    Blob newcomer = key(3).publicKey();
    Signature consent = sign(3, Item.Register.consentDigest(network, newcomer, profile(3)));
    run(A, new Item.Register(newcomer, profile(3), consent, 1000));
    run(A, new Item.Publish(2, profile(A)));
    run(A, new Item.Transfer(0, B, 100));
    run(A, new Item.Transfer(1, B, 200), new Item.Transfer(0, B, 100)); // The second is dropped.
    run(HUB, new Item.PostFixing("index", 1, 1, 2455));
    run(A, new Item.OpenChannel(B, 1, 100));
    run(A, new Item.Deposit(0, 60_000));
    run(A, new Item.Withdraw(cosigned(new Withdrawal(0, Side.FIRST, 100, 1, 1000), HUB)));
  }

  private void issuers() {
    run(A, new Item.Transfer(2, B, 300, "invoice 7"));
    run(A, new Item.Redeem(3, HUB, 400, "to the usual account"));
    run(A, new Item.Redeem(4, HUB, 500, ""));
    List<IssuerOrder> orders =
        List.of(
            IssuerOrder.issue(HUB, A, 900, "IN-1"),
            IssuerOrder.redeem(HUB, A, 4, 400, "OUT-1"),
            IssuerOrder.giveBack(HUB, A, 5, "no account"));
    for (int sequence = 0; sequence < orders.size(); sequence++) {
      run(HUB, new Item.Endorse(sequence, orders.get(sequence)));
      run(B, new Item.Endorse(sequence, orders.get(sequence)));
    }
    assertThat(ledger.totals().banked()).isEqualTo(new Banked(900, 0, 400));
  }

  long height() {
    return ledger.height();
  }

  static Signer key(int account) {
    return Ed25519.SCHEME.signer(new Hash(1, 2, 3, account).encode());
  }

  private static Profile profile(int account) {
    return new Profile("party-" + account, "", Hash.ZERO, null);
  }

  private LeaseTerms lease(ContractTerms contract, long nonce) {
    var stakes = new Amounts(TOTAL / 2, TOTAL / 2);
    return new LeaseTerms(contract.address(), List.of(A, HUB, B), List.of(0, 1), stakes, 2, nonce);
  }

  private Cosigned<ContractVersion> contractVersion(ContractTerms terms, long number) {
    return cosigned(
        new ContractVersion(terms.address(), number, 0, Hash.ZERO, false, 0, Blob.EMPTY), B);
  }

  private SignedLease term(LeaseTerms lease, int number) {
    return signed(
        lease, new LeaseVersion.Active(number, 0, 1000, List.of(new LeaseVersion.Loan(0, 0))));
  }

  private SignedLease signed(LeaseTerms lease, LeaseVersion version) {
    Hash digest = version.digest(network, lease.address());
    return new SignedLease(version, lease.parties().stream().map(id -> sign(id, digest)).toList());
  }

  private <D extends Cosigned.Document> Cosigned<D> cosigned(D body, int other) {
    return new Cosigned<>(body, sign(A, body.digest(network)), sign(other, body.digest(network)));
  }

  private Signature sign(int account, Hash digest) {
    signatures.add(key(account).sign(digest));
    return signatures.getLast();
  }

  private void run(int sender, Item... items) {
    run(Tx.sign(network, sender, key(sender), 1000, List.of(items)));
  }

  private void run(Submission submission) {
    Admitted admitted = Admitted.of(submission, ledger.check(submission));
    ledger.offer(admitted.checked());
    assertThat(ledger.nextBlock().transactions()).as("%s", submission).isEqualTo(1);
    submissions.put(ledger.height(), admitted);
  }
}
