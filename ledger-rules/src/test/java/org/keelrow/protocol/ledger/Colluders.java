package org.keelrow.protocol.ledger;

import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.contract;
import static org.keelrow.protocol.ledger.Market.lease;
import static org.keelrow.protocol.ledger.Market.profile;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.MerkleTree;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Withdrawal;

/** Parties that sign anything, about so few objects that their items keep meeting. */
final class Colluders {
  private final Market m;
  private final Random random;
  private final List<ContractTerms> contracts = List.of(contract(5), contract(30));
  private final List<LeaseTerms> leases = new ArrayList<>();
  private final MerkleTree tree = new MerkleTree();
  private final List<Proxy> proxies = new ArrayList<>();

  Colluders(Market m, Random random) {
    this.m = m;
    this.random = random;
    for (int i = 0; i < 16; i++) {
      Amounts stakes = new Amounts(1 + random.nextInt(9000), random.nextInt(9000));
      leases.add(lease(pick(contracts).address(), stakes, i));
      long funded = cents();
      proxies.add(new Proxy(leases.getLast().address(), funded, Math.min(funded, cents())));
      tree.load(i, proxies.getLast().leaf());
    }
    tree.rehash();
  }

  Submission next() {
    LeaseTerms lease = pick(leases);
    int hop = random.nextInt(3);
    return switch (random.nextInt(12)) {
      case 0 -> new Answer.OnChannel(channelVersion(hop));
      case 1 -> new Answer.OnContract(contractVersion(pick(contracts)));
      case 2 -> m.answer(lease, leaseVersion(lease), random.nextInt(4));
      default -> {
        int kind = random.nextInt(18);
        int sender = random.nextInt(5);
        Item[] items =
            Stream.generate(() -> item(kind, sender))
                .limit(1 + random.nextInt(Math.min(3, m.genesis.params().itemsPerTx())))
                .toArray(Item[]::new);
        yield m.tx(sender, m.ledger.height() + random.nextInt(9), items);
      }
    };
  }

  private Item item(int kind, int sender) {
    int slot = random.nextInt(leases.size());
    LeaseTerms lease = leases.get(slot);
    Item.Proven proven = new Item.Proven(proxies.get(slot), tree.proof(slot));
    ContractTerms contract = pick(contracts);
    int hop = random.nextInt(3);
    boolean bare = random.nextInt(3) == 0;
    return switch (kind) {
      case 0 -> new Item.Transfer(m.balance(sender).transfers(), random.nextInt(7), cents());
      case 1 -> new Item.OpenChannel(random.nextInt(7), count(), cents());
      case 2 -> new Item.Deposit(random.nextInt(5), cents());
      case 3 ->
          new Item.Withdraw(
              m.onChannel(
                  hop,
                  new Withdrawal(
                      hop, pick(List.of(Side.values())), cents(), random.nextInt(9), count())));
      case 4 -> new Item.ClaimChannel(hop, bare ? null : channelVersion(hop));
      case 5 -> new Item.ClaimLease(lease, bare ? null : leaseVersion(lease));
      case 6 -> new Item.ClaimContract(contract, bare ? null : contractVersion(contract));
      case 7 -> new Item.PostFixing("index", 1, count(), cents());
      case 8 -> new Item.Publish(count(), profile("p" + sender));
      case 9 -> register();
      case 10, 11 -> new Item.PayProxy(hop, proven);
      case 12 ->
          new Item.ReleasePot(m.cosigned(new Release(lease.address(), cents(), count()), A, B));
      case 13 -> new Item.CollectPot(lease.address());
      case 14, 15 -> Market.brief(lease, hop, leaseVersion(lease), Math.min(sender, B));
      default ->
          new Item.HandOff(
              lease,
              hop,
              bare ? null : leaseVersion(lease),
              m.channel(hop).closed() ? proven : null);
    };
  }

  private Item register() {
    Signer key = m.key(random.nextInt(9));
    Profile profile = profile("p" + random.nextInt(9));
    Hash digest = Item.Register.consentDigest(m.network, key.publicKey(), profile);
    return new Item.Register(key.publicKey(), profile, key.sign(digest), cents());
  }

  private Cosigned<ChannelVersion> channelVersion(int id) {
    return m.onChannel(
        id,
        new ChannelVersion(
            id, count(), count(), signedCents(), new Amounts(cents(), cents()), tree.root()));
  }

  private Cosigned<ContractVersion> contractVersion(ContractTerms terms) {
    Blob state = random.nextInt(4) == 0 ? Blob.EMPTY : Bet.number(random.nextLong());
    return m.cosigned(
        new ContractVersion(
            terms.address(),
            count(),
            count(),
            pick(leases).address(),
            random.nextBoolean(),
            signedCents(),
            state),
        A,
        B);
  }

  private SignedLease leaseVersion(LeaseTerms terms) {
    if (random.nextInt(5) == 0) {
      return m.signed(
          terms,
          new LeaseVersion.Closed(
              Math.min(cents(), terms.total()), count(), List.of(cents(), cents())));
    }
    long deadline = count();
    LeaseVersion.Loan loan =
        new LeaseVersion.Loan(count() / 2, Math.min(count(), Interest.MAX_RATE_PPM));
    return m.signed(
        terms,
        new LeaseVersion.Active(
            1 + random.nextInt(9), Math.min(count(), deadline), deadline, List.of(loan, loan)));
  }

  private long count() {
    return random.nextInt(4) == 0 ? 1L << 62 : random.nextInt(40);
  }

  private long cents() {
    return pick(
        List.of(0L, In.MAX_CENTS, (long) random.nextInt(99), (long) random.nextInt(30_000)));
  }

  private long signedCents() {
    return random.nextBoolean() ? cents() : -cents();
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
