package org.keelrow.rig;

import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.net.Address;

/** Gives the processes of a {@link Rig} their ports and proxies. */
public final class Addresses {
  private final Ports ports;
  private final Wires wires;

  Addresses(Ports ports, Wires wires) {
    this.ports = ports;
    this.wires = wires;
  }

  public Address next() {
    return ports.next();
  }

  public Blueprint.Server server(String name, Resources resources) {
    return server(name, name, resources);
  }

  public Blueprint.Server server(String name, Resources resources, int site) {
    wires.place(name, site);
    return server(name, resources);
  }

  /** A process whose traffic is cut whenever that of the member is. */
  Blueprint.Server server(String name, String member, Resources resources) {
    Address address = next();
    return new Blueprint.Server(name, address, wires.proxyFor(member, address), resources);
  }
}
