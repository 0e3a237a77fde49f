package org.keelrow.deploy;

import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.ProcessConfig;

/** The addresses that a machine's configs name, whether or not their processes run. */
record TakenPorts(List<ProcessConfig> configs) {
  static TakenPorts on(Site machine) {
    return new TakenPorts(machine.homes().stream().flatMap(TakenPorts::readable).toList());
  }

  /** The process that has it, if any. */
  Optional<String> holderOf(Address wanted) {
    return configs.stream()
        .filter(config -> addressesOf(config).anyMatch(own -> clash(own, wanted)))
        .map(ProcessConfig::name)
        .findFirst();
  }

  static Stream<Address> addressesOf(ProcessConfig config) {
    return Stream.of(
            Stream.of(config.listen()),
            Stream.ofNullable(config.node()).map(ProcessConfig.NodeSettings::api),
            Stream.ofNullable(config.monitor()))
        .flatMap(some -> some);
  }

  private static Stream<ProcessConfig> readable(Home home) {
    try {
      return Stream.of(home.config());
    } catch (ConfigException damaged) {
      return Stream
          .empty(); // That process binds nothing, and must not keep a node from coming back.
    }
  }

  private static boolean clash(Address one, Address other) {
    return one.port() != 0
        && one.port() == other.port()
        && (one.host().equals(other.host()) || isEvery(one) || isEvery(other));
  }

  private static boolean isEvery(Address address) {
    return address.literal() instanceof InetAddress ip && ip.isAnyLocalAddress();
  }
}
