package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.MessageDigestSpi;
import java.security.Provider;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** Counts the hashes of one open through one hub, which installs a proxy on two channels. */
public final class InstallCostTest {
  private static final ThreadLocal<long[]> HASHES = ThreadLocal.withInitial(() -> new long[1]);

  private final BareParties parties = new BareParties(1, Stamps::keyOf, _ -> Stamps.SCHEME);
  private int asked;

  @Test
  void anInstallCostsOneMerklePathHoweverFullTheChannelIs() throws Exception {
    FutureTask<Long> growth =
        new FutureTask<>(
            () -> {
              long small = hashesOfOpen(1 << 5);
              return hashesOfOpen(1 << 11) - small;
            });
    Provider counting = new Provider("counting", "1", "SHA-256 that counts") {};
    counting.put("MessageDigest.SHA-256", CountingSha.class.getName());
    Security.insertProviderAt(counting, 1);
    try {
      // A thread keeps the first digest that it gets, so this needs a new one.
      Thread.ofPlatform().start(growth);
      // Six more levels, hashed once to sign and once to apply, at both ends of two channels.
      assertThat(growth.get()).isEqualTo(6 * 2 * 4);
    } finally {
      Security.removeProvider(counting.getName());
    }
  }

  /** The keepers take a batch only up to a limit, and a snapshot can bring any number of claims. */
  @Test
  void manyClaimedContractsAreSavedInSeveralBatches() {
    openUpTo(500);
    List<Status> claims = new ArrayList<>();
    byte[] contracts = Records.prefix(0, Records.Kind.CONTRACT);
    parties
        .get(0)
        .disk()
        .scan(
            contracts,
            contracts,
            (key, _) -> {
              Hash address = In.decode(Records.id(key), Hash::read);
              Status.Window window = new Status.Window(1, 1, 31);
              return claims.add(
                  new Status.Contract(address, 0, 1, ContractVersion.initial(address), window));
            });
    Party party = parties.get(0).party();
    party.onBlock(1, claims);
    int answers = 0;
    while (party.hasWork()) {
      Effects effects = parties.flush(0);
      assertThat(effects.writes()).hasSizeLessThan(claims.size() / 2);
      answers += (int) effects.submissions().stream().filter(Answer.class::isInstance).count();
    }
    assertThat(answers).isEqualTo(500);
  }

  /** The open that fills a tree has a sibling at every level, so it is the dearest. */
  private long hashesOfOpen(int ordinal) {
    openUpTo(ordinal - 1);
    long before = HASHES.get()[0];
    openUpTo(ordinal);
    return HASHES.get()[0] - before;
  }

  private void openUpTo(int count) {
    Blob terms = new BalanceTerms(new Amounts(100_00, 100_00), 1_000_000).toBlob();
    Command open = new Command.Open(1, BalanceRules.NAME, terms, "", Route.via(List.of(2)));
    for (; asked < count; asked++) {
      parties.get(0).party().onCommand(asked, "open-" + asked, open);
    }
    parties.settle();
    assertThat(parties.done).isEqualTo(count);
  }

  /** Public, because the security provider makes it by name. */
  public static final class CountingSha extends MessageDigestSpi {
    private final MessageDigest real;

    public CountingSha() throws GeneralSecurityException {
      real = MessageDigest.getInstance("SHA-256", "SUN");
    }

    @Override
    protected void engineUpdate(byte input) {
      real.update(input);
    }

    @Override
    protected void engineUpdate(byte[] input, int offset, int length) {
      real.update(input, offset, length);
    }

    @Override
    protected byte[] engineDigest() {
      HASHES.get()[0]++;
      return real.digest();
    }

    @Override
    protected void engineReset() {
      real.reset();
    }
  }
}
