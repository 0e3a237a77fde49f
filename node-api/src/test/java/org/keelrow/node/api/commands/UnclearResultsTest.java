package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.ForwardRules;
import org.keelrow.rules.ForwardTerms;

/** What the node does not know is never shown as if it were a value. */
class UnclearResultsTest extends ScriptedApiTestBase {
  @Test
  void aResultWhoseStateCannotBeReadIsPending() {
    Hash contract = Hash.parse(CONTRACT);
    var version = new ContractVersion(contract, 2, 1, contract, false, 0, Blob.EMPTY);
    host.script =
        _ -> {
          host.viewsClosed = true;
          return new Reply.Done(contract, 2, version);
        };
    Request.Builder move = Request.newBuilder().setParty("alice").setRequestId("r");
    move.getRerouteBuilder().setContract(CONTRACT);
    assertThat(operator.calls().execute(move.build()))
        .returns(Result.Outcome.PENDING, Result::getOutcome)
        .returns(ErrorCode.NOT_READY, Result::getCode)
        .returns(false, Result::hasState);
  }

  @Test
  void theRepeatOfAnOpenUnderTheFirstRulesNamesTheContractThatItMade() {
    List<Command.Open> sent = new CopyOnWriteArrayList<>();
    host.script =
        command -> {
          sent.add((Command.Open) command);
          return new Reply.Failed(Refusal.REJECTED, "no");
        };
    operator.calls().execute(open().setRequestId("new").build());
    Command.Open now = sent.getFirst();
    Blob terms = ForwardTerms.of(now.params()).with(null).toBlob();
    var earlier = new Command.Open(now.peer(), ForwardRules.NAME, terms, "", now.route());
    EarlierOpensTest.save(host, "r", earlier);
    String made = earlier.terms(ScriptedHost.ALICE, "r").address().toString();

    assertThat(operator.calls().execute(open().build()).getId()).isEqualTo(made);
    assertThat(sent).map(Command.Open::rules).containsExactly(now.rules(), ForwardRules.NAME);
    assertThat(operator.calls().listAudit(AuditQuery.getDefaultInstance()).getEntriesList())
        .filteredOn(entry -> entry.getRequest().getRequestId().equals("r"))
        .map(AuditEntry::getContract)
        .containsExactly(made);
  }

  @Test
  void anEventWithNoSubjectMatchesNoPrefix() {
    host.events = List.of(new Event(1, 1, Event.Kind.DEPOSITED, Hash.ZERO, -1, 0, 0, 0, ""));
    var all = EventQuery.newBuilder().setParty("alice");
    assertThat(operator.calls().listEvents(all.build()).getEventsList()).hasSize(1);
    assertThat(operator.calls().listEvents(all.setSubjectPrefix("0").build()).getEventsList())
        .isEmpty();
  }
}
