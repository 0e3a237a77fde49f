package org.keelrow.cli;

import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.Disks;
import org.keelrow.net.Endpoint;

/** {@code ledger export} and {@code ledger verify}, as a member and an auditor use them. */
class ProofCommandsTest extends OnAMachineTestBase {
  @TempDir Path elsewhere;

  @Test
  void aMemberProvesTheLedgerWhileItPaysAndAReplicaIsKilled() throws Exception {
    Site site = Layout.write(TwoDesks.blueprint(ports, 1_000_000), folder);
    keelrow("up --begin").done();
    keelrow("transfer bob 1 --as alice").done();
    var paying =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 5).forEach(_ -> keelrow("transfer alice 1 --as bob").done()),
            Thread::startVirtualThread);
    RunLock.process(site, site.home("ledger-1")).orElseThrow().destroyForcibly();
    Path file = elsewhere.resolve("all");
    assertThat(keelrow("ledger export " + file).done()).startsWith("Wrote blocks 1 to ");
    paying.get();

    assertThat(keelrow("ledger").done()).contains("Height");
    assertThat(keelrow("ledger export " + file).failed(1)).contains("exists already");
    String another = "ledger export " + elsewhere.resolve("another");
    assertThat(keelrow(another + " --from 9 --to 8").failed(2)).contains("before --from");
    assertThat(keelrow(another + " --to 999999").failed(1)).contains("last block is");
    assertThat(elsewhere.toFile().list()).containsExactly("all");
    keelrow("invite " + elsewhere.resolve("invitation")).done();
    keelrow("down").done();

    String verify = "ledger verify " + file;
    assertThat(keelrow(verify).done())
        .contains("the genesis", "the node alice saw", "the node bob saw")
        .doesNotContain("Only the file says");
    assertThat(Outcome.of(verify).done()).contains("Only the file says");
    String audit = verify + " --invitation " + elsewhere.resolve("invitation") + " --seen ";
    assertThat(Outcome.of(audit + folder.resolve("bob/blocks-seen")).done())
        .contains("blocks-seen saw");
    assertThat(Outcome.of(audit + folder).failed(1)).contains("is not a node's folder");
    assertThat(keelrow("ledger verify " + site.genesisFile()).failed(1)).contains("is no export");
    // One signer with a seat is enough. Any two replicas may have signed, or all three.
    String report = keelrow(verify).done();
    List<Endpoint> signersLast =
        IntStream.range(0, 3)
            .mapToObj(seat -> site.home("ledger-" + seat).endpoint())
            .sorted(comparing(replica -> report.contains(replica.fingerprint().toString())))
            .toList();
    replace(signersLast.get(0), "ab");
    replace(signersLast.get(1), "cd");
    keelrow(verify).done();
    replace(signersLast.get(2), "ef");
    assertThat(keelrow(verify).failed(1)).contains("no majority");

    Disks.damage(file, Files.size(file) - 1, 1);
    assertThat(Outcome.of(audit + folder.resolve("bob/blocks-seen")).failed(1))
        .contains("damaged in block");
  }

  private void replace(Endpoint old, String digits) {
    keelrow(
            "replica replace %s@%s %s@%2$s"
                .formatted(old.fingerprint(), old.address(), digits.repeat(32)))
        .done();
  }
}
