package org.keelrow.cli.client;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.api.v1.RouteChoice;
import picocli.CommandLine.Option;

/** How a contract is to be carried. */
final class RouteOptions {
  @Option(
      names = "--via",
      paramLabel = "HUB",
      split = ",",
      order = 30,
      description = "The hubs, in order from the end that opens. Default: the node chooses")
  private List<String> via = new ArrayList<>();

  @Option(
      names = "--stay",
      order = 31,
      description = "If a hub declines to renew, hand off and do not look for another path")
  private boolean stay;

  RouteChoice choice() {
    return RouteChoice.newBuilder().addAllVia(via).setStay(stay).build();
  }
}
