# Example alerts, for a scrape job named "freezeframe". docs/monitoring.md says what to do about each.
groups:
  - name: freezeframe
    rules:
      - alert: FreezeframeFrontierStalled
        expr: min by (group) (freezeframe_frontier_lag_seconds) > 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No replica of group {{ $labels.group }} can answer for the last second.

      - alert: FreezeframeGroupDown
        expr: sum by (group) (freezeframe_replica_state{state=~"member|learner"}) < 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Group {{ $labels.group }} has fewer than two working replicas.

      - alert: FreezeframeReplicaFailed
        expr: freezeframe_replica_state{state="failed"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The disk of {{ $labels.instance }} fails for group {{ $labels.group }}.

      - alert: FreezeframeRecordsRejected
        expr: rate(freezeframe_gateway_rejected_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps rejecting records."

      - alert: FreezeframeProcessDown
        expr: up{job="freezeframe"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: FreezeframeReplicaSlow
        expr: rate(freezeframe_learner_seconds_total[10m]) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps falling behind group {{ $labels.group }}."

      - alert: FreezeframeDiskFilling
        expr: predict_linear(min by (instance) (freezeframe_disk_free_bytes)[1h:1m], 24 * 3600) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within a day.

      - alert: FreezeframeCertificateExpiring
        expr: freezeframe_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 30 days.

      - alert: FreezeframePeersRefused
        expr: rate(freezeframe_refusals_total[5m]) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing connections or requests."
