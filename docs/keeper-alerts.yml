# Prometheus alert rules for Keelrow keepers. runbook.md says what to do about each.
groups:
  - name: keelrow-keepers
    rules:
      - alert: KeelrowNodeOverQuota
        expr: keelrow_keeper_node_over_quota > 0
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} holds too much at keeper {{ $labels.instance }}"
