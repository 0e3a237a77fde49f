package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.net.PrivateFiles;

/** Two people's tokens on real processes, by the commands of the manual. */
class SecondApprovalTest extends OnAMachineTestBase {
  @TempDir Path office;

  @Test
  void aPaymentThatWaitsIsApprovedAtTheStandbyThatTookOver() throws Exception {
    Layout.write(TwoDesks.blueprint(ports, 1_000_000_00), folder);
    keelrow("standby bob --listen %s --api %s".formatted(ports.next(), ports.next())).done();
    keelrow("up --begin").done();
    awaitStatus(0, "bob-standby is the standby");
    String ann = token("ann");
    String ben = token("ben");
    assertThat(keelrow("policy --as bob --second-approval 1,000:" + ann + ":nobody").failed(1))
        .contains("not the id of an admin token");
    assertThat(keelrow("policy --as bob --second-approval 1,000:" + ann + ":" + ben).done())
        .contains("beyond $1,000.00 in 24 hours");

    by("ann", "transfer alice 900").done();
    String pay = "transfer alice 200 --request-id wire-2";
    String id = proposalOf(() -> by("ann", pay + " --wait 2s"));
    assertThat(keelrow("token create --as bob --role admin").failed(1)).contains("second approval");

    Site site = new Site(folder);
    ProcessHandle serving = RunLock.process(site, site.home("bob")).orElseThrow();
    signal("STOP", serving);
    try {
      awaitOutput("proposal list --as bob --token-file " + office.resolve("ben"), 0, id);
      assertThat(by("ben", "proposal list").done()).contains("$200.00", "to: \"alice\"", "ann");
      assertThat(by("ann", "proposal approve " + id).failed(1)).contains("cannot approve");
      by("ben", "proposal approve " + id).done();
      by("ann", pay).done();
      assertThat(proposalOf(() -> by("ann", "transfer alice 101 --request-id more --wait 2s")))
          .isNotEqualTo(id);
      assertThat(by("ben", "token audit").done())
          .containsPattern(ben + " .*approved .*wire-2 .*token " + ann);
    } finally {
      signal("KILL", serving);
    }
    awaitOutput("money --as alice", 0, "$11,100.00");
  }

  /** Gives its id. */
  private String token(String holder) {
    Outcome made = keelrow("token create --as bob --role admin --label " + holder);
    PrivateFiles.write(office.resolve(holder), made.done());
    return find("Token (\\w+)", made.err());
  }

  private Outcome by(String holder, String line) {
    return keelrow(line + " --as bob --token-file " + office.resolve(holder));
  }

  private static String find(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().findFirst().orElseThrow().group(1);
  }
}
