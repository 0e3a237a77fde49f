package org.keelrow.drill.run;

import java.util.List;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.protocol.chain.Genesis;

/**
 * How to reach a network that runs.
 *
 * @param hosts by account, the node of each hub, each trader and the publisher
 */
public record Access(
    Genesis genesis, LedgerClient ledger, List<NodeApi> nodes, List<NodeApi> hosts) {}
