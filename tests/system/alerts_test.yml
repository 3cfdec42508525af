# Run by `promtool test rules`. A check with no exp_alerts demands silence.
rule_files: [../../packaging/prometheus/alerts.yml]
evaluation_interval: 15s

tests:
  - name: all three replicas of a group stop, for as long as it lasts
    interval: 15s
    input_series:
      - {series: 'up{job="freezeframe",instance="a"}', values: 1x7 0x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="a",group="1",state="member"}', values: 1x7 stale}
      - {series: 'up{job="freezeframe",instance="b"}', values: 1x7 0x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="b",group="1",state="member"}', values: 1x7 stale}
      - {series: 'up{job="freezeframe",instance="c"}', values: 1x7 0x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="c",group="1",state="member"}', values: 1x7 stale}
      - {series: 'up{job="freezeframe",instance="d"}', values: 1x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="d",group="0",state="member"}', values: 1x500}
      - {series: 'up{job="freezeframe",instance="e"}', values: 1x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="e",group="0",state="member"}', values: 1x500}
    alert_rule_test:
      - eval_time: 1m
        alertname: FreezeframeGroupDown
      - eval_time: 4m
        alertname: FreezeframeGroupDown
        exp_alerts:
          - exp_labels: {severity: page, group: 1}
            exp_annotations: {summary: "Group 1 has fewer than two working replicas."}
      - eval_time: 2h
        alertname: FreezeframeGroupDown
        exp_alerts:
          - exp_labels: {severity: page, group: 1}
            exp_annotations: {summary: "Group 1 has fewer than two working replicas."}
      - eval_time: 4m
        alertname: FreezeframeClusterDown

  - name: one replica stops, and an archive is finished or dropped
    interval: 15s
    input_series:
      - {series: 'up{job="freezeframe",instance="a"}', values: 1x7 0x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="a",group="0",state="member"}', values: 1x7 stale}
      - {series: 'up{job="freezeframe",instance="b"}', values: 1x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="b",group="0",state="member"}', values: 1x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="b",group="5",state="member"}', values: 1x7 stale}
      - {series: 'up{job="freezeframe",instance="c"}', values: 1x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="c",group="0",state="member"}', values: 1x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="c",group="5",state="member"}', values: 1x7 stale}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="b",group="6",state="member"}', values: 0x500}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="b",group="6",state="retired"}', values: 1x500}
    alert_rule_test:
      - eval_time: 10m
        alertname: FreezeframeGroupDown
      - eval_time: 10m
        alertname: FreezeframeProcessDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: freezeframe, instance: a}
            exp_annotations: {summary: "a does not answer."}

  - name: a group's nodes start on empty folders, and another node lacks an archive
    interval: 15s
    input_series:
      - {series: 'freezeframe_replica_missing{job="freezeframe",instance="a",group="1"}', values: 1x100}
      - {series: 'freezeframe_replica_missing{job="freezeframe",instance="b",group="1"}', values: 1x40 stale}
      - {series: 'freezeframe_replica_missing{job="freezeframe",instance="a",group="7"}', values: 1x100}
    alert_rule_test:
      - eval_time: 4m
        alertname: FreezeframeGroupDown
        exp_alerts:
          - exp_labels: {severity: page, group: 1}
            exp_annotations: {summary: "Group 1 has fewer than two working replicas."}
      - eval_time: 20m
        alertname: FreezeframeReplicaMissing
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "a lacks 2 of its replicas."}

  - name: no node was ever seen
    interval: 15s
    input_series:
      - {series: 'up{job="freezeframe",instance="a"}', values: 0x20}
    alert_rule_test:
      - eval_time: 2m
        alertname: FreezeframeClusterDown
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No node reports a replica."}

  - name: devices fall silent, or their only gateway stops
    interval: 15s
    input_series:
      - {series: 'up{job="freezeframe",instance="gw"}', values: 1x500}
      - {series: 'up{job="freezeframe",instance="twin"}', values: 1x7 0x500}
      - {series: 'freezeframe_device_up{job="freezeframe",instance="gw",device="north"}', values: 1x7 0x500}
      - {series: 'freezeframe_device_up{job="freezeframe",instance="gw",device="south"}', values: 1x500}
      - {series: 'freezeframe_device_up{job="freezeframe",instance="twin",device="south"}', values: 1x7 stale}
      - {series: 'freezeframe_device_up{job="freezeframe",instance="twin",device="west"}', values: 1x7 stale}
    alert_rule_test:
      - eval_time: 1m
        alertname: FreezeframeDeviceDown
      - eval_time: 1h
        alertname: FreezeframeDeviceDown
        exp_alerts:
          - exp_labels: {severity: page, device: north}
            exp_annotations: {summary: "No gateway records device north."}
          - exp_labels: {severity: page, device: west}
            exp_annotations: {summary: "No gateway records device west."}

  - name: a spool fills, and then fails
    interval: 15s
    input_series:
      - {series: 'freezeframe_gateway_spool_bytes{job="freezeframe",instance="gw"}', values: 0+5x40}
      - {series: 'freezeframe_gateway_spool_limit_bytes{job="freezeframe",instance="gw"}', values: 100x40}
      - {series: 'freezeframe_gateway_spool_ok{job="freezeframe",instance="gw"}', values: 1x20 0x20}
      - {series: 'freezeframe_gateway_spool_full_in_seconds{job="freezeframe",instance="east"}', values: 0x7 1700-15x32}
    alert_rule_test:
      - eval_time: 2m
        alertname: FreezeframeSpoolFilling
      - eval_time: 4m
        alertname: FreezeframeSpoolFilling
        exp_alerts:
          - exp_labels: {severity: page, job: freezeframe, instance: gw}
            exp_annotations: {summary: "The spool of gw is over half full, or will soon be full."}
          - exp_labels: {severity: page, job: freezeframe, instance: east}
            exp_annotations: {summary: "The spool of east is over half full, or will soon be full."}
      - eval_time: 4m
        alertname: FreezeframeSpoolFailing
      - eval_time: 7m
        alertname: FreezeframeSpoolFailing
        exp_alerts:
          - exp_labels: {severity: page, job: freezeframe, instance: gw}
            exp_annotations: {summary: "The spool of gw is full or cannot be written."}

  - name: frames are lost
    interval: 15s
    input_series:
      - {series: 'freezeframe_device_kernel_dropped_total{job="freezeframe",instance="gw",device="north"}', values: 0x7 1380x80}
      - {series: 'freezeframe_device_lost_records_total{job="freezeframe",instance="east",device="east"}', values: 0x7 2x80}
      - {series: 'freezeframe_gateway_lost_total{job="freezeframe",instance="twin"}', values: 0x7 1x80}
      - {series: 'freezeframe_device_missing_frames_total{job="freezeframe",instance="gw",device="south"}', values: 5x7 6x80}
    alert_rule_test:
      - eval_time: 1m
        alertname: FreezeframeRecordsLost
      - eval_time: 3m
        alertname: FreezeframeRecordsLost
        exp_alerts:
          - exp_labels: {severity: page, instance: gw}
            exp_annotations: {summary: "gw heard records that it could not keep."}
          - exp_labels: {severity: page, instance: east}
            exp_annotations: {summary: "east heard records that it could not keep."}
          - exp_labels: {severity: page, instance: twin}
            exp_annotations: {summary: "twin heard records that it could not keep."}
      - eval_time: 3m
        alertname: FreezeframeFramesMissing
        exp_alerts:
          - exp_labels: {severity: ticket, device: south}
            exp_annotations: {summary: "Frames of device south are missing, damaged or dropped."}
      - eval_time: 20m
        alertname: FreezeframeRecordsLost

  - name: a disk is full
    interval: 15s
    input_series:
      - {series: 'freezeframe_disk_full{job="freezeframe",instance="a"}', values: 0x7 1x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: FreezeframeDiskFull
      - eval_time: 3m
        alertname: FreezeframeDiskFull
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "The disk of a takes no more records."}

  - name: copies share a host until they are moved
    interval: 15s
    input_series:
      - {series: 'freezeframe_crowded_groups{job="freezeframe",instance="a",shared="host",better_nodes="up"}', values: 4x40 0x40}
      - {series: 'freezeframe_crowded_groups{job="freezeframe",instance="b",shared="host",better_nodes="up"}', values: 4x40 0x40}
      - {series: 'freezeframe_crowded_groups{job="freezeframe",instance="a",shared="rack",better_nodes="up"}', values: 0x80}
    alert_rule_test:
      - eval_time: 6m
        alertname: FreezeframeCopiesTogether
        exp_alerts:
          - exp_labels: {severity: ticket, shared: host, better_nodes: up}
            exp_annotations: {summary: "Copies of 4 groups share a host. The nodes that are further apart are up."}
      - eval_time: 12m
        alertname: FreezeframeCopiesTogether

  - name: the cluster survives less than it could, for a restart and then for long
    interval: 15s
    input_series:
      - {series: 'freezeframe_survives{job="freezeframe",instance="a"}', values: 0x4 4x20 3x40}
      - {series: 'freezeframe_survives_at_best{job="freezeframe",instance="a"}', values: 4x66}
    alert_rule_test:
      - eval_time: 6m
        alertname: FreezeframeSurvivesLess
      - eval_time: 13m
        alertname: FreezeframeSurvivesLess
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The cluster would survive less than its layout allows."}

  - name: a long lateness is no stall, until the frontier passes it
    interval: 15s
    input_series:
      - {series: 'freezeframe_frontier_lag_seconds{job="freezeframe",instance="a",group="0"}', values: 5.1x20 7x20}
      - {series: 'freezeframe_lateness_seconds{job="freezeframe",instance="a",group="0"}', values: 5x41}
      - {series: 'freezeframe_frontier_lag_seconds{job="freezeframe",instance="old",group="1"}', values: 0x20 2x20}
    alert_rule_test:
      - eval_time: 4m
        alertname: FreezeframeFrontierStalled
      - eval_time: 8m
        alertname: FreezeframeFrontierStalled
        exp_alerts:
          - exp_labels: {severity: page, group: 0}
            exp_annotations: {summary: "Group 0 is over a second behind what its lateness allows."}
          - exp_labels: {severity: page, group: 1}
            exp_annotations: {summary: "Group 1 is over a second behind what its lateness allows."}

  - name: a clock that is behind hides no stall, and is named
    interval: 15s
    input_series:
      - {series: 'freezeframe_frontier_lag_seconds{job="freezeframe",instance="a",group="0"}', values: -3600x20}
      - {series: 'freezeframe_frontier_lag_seconds{job="freezeframe",instance="b",group="0"}', values: 9x20}
      - {series: 'freezeframe_frontier_lag_seconds{job="freezeframe",instance="a",group="1"}', values: -3600x20}
    alert_rule_test:
      - eval_time: 3m
        alertname: FreezeframeFrontierStalled
        exp_alerts:
          - exp_labels: {severity: page, group: 0}
            exp_annotations: {summary: "Group 0 is over a second behind what its lateness allows."}
      - eval_time: 3m
        alertname: FreezeframeGroupClocksBehind
        exp_alerts:
          - exp_labels: {severity: page, group: 1}
            exp_annotations: {summary: "Group 1 takes no records, as its clocks are behind its frontier."}
      - eval_time: 3m
        alertname: FreezeframeClockBehind
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "The clock of a is behind the frontier of its groups."}

  - name: two substations have a device at one address, and one of them has a pair
    interval: 15s
    input_series:
      - {series: 'freezeframe_device_up{job="freezeframe",instance="a",device="10.0.0.5",slot="alder",dataset="live"}', values: 1x20}
      - {series: 'freezeframe_device_up{job="freezeframe",instance="a2",device="10.0.0.5",slot="alder",dataset="live"}', values: 0x20}
      - {series: 'freezeframe_device_up{job="freezeframe",instance="b",device="10.0.0.5",slot="birch",dataset="live"}', values: 0x20}
    alert_rule_test:
      - eval_time: 3m
        alertname: FreezeframeDeviceDown
        exp_alerts:
          - exp_labels: {severity: page, device: 10.0.0.5, slot: birch, dataset: live}
            exp_annotations: {summary: "No gateway of slot birch records device 10.0.0.5."}

  - name: a dataset is dropped while a node is down, and one copy of an archive fails
    interval: 15s
    input_series:
      - {series: 'up{job="freezeframe",instance="a"}', values: 1x7 0x60}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="a",group="5",state="member"}', values: 1x7 stale}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="b",group="5",state="member"}', values: 1x12 stale}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="c",group="5",state="member"}', values: 1x12 stale}
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="b",group="6",state="member"}', values: 0x60}
    alert_rule_test:
      - eval_time: 10m
        alertname: FreezeframeGroupDown

  - name: a live group has one replica, and the others were never scraped
    interval: 15s
    input_series:
      - {series: 'freezeframe_replica_state{job="freezeframe",instance="a",group="0",state="member"}', values: 1x20}
      - {series: 'freezeframe_frontier_lag_seconds{job="freezeframe",instance="a",group="0"}', values: 9x20}
    alert_rule_test:
      - eval_time: 3m
        alertname: FreezeframeGroupDown
        exp_alerts:
          - exp_labels: {severity: page, group: 0}
            exp_annotations: {summary: "Group 0 has fewer than two working replicas."}

  - name: a replica that fails does not make its disk seem to fill
    interval: 15s
    input_series:
      - {series: 'freezeframe_disk_free_bytes{job="freezeframe",instance="a",group="0"}', values: 1000000x400}
      - {series: 'freezeframe_disk_free_bytes{job="freezeframe",instance="a",group="1"}', values: 1000000x200 0x200}
    alert_rule_test:
      - eval_time: 90m
        alertname: FreezeframeDiskFilling

  - name: a branch of a tier waits for its confirmation, and gets it
    interval: 15s
    input_series:
      - {series: 'freezeframe_tier_unconfirmed_datasets{job="freezeframe",instance="a",group="directory"}', values: 0x3 1x20 0x20}
    alert_rule_test:
      - eval_time: 4m
        alertname: FreezeframeTierUnconfirmed
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A dataset has several branches in its tier, so nothing is deleted there. Run `freezeframe status`."}
      - eval_time: 8m
        alertname: FreezeframeTierUnconfirmed

  - name: a tier fails for a moment, and then for good
    interval: 15s
    input_series:
      - {series: 'freezeframe_tier_trouble{job="freezeframe",instance="a",group="0"}', values: 0x3 1x2 0x20 1x40}
      - {series: 'freezeframe_tier_trouble{job="freezeframe",instance="b",group="1"}', values: 0x27 1x40}
    alert_rule_test:
      - eval_time: 4m
        alertname: FreezeframeTierTrouble
      - eval_time: 12m
        alertname: FreezeframeTierTrouble
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A tier is down, slow, full or damaged. Run `freezeframe status`."}
