package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.AuditQuery;
import org.keelrow.api.v1.End;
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
import org.opentest4j.MultipleFailuresError;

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
    List<String> made = new CopyOnWriteArrayList<>();
    host.script =
        command -> {
          if (command instanceof Command.Open open && open.rules().equals(ForwardRules.NAME)) {
            made.add(open.terms(ScriptedHost.ALICE, "r").address().toString());
            return new Reply.Failed(Refusal.REJECTED, "no");
          }
          return new Reply.Failed(Refusal.REQUEST_REUSED, "another request has it");
        };
    Request.Builder repeat = Request.newBuilder().setParty("alice").setRequestId("r");
    repeat
        .getOpenBuilder()
        .setPeer("bob")
        .getTermsBuilder()
        .getForwardBuilder()
        .setBuyer(End.FIRST)
        .setIndex("C5")
        .setPublisher("bob")
        .setMonth("2035-03")
        .setCutOff(900)
        .setLots(1)
        .setPrice(77)
        .setBuyerCollateral(77)
        .setSellerCollateral(77);

    assertThat(List.of(operator.calls().execute(repeat.build()).getId())).isEqualTo(made);
  }

  @Test
  void anEventWithNoSubjectMatchesNoPrefix() {
    host.events = List.of(new Event(1, 1, Event.Kind.DEPOSITED, Hash.ZERO, -1, 0, 0, 0, ""));
    var all = EventQuery.newBuilder().setParty("alice");
    assertThat(operator.calls().listEvents(all.build()).getEventsList()).hasSize(1);
    assertThat(operator.calls().listEvents(all.setSubjectPrefix("0").build()).getEventsList())
        .isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "member-9: the entry is written before the party says which rules it has",
      withExceptions = MultipleFailuresError.class)
  void theAuditEntryOfARepeatUnderTheFirstRulesNamesNoOtherContract() {
    host.script =
        command ->
            command instanceof Command.Open open && open.rules().equals(ForwardRules.NAME)
                ? new Reply.Failed(Refusal.REJECTED, "no")
                : new Reply.Failed(Refusal.REQUEST_REUSED, "another request has it");
    String made = operator.calls().execute(open().build()).getId();
    List<String> named =
        operator.calls().listAudit(AuditQuery.getDefaultInstance()).getEntriesList().stream()
            .filter(AuditEntry::hasRequest)
            .map(AuditEntry::getContract)
            .toList();

    assertThat(made).isNotEmpty();
    assertThat(named).hasSize(1);
    assertAll(() -> assertThat(named).isSubsetOf(made, ""));
  }
}
