# Prometheus alert rules for Keelrow processes. runbook.md says what to do about each.
groups:
  - name: keelrow
    rules:
      - alert: KeelrowNodeDown
        expr: up{job=~"keelrow.*"} == 0 or (keelrow_ready == 0 unless on (instance) keelrow_problem{kind="standby"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
      - alert: KeelrowFault
        expr: keelrow_problem{kind="fault"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot do its job until someone acts: {{ $labels.cause }}"
      - alert: KeelrowWaiting
        expr: keelrow_problem{kind="waiting"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is still waiting: {{ $labels.cause }}"
      - alert: KeelrowWarning
        expr: keelrow_problem{kind="warning"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs attention: {{ $labels.cause }}"
      - alert: KeelrowLedgerLag
        expr: keelrow_ledger_lag_seconds > keelrow_ledger_stale_seconds / 2
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has not heard from the ledger for {{ $value }} s"
      - alert: KeelrowKeeperLost
        expr: keelrow_keepers_in_step < keelrow_keepers
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value }} keepers in step"
      - alert: KeelrowFeeReserveLow
        expr: keelrow_parties_low_on_fees > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} parties on {{ $labels.instance }} are at or near their reserve for hand-offs"
      - alert: KeelrowLeasesNotRenewed
        expr: keelrow_leases_at_risk > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} leases on {{ $labels.instance }} failed to renew and wait for a hand-off"
      - alert: KeelrowDeadlineAtRisk
        expr: keelrow_leases_unclearable > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} leases on {{ $labels.instance }} could not be handed off by their deadlines"
      - alert: KeelrowSlowUpdates
        expr: histogram_quantile(0.5, rate(keelrow_update_seconds_bucket[5m])) > 2 and rate(keelrow_update_seconds_count[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Half of the updates at {{ $labels.instance }} take over {{ $value }} s"
      - alert: KeelrowOpensRefused
        expr: increase(keelrow_opens_refused_total{code=~"NO_CAPACITY|INSUFFICIENT_FUNDS"}[15m]) > 10
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A hub on {{ $labels.instance }} keeps turning opens away: {{ $labels.reason }}"
      - alert: KeelrowOverloaded
        expr: rate(keelrow_commands_overloaded_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets more work than it can do"
      - alert: KeelrowShortOfHeap
        expr: rate(keelrow_jvm_paused_seconds_total[5m]) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} spends over a quarter of its time collecting garbage"
