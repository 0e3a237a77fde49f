package org.keelrow.node;

import org.keelrow.net.ConfigException;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.api.ApiCertificate;
import org.keelrow.node.api.access.Tokens;

/** Checks a node's settings without starting it. Each mistake is a {@link ConfigException}. */
public final class NodeSettingsCheck {
  private NodeSettingsCheck() {}

  /** Reads all that a start would, but for the keys. */
  public static void check(ProcessConfig.NodeSettings settings) {
    var _ = NodeFiles.policy(settings.policy());
    Tokens.check(settings.tokens());
    if (settings.tls() instanceof ProcessConfig.ApiTls tls) {
      ApiCertificate.check(tls);
    }
  }
}
