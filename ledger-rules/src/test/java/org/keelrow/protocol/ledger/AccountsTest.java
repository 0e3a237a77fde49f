package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.FEE;
import static org.keelrow.protocol.ledger.Market.FUNDS;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.funded;
import static org.keelrow.protocol.ledger.Market.profile;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.rules.Refusal;

class AccountsTest {
  private final Market m = new Market();

  @Test
  void registersAKeyOnceAndFundsIt() {
    Item item = register(m.key(5), "new");
    m.run(A, item);
    assertThat(m.balance(5).free()).isEqualTo(70);
    assertThat(m.gain(A)).isEqualTo(-70);
    assertThat(m.send(A, item)).isEqualTo(Refusal.ALREADY_DONE);
    m.run(5, new Item.Transfer(0, B, 9));
    assertThat(m.gain(B)).isEqualTo(9);
  }

  @Test
  void refusesTakenNamesAndKeysUnsoundKeysAndMissingConsent() {
    assertThat(m.send(A, register(m.key(5), "p1"))).isEqualTo(Refusal.INVALID);
    assertThat(m.send(A, register(m.key(1), "new"))).isEqualTo(Refusal.INVALID);
    assertThat(m.send(A, register(m.scheme.signer(new byte[32]), "new")))
        .isEqualTo(Refusal.INVALID);
    Item.Register other = register(m.key(6), "new");
    assertThat(
            m.send(A, new Item.Register(m.key(5).publicKey(), other.profile(), other.consent(), 0)))
        .isEqualTo(Refusal.BAD_SIGNATURE);
  }

  @Test
  void givesANameToOnlyOneOfTwoInTheSameBlock() {
    m.queue(A, register(m.key(5), "new"));
    m.queue(B, register(m.key(6), "new"));
    assertThat(m.block().transactions()).isEqualTo(1);
    assertThat(m.ledger.accounts()).isEqualTo(6);
    assertThat(m.ledger.totals().feesPaid()).isEqualTo(500 * FEE);
  }

  @Test
  void refusesABadGenesis() {
    Genesis.Account first = m.genesis.accounts().getFirst();
    Blob key = m.key(1).publicKey();
    for (Genesis.Account second :
        List.of(
            new Genesis.Account(first.key(), profile("other"), 0),
            new Genesis.Account(key, first.profile(), 0),
            new Genesis.Account(new Blob(new byte[32]), profile("other"), 0),
            new Genesis.Account(key, profile("other"), In.MAX_CENTS))) {
      Genesis genesis = new Genesis(Hash.ZERO, Params.DEFAULT, List.of(first, second), List.of());
      assertThatThrownBy(() -> new Ledger(genesis, m.scheme, Bet.BOOK))
          .isInstanceOf(Malformed.class);
    }
    assertThatThrownBy(() -> new Market(Params.DEFAULT, List.of(1L), List.of(funded(0, 1, 1))))
        .isInstanceOf(Malformed.class);
  }

  @Test
  void publishesHigherRevisionsUnderTheSameName() {
    Profile hub = new Profile("p1", "host:1", Hash.ZERO, new Profile.Offer(80_000, 1, 100));
    m.run(H1, new Item.Publish(2, hub));
    assertThat(requireNonNull(m.ledger.listing(H1)).profile()).isEqualTo(hub);
    assertThat(m.send(H1, new Item.Publish(1, profile("p1")))).isEqualTo(Refusal.ALREADY_DONE);
    assertThat(m.send(H1, new Item.Publish(3, profile("other")))).isEqualTo(Refusal.INVALID);
  }

  @Test
  void makesTransfersOnceAndInOrder() {
    m.queue(A, new Item.Transfer(0, B, 5));
    m.queue(A, new Item.Transfer(1, B, 7), new Item.Transfer(3, B, 100));
    m.block();
    assertThat(m.gain(B)).isEqualTo(12);
    assertThat(m.balance(A).feesPaid()).isEqualTo(2 * FEE);
    assertThat(m.send(A, new Item.Transfer(1, B, 7))).isEqualTo(Refusal.ALREADY_DONE);
    assertThat(m.send(A, new Item.Transfer(2, 99, 7))).isEqualTo(Refusal.NOT_FOUND);
  }

  @Test
  void neverOverdrawsAnAccount() {
    assertThat(m.send(A, new Item.Transfer(0, B, FUNDS))).isEqualTo(Refusal.INSUFFICIENT_FUNDS);
    m.run(A, new Item.Transfer(0, B, FUNDS - FEE), new Item.Transfer(1, B, 1));
    assertThat(m.balance(A).free()).isZero();
    assertThat(m.gain(B)).isEqualTo(FUNDS - FEE);
  }

  @Test
  void keepsEveryRevisionOfAFixing() {
    Block block = m.run(B, new Item.PostFixing("i", 7, 0, 10), new Item.PostFixing("i", 7, 2, 11));
    List<Status> both =
        List.of(new Status.Fixing(B, "i", 7, 0, 10, 1), new Status.Fixing(B, "i", 7, 2, 11, 1));
    assertThat(block.statuses()).containsAll(both);
    assertThat(m.ledger.snapshot(List.of()).statuses()).containsAll(both);
    assertThat(m.send(B, new Item.PostFixing("i", 7, 1, 12))).isEqualTo(Refusal.ALREADY_DONE);
  }

  private Item.Register register(Signer key, String name) {
    Hash digest = Item.Register.consentDigest(m.network, key.publicKey(), profile(name));
    return new Item.Register(key.publicKey(), profile(name), key.sign(digest), 70);
  }
}
