package org.keelrow.node.api;

import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.node.Host;

class RestoredTokensTest {
  @Test
  void aNodeCallsNoTokenUnknownBeforeItHasReadItsRecords(@TempDir Path folder) {
    ScriptedHost host = new ScriptedHost(folder);
    host.state = Host.State.LOADING;
    try (ApiServer server = ApiServer.start(host)) {
      var node = URI.create("http://127.0.0.1:" + server.port());
      var calls = new KeelrowClient(node, host.operatorToken() + "x").calls();
      NodeQuery query = NodeQuery.getDefaultInstance();
      ScriptedApiTestBase.assertRefused(ErrorCode.NOT_READY, () -> calls.getNode(query));
      host.state = Host.State.SERVING;
      ScriptedApiTestBase.assertRefused(ErrorCode.UNAUTHENTICATED, () -> calls.getNode(query));
    }
  }
}
