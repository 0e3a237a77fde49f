package org.keelrow.node.api.access;

import com.google.protobuf.TextFormat;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.AuditPage;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.TokenList;
import org.keelrow.api.v1.TokenQuery;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.protocol.command.Proposal;

/** The calls that manage tokens and show what they did. Its methods block. */
public record TokenCalls(Access access, Tokens tokens, TokenRecords records, Audit audit) {
  public AccessToken create(Caller operator, AccessToken wanted) {
    operator.require(Role.OPERATOR);
    boolean monitor = wanted.getRole() == Role.MONITOR;
    Inputs.require(!monitor || wanted.getParty().isEmpty(), "a MONITOR token has no party");
    String party =
        monitor
            ? ""
            : access.names().nameOf(access.party(operator, wanted.getParty(), Role.OPERATOR));
    permit(operator, "create_token", wanted.toBuilder().setParty(party).build());
    AccessToken made =
        recorded(
            operator, "create_token", records.create(wanted.toBuilder().setParty(party).build()));
    return made.getRole() == Role.TRADING ? made.toBuilder().setAtRisk(0).build() : made;
  }

  public AccessToken update(Caller operator, AccessToken change) {
    operator.require(Role.OPERATOR);
    AccessToken token = ApiError.changing(() -> records.find(change.getId()));
    var named = change.toBuilder().setLabel(token.getLabel()).setRole(token.getRole());
    permit(operator, "update_token", named.setParty(token.getParty()).build());
    // Before the change, since a refusal after it would say that nothing was done.
    AccessToken before = withUse(token);
    var changed = ApiError.changing(() -> records.update(change)).toBuilder();
    if (before.hasAtRisk()) {
      changed.setAtRisk(before.getAtRisk());
    }
    return recorded(operator, "update_token", changed.build());
  }

  public AccessToken revoke(Caller operator, String id) {
    operator.require(Role.OPERATOR);
    if (tokens.withId(id) == null) {
      access.requireLatest();
    }
    return recorded(operator, "revoke_token", ApiError.changing(() -> records.revoke(id)));
  }

  public TokenList list(Caller operator, TokenQuery query) {
    operator.require(Role.OPERATOR);
    Integer only = access.names().optional("party", query.getParty());
    return TokenList.newBuilder()
        .addAllTokens(
            tokens.all().stream()
                .filter(
                    token ->
                        only == null
                            || token.getRole() == Role.MONITOR
                            || token.getParty().equals(access.names().nameOf(only)))
                .map(this::withUse)
                .toList())
        .build();
  }

  public AuditPage trail(Caller caller, AuditQuery query) {
    caller.require(Role.ADMIN);
    return caller.isNodeWide() && query.getParty().isEmpty()
        ? audit.page(null, query)
        : audit.page(
            access.names().nameOf(access.party(caller, query.getParty(), Role.ADMIN)), query);
  }

  /**
   * Only the token's party knows whether this needs a second approval, so it is refused while that
   * party is not loaded. A revocation never asks, since it must stop a stolen token at once.
   */
  private void permit(Caller operator, String action, AccessToken wanted) {
    if (wanted.getRole() != Role.MONITOR) {
      new Askers(access.host())
          .permit(
              operator,
              access.party(operator, wanted.getParty(), Role.OPERATOR),
              action,
              () -> TextFormat.printer().printToString(wanted),
              _ -> Proposal.UNWEIGHED);
    }
  }

  /** It is refused if this copy has stopped serving since the call was let in. */
  private AccessToken withUse(AccessToken token) {
    Caller caller = tokens.withId(token.getId());
    AccessToken shown = caller == null ? token : TradingLimits.withUse(access.host(), caller);
    access.requireServing();
    return shown;
  }

  private AccessToken recorded(Caller operator, String action, AccessToken token) {
    AccessToken shown = token.toBuilder().clearSecret().clearParty().build();
    audit.done(
        operator,
        AuditEntry.newBuilder()
            .setParty(token.getParty())
            .setAction(action)
            .setDetail(TextFormat.printer().emittingSingleLine(true).printToString(shown).strip()));
    return token;
  }
}
