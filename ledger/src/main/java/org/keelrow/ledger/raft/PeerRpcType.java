package org.keelrow.ledger.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Plugs {@link PeerRpc} into Ratis, which loads this class by name. */
public final class PeerRpcType implements RpcType {
  static final String PARAMETER = "keelrow.rpc";

  @Override
  public String name() {
    return PeerRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(PARAMETER, PeerRpc.class);
  }
}
