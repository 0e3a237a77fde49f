package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.message.CreditMessage;

class CreditsTest {
  private static final Scheme SCHEME = Ed25519.SCHEME;
  private static final int SELF = 0;
  private static final int SILENT = 1;
  private static final int HONEST = 2;
  private static final long LATEST = 100;
  private static final Hash ELSEWHERE = new Hash(0, 0, 0, 1);

  @Test
  void aSilentEndOnAnotherNodeHoldsUpNoOtherEnd() {
    assertThat(mayBeginBesideASilentEndListedAt(ELSEWHERE, ELSEWHERE)).isTrue();
  }

  @Test
  void anAccountThatListsAnotherNodesIdentityHoldsUpNoEndOfThatNode() {
    assertThat(mayBeginBesideASilentEndListedAt(Hash.ZERO, ELSEWHERE)).isTrue();
  }

  @Test
  void endsThatWereHeardFromOneNodeShareItsCredit() {
    assertThat(mayBeginBesideASilentEndListedAt(Hash.ZERO, Hash.ZERO)).isFalse();
  }

  private static boolean mayBeginBesideASilentEndListedAt(Hash node, Hash heardFrom) {
    Directory directory = new Directory(SCHEME);
    directory.apply(
        new Block(
            1,
            false,
            List.of(),
            List.of(
                listing(SELF, new Hash(0, 0, 0, 2)),
                listing(SILENT, node),
                listing(HONEST, Hash.ZERO))));
    Credits credits = new Credits(Params.DEFAULT, directory, () -> 0);
    Credits.Account account = credits.open(SELF, new Idle());
    credits.onBlock(1);
    credits.onHeard(SILENT, heardFrom);
    credits.onHeard(HONEST, Hash.ZERO);
    for (long ticket = 1; ticket <= CreditLine.UNASKED; ticket++) {
      account.mayBegin(ticket, List.of(SELF, SILENT), LATEST);
    }
    // The node's own line has room.
    credits.onGrant(SELF, new CreditMessage.Grant(CreditMessage.Role.FIRST_END, true, 1, 1000));
    return account.mayBegin(0, List.of(SELF, HONEST), LATEST);
  }

  private static Status listing(int account, Hash node) {
    var key = SCHEME.signer(new Hash(1, 0, 0, account).encode()).publicKey();
    return new Status.Listing(account, key, 0, new Profile("p" + account, "", node, null));
  }

  static final class Idle implements Credits.Owner {
    @Override
    public void post(Runnable task) {}

    @Override
    public void send(int to, CreditMessage message) {}

    @Override
    public void wake(Object subject) {}
  }
}
