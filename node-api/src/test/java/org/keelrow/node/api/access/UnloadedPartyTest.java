package org.keelrow.node.api.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.TokenId;
import org.keelrow.api.v1.TokenQuery;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.protocol.store.Records;

/** A node that cannot load a party cannot tell what needs its second approval. */
@Timeout(60)
class UnloadedPartyTest extends ScriptedApiTestBase {
  @Test
  void itsTokensCanOnlyBeRevoked() {
    AccessToken token = token("alice", Role.TRADING);
    host.hosted = Set.of(ScriptedHost.BOB);
    host.keys = List.of(Records.prefix(ScriptedHost.ALICE, Records.Kind.PARTY));
    var calls = operator.calls();

    var change = AccessToken.newBuilder().setId(token.getId()).setDailyLimit(9_000_000_00);
    assertRefused(ErrorCode.NOT_READY, () -> calls.updateToken(change.build()));
    assertRefused(ErrorCode.NOT_READY, () -> token("alice", Role.ADMIN));

    assertThat(calls.listTokens(TokenQuery.getDefaultInstance()).getTokensList())
        .map(AccessToken::getDailyLimit)
        .containsExactly(token.getDailyLimit());
    calls.revokeToken(TokenId.newBuilder().setId(token.getId()).build());
    assertThat(calls.listTokens(TokenQuery.getDefaultInstance()).getTokensList()).isEmpty();
  }
}
