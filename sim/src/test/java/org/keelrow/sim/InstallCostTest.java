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
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.StandardRules;

/** Counts the hashes of one open through one hub, which installs a proxy on two channels. */
public final class InstallCostTest {
  private static final List<Integer> ACCOUNTS = List.of(0, 1, 2);
  private static final ThreadLocal<long[]> HASHES = ThreadLocal.withInitial(() -> new long[1]);

  private final List<Party> parties = new ArrayList<>();
  private final List<Disk> disks = new ArrayList<>();
  private int asked;
  private int opened;

  @Test
  void anInstallCostsOneMerklePathHoweverFullTheChannelIs() throws Exception {
    FutureTask<Long> growth =
        new FutureTask<>(
            () -> {
              start();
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
    start();
    openUpTo(500);
    List<Status> claims = new ArrayList<>();
    byte[] contracts = Records.prefix(0, Records.Kind.CONTRACT);
    disks
        .getFirst()
        .scan(
            contracts,
            contracts,
            (key, _) -> {
              Hash address = In.decode(Records.id(key), Hash::read);
              Status.Window window = new Status.Window(1, 1, 31);
              return claims.add(
                  new Status.Contract(address, 0, 1, ContractVersion.initial(address), window));
            });
    Party party = parties.getFirst();
    party.onBlock(1, claims);
    int answers = 0;
    while (party.hasWork()) {
      Effects effects = party.flush(true);
      assertThat(effects.writes()).hasSizeLessThan(claims.size() / 2);
      disks.getFirst().apply(effects.writes());
      party.onSaved(effects.batch());
      answers += (int) effects.submissions().stream().filter(Answer.class::isInstance).count();
    }
    assertThat(answers).isEqualTo(500);
  }

  private void start() {
    Genesis genesis =
        new Plan(1, Plan.Weather.CALM, Params.DEFAULT, 2, 1, false, 0, 0, List.of(), List.of())
            .genesis();
    Block snapshot = new Ledger(genesis, Stamps.SCHEME, StandardRules.BOOK).snapshot(ACCOUNTS);
    Directory directory = new Directory(Stamps.SCHEME);
    directory.apply(snapshot);
    Policy policy =
        new Policy(
            new Policy.Trading(true, List.of(), 0, 250_000, false),
            Policy.DEFAULT.lending(),
            Policy.DEFAULT.rebalancing());
    for (int account : ACCOUNTS) {
      Disk disk = new Disk();
      Party party =
          new Party(
              new Setup(
                  account,
                  Stamps.keyOf(account),
                  genesis.network(),
                  directory,
                  StandardRules.BOOK,
                  disk,
                  policy));
      party.onBlock(
          0, snapshot.statuses().stream().filter(s -> s.accounts().contains(account)).toList());
      disks.add(disk);
      parties.add(party);
    }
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
      parties.getFirst().onCommand(asked, "open-" + asked, open);
    }
    while (parties.stream().anyMatch(Party::hasWork)) {
      ACCOUNTS.forEach(this::flush);
    }
    assertThat(opened).isEqualTo(count);
  }

  private void flush(int account) {
    Effects effects = parties.get(account).flush(true);
    disks.get(account).apply(effects.writes());
    parties.get(account).onSaved(effects.batch());
    effects.sends().forEach(send -> parties.get(send.to()).onMessage(account, send.message()));
    for (Effects.Answered answered : effects.confirmations()) {
      opened += answered.reply() instanceof Reply.Done ? 1 : 0;
    }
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
