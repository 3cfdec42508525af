# Example alerts, for a scrape job named "freezeframe". docs/monitoring.md says what to do about each.
groups:
  - name: freezeframe
    rules:
      # A process that is down has no series, so these two remember what it had, as zeros.
      - record: freezeframe:replica_working
        expr: |
          sum without (state) (freezeframe_replica_state{state=~"member|learner"})
            unless ignoring (state) freezeframe_replica_state{state="retired"} == 1
          or 0 * freezeframe:replica_working and on (job, instance) up == 0

      - record: freezeframe:device_up
        expr: freezeframe_device_up or 0 * freezeframe:device_up and on (job, instance) up == 0

      # A node of 0.6.0 gives no lateness.
      - record: freezeframe:frontier_overdue_seconds
        expr: |
          (freezeframe_frontier_lag_seconds >= -1)
          - (freezeframe_lateness_seconds or 0 * freezeframe_frontier_lag_seconds)

      - alert: FreezeframeClusterDown
        expr: absent(freezeframe_replica_state)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node reports a replica.

      # A node whose clock is far behind cannot tell, and must not hide what the others say.
      - alert: FreezeframeFrontierStalled
        expr: min by (group) (freezeframe:frontier_overdue_seconds) > 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Group {{ $labels.group }} is over a second behind what its lateness allows.

      - alert: FreezeframeGroupClocksBehind
        expr: max by (group) (freezeframe_frontier_lag_seconds) < -1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Group {{ $labels.group }} takes no records, as its clocks are behind its frontier.

      - alert: FreezeframeClockBehind
        expr: max by (instance) (freezeframe_frontier_lag_seconds) < -1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The clock of {{ $labels.instance }} is behind the frontier of its groups.

      # A sound replica of a finished archive has no series, and nor has a dropped group. So one
      # series that is not working proves nothing, unless the group is live or is the directory.
      - alert: FreezeframeGroupDown
        expr: |
          (
            count by (group) (freezeframe:replica_working == 0 or freezeframe_replica_missing == 1) >= 2
            or count by (group) (
              freezeframe_frontier_lag_seconds or freezeframe:replica_working{group="directory"})
          )
          unless sum by (group) (freezeframe:replica_working) >= 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Group {{ $labels.group }} has fewer than two working replicas.

      - alert: FreezeframeReplicaMissing
        expr: sum by (instance) (freezeframe_replica_missing) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} of its replicas."

      - alert: FreezeframeCopiesTogether
        expr: max by (shared, better_nodes) (freezeframe_crowded_groups) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: >-
            Copies of {{ $value }} groups share a {{ $labels.shared }}.
            The nodes that are further apart are {{ $labels.better_nodes }}.

      - alert: FreezeframeSurvivesLess
        expr: max(freezeframe_survives_at_best - freezeframe_survives) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The cluster would survive less than its layout allows.

      - alert: FreezeframeReplicaFailed
        expr: freezeframe_replica_state{state="failed"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The disk of {{ $labels.instance }} fails for group {{ $labels.group }}.

      - alert: FreezeframeDiskFull
        expr: max by (instance) (freezeframe_disk_full) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The disk of {{ $labels.instance }} takes no more records.

      # Substations often use the same addresses. Only the two gateways of a pair share a slot.
      - alert: FreezeframeDeviceDown
        expr: max by (dataset, slot, device) (freezeframe:device_up) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No gateway{{ with $labels.slot }} of slot {{ . }}{{ end }} records device {{ $labels.device }}.

      - alert: FreezeframeSpoolFailing
        expr: freezeframe_gateway_spool_ok == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The spool of {{ $labels.instance }} is full or cannot be written.

      - alert: FreezeframeRecordsLost
        expr: |
          sum by (instance) (increase(freezeframe_gateway_lost_total[10m])) > 0
          or sum by (instance) (increase(freezeframe_device_lost_records_total[10m])) > 0
          or sum by (instance) (increase(freezeframe_device_kernel_dropped_total[10m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} heard records that it could not keep."

      - alert: FreezeframeGatewayKilled
        expr: freezeframe_gateway_lost_span_seconds > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} was killed, and may have lost its last records."

      - alert: FreezeframeFramesMissing
        expr: |
          sum by (dataset, slot, device) (increase(freezeframe_device_missing_frames_total[10m])) > 0
          or sum by (dataset, slot, device) (increase(freezeframe_device_damaged_frames_total[10m])) > 0
          or sum by (dataset, slot, device) (increase(freezeframe_device_dropped_frames_total[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Frames of device {{ $labels.device }}{{ with $labels.slot }} in slot {{ . }}{{ end }} are missing, damaged or dropped.

      - alert: FreezeframeDeviceRefused
        expr: max by (dataset, slot, device) (freezeframe_device_refused) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Some PMU of device {{ $labels.device }}{{ with $labels.slot }} in slot {{ . }}{{ end }} is not being recorded.

      - alert: FreezeframeSpoolFilling
        expr: |
          freezeframe_gateway_spool_bytes / freezeframe_gateway_spool_limit_bytes > 0.5
          or 0 < freezeframe_gateway_spool_full_in_seconds < 1800
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The spool of {{ $labels.instance }} is over half full, or will soon be full.

      - alert: FreezeframeTriggerFailing
        expr: freezeframe_triggers_failing > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A trigger is full or has missed a span, or {{ $labels.instance }} cannot check it.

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
          summary: "{{ $labels.instance }} is mostly behind group {{ $labels.group }}: it is slow, or still copying."

      # A replica that has not measured its disk gives zero.
      - alert: FreezeframeDiskFilling
        expr: predict_linear(min by (instance) (freezeframe_disk_free_bytes > 0)[1h:1m], 24 * 3600) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within a day.

      - alert: FreezeframeTierTrouble
        expr: max(freezeframe_tier_trouble) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: A tier is down, slow, full or damaged. Run `freezeframe status`.

      - alert: FreezeframeTierUnconfirmed
        expr: max(freezeframe_tier_unconfirmed_datasets) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A dataset has several branches in its tier, so nothing is deleted there. Run `freezeframe status`.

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
