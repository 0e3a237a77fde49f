package org.keelrow.cli.client;

import java.time.Duration;
import java.util.Optional;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Request;
import org.keelrow.cli.text.Failure;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** For a command that the other end must approve: how long it stands. */
final class AskOptions {
  @Option(
      names = "--expires-in",
      paramLabel = "TIME",
      description =
          "How long the other end has to approve it, at most half a term. Default: 10m, or that"
              + " half if it is shorter")
  private Optional<Duration> lifetime;

  Request.Builder request() {
    if (lifetime.filter(Duration::isZero).isPresent()) {
      throw Failure.usage("--expires-in must be more than 0.");
    }
    return Request.newBuilder().setAskLifetimeMs(lifetime.map(Duration::toMillis).orElse(0L));
  }

  /** The same for an ask that depends on the contract's state. */
  static final class OnState {
    @Mixin private AskOptions ask;

    @Option(
        names = "--seen",
        paramLabel = "VERSION",
        description =
            "Fail if anything but marks and the path has changed since this version. Default: the"
                + " version that the command finds")
    private Optional<Long> seen;

    /** For an ask that was worked out from this reading of the contract. */
    Request.Builder request(Contract contract, Order order) {
      long version =
          seen.orElseGet(
              () ->
                  order.chooseOption("--seen", contract.getId(), contract.getState()::getVersion));
      return ask.request().setSeenVersion(version);
    }
  }
}
