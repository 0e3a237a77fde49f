package org.keelrow.node.api.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.node.api.HeapTrail;

class AuditLogTest {
  private static final AuditEntry FIRST =
      AuditEntry.newBuilder().setToken("operator").setParty("miller").build();
  private static final AuditEntry LAST = FIRST.toBuilder().setParty("charterer").build();

  private final HeapTrail trail = new HeapTrail();
  private final AuditLog log = new AuditLog(trail);

  @Test
  void whatIsAddedBeyondEightUnwrittenMegabytesIsCountedAsLost() {
    AuditEntry large = FIRST.toBuilder().setDetail("x".repeat(1 << 20)).build();
    for (int i = 0; i < 11; i++) {
      assertThat(log.isBehind()).isEqualTo(i >= 2);
      log.add(large);
    }
    log.save();
    assertThat(log.isBehind()).isFalse();
    assertThat(log.takeDropped()).isEqualTo(3);
    assertThat(entries().size()).isEqualTo(8);
  }

  @Test
  void whatWaitsForASaveIsNotSentTwiceAndStillCountsAsBehind() {
    trail.saves = false;
    AuditEntry large = FIRST.toBuilder().setDetail("x".repeat(3 << 20)).build();
    log.add(large);
    assertThat(log.save()).isFalse();
    assertThat(log.isBehind()).isTrue();
    log.add(LAST);
    trail.saves = true;
    assertThat(log.save()).isTrue();
    assertThat(log.isBehind()).isFalse();
    assertThat(entries().equals(List.of(large, LAST))).isTrue();
  }

  private List<AuditEntry> entries() {
    List<AuditEntry> found = new ArrayList<>();
    log.scan("", 0, each -> found.add(each.entry()));
    return found;
  }
}
