# promtool test rules alerts_test.yaml
#
# Each case shows an alert firing, and the nearest harmless state not firing it.
# These series are made up, to test thresholds and text. states_test.go uses real ones.
rule_files: [alerts.yaml]
evaluation_interval: 1m

tests:
  - name: one validator loses its session, and later the other
    interval: 1m
    input_series:
      - {series: 'up{job="weir", instance="v1"}', values: 1x30}
      - {series: 'up{job="weir", instance="v2"}', values: 1x30}
      - {series: 'weir_ready{job="weir", instance="v1"}', values: 0x30}
      - {series: 'weir_ready{job="weir", instance="v2"}', values: 1x10 0x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: WeirNotTakingWrites, exp_alerts: []}
      - eval_time: 10m
        alertname: WeirValidatorNotReady
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: warning}
            exp_annotations: {summary: "v1 cannot take writes, though others can."}
      - eval_time: 13m
        alertname: WeirNotTakingWrites
        exp_alerts:
          - exp_labels: {job: weir, severity: critical}
            exp_annotations: {summary: "No validator of weir can take writes."}
      - {eval_time: 20m, alertname: WeirValidatorNotReady, exp_alerts: []}

  - name: outboxes are not validators, up or down
    interval: 1m
    input_series:
      - {series: 'up{job="weir-outbox", instance="shop-1"}', values: 1x10}
      - {series: 'up{job="weir-outbox", instance="shop-2"}', values: 0x10}
      - {series: 'up{job="weir-tills", instance="shop-3"}', values: 1x2 0x8}
      - {series: 'weir_outbox_problems{job="weir-tills", instance="shop-3"}', values: 0x2 stale}
    alert_rule_test:
      - {eval_time: 2m, alertname: WeirNotTakingWrites, exp_alerts: []}
      - {eval_time: 10m, alertname: WeirNotTakingWrites, exp_alerts: []}
      - {eval_time: 10m, alertname: WeirValidatorDown, exp_alerts: []}

  - name: nothing answers, so there are no Weir metrics at all
    interval: 1m
    input_series:
      - {series: 'up{job="weir", instance="v1"}', values: 0x10}
      - {series: 'up{job="postgres", instance="db"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 1m, alertname: WeirValidatorDown, exp_alerts: []}
      - eval_time: 3m
        alertname: WeirValidatorDown
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: warning}
            exp_annotations: {summary: "v1 does not answer."}
      - eval_time: 3m
        alertname: WeirNotTakingWrites
        exp_alerts:
          - exp_labels: {job: weir, severity: critical}
            exp_annotations: {summary: "No validator of weir can take writes."}

  - name: idle beside a cut-off validator, then busy, then stuck
    interval: 1m
    input_series:
      - {series: 'weir_ready{job="weir", instance="v1"}', values: 1x30}
      - {series: 'weir_ready{job="weir", instance="v2"}', values: 0x30}
      - {series: 'weir_backlog_writes{job="weir", instance="v1"}', values: 0x9 2000x20}
      - {series: 'weir_backlog_writes{job="weir", instance="v2"}', values: 2000x30}
      - {series: 'weir_writes_committed_total{job="weir", instance="v1"}', values: 0x9 100+100x9 1000x10}
      - {series: 'weir_writes_duplicate_total{job="weir", instance="v1"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 8m, alertname: WeirCommitsStalled, exp_alerts: []}
      - {eval_time: 18m, alertname: WeirCommitsStalled, exp_alerts: []}
      - eval_time: 25m
        alertname: WeirCommitsStalled
        exp_alerts:
          - exp_labels: {job: weir, severity: critical}
            exp_annotations: {summary: "weir has a backlog and commits nothing."}

  - name: only repeats are answered, first with working disks and then with none
    interval: 1m
    input_series:
      - {series: 'weir_ready{job="weir", instance="v1"}', values: 1x20}
      - {series: 'weir_backlog_writes{job="weir", instance="v1"}', values: 20x20}
      - {series: 'weir_writes_committed_total{job="weir", instance="v1"}', values: 100x20}
      - {series: 'weir_writes_duplicate_total{job="weir", instance="v1"}', values: 0+12x20}
      - {series: 'weir_commits_stalled_seconds{job="weir", instance="v1"}', values: 0x10 60+60x9}
    alert_rule_test:
      - {eval_time: 10m, alertname: WeirCommitsStalled, exp_alerts: []}
      - eval_time: 12m
        alertname: WeirCommitsStalled
        exp_alerts:
          - exp_labels: {job: weir, severity: critical}
            exp_annotations: {summary: "weir has a backlog and commits nothing."}

  - name: acknowledgements slow down
    interval: 1m
    input_series:
      - {series: 'weir_ack_seconds_bucket{job="weir", instance="v1", le="0.1"}', values: 0+1000x20 20000x20}
      - {series: 'weir_ack_seconds_bucket{job="weir", instance="v1", le="1"}', values: 0+1000x40}
      - {series: 'weir_ack_seconds_bucket{job="weir", instance="v1", le="+Inf"}', values: 0+1000x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: WeirSlowAcknowledgements, exp_alerts: []}
      - eval_time: 35m
        alertname: WeirSlowAcknowledgements
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "One write in a hundred waits over half a second in weir."}

  - name: refusals are not invalid writes, nor a full disk
    interval: 1m
    input_series:
      - {series: 'weir_writes_accepted_total{job="weir", instance="v1"}', values: 0+1000x50}
      - {series: 'weir_writes_failed_total{job="weir", instance="v1", outcome="refused", reason="over_share"}', values: 0+2000x50}
      - {series: 'weir_writes_failed_total{job="weir", instance="v1", outcome="invalid", reason="bad_signature"}', values: 0+1x20 100+100x29}
      - {series: 'weir_writes_failed_total{job="weir", instance="v1", outcome="refused", reason="no_space"}', values: 0x45 10+10x4}
    alert_rule_test:
      - {eval_time: 20m, alertname: WeirManyInvalidWrites, exp_alerts: []}
      - eval_time: 40m
        alertname: WeirManyInvalidWrites
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "weir gets more than one invalid write for every hundred that it accepts."}
      - {eval_time: 40m, alertname: WeirOutOfSpace, exp_alerts: []}
      - eval_time: 48m
        alertname: WeirOutOfSpace
        exp_alerts:
          - exp_labels: {job: weir, severity: critical}
            exp_annotations: {summary: "weir is refusing writes for lack of disk space."}

  - name: an empty validator joins, and later a recovery is forced
    interval: 1m
    input_series:
      - {series: 'weir_epoch{job="weir", instance="v1"}', values: 9000000000000002x80 9000000000000001x20}
      - {series: 'weir_epoch{job="weir", instance="v2"}', values: 0x15 9000000000000002x64 9000000000000001x20}
    alert_rule_test:
      - {eval_time: 70m, alertname: WeirEpochRaised, exp_alerts: []}
      - eval_time: 82m
        alertname: WeirEpochRaised
        exp_alerts:
          - exp_labels: {job: weir, severity: critical}
            exp_annotations: {summary: "A recovery was forced in weir; acknowledged writes may be lost."}

  - name: a rush with a lull in it, which then never ends
    interval: 1m
    input_series:
      - {series: 'weir_ready{job="weir", instance="v1"}', values: 1x300}
      - {series: 'weir_over_capacity{job="weir", instance="v1"}', values: 0x9 1x90 0 1x200}
    alert_rule_test:
      - {eval_time: 11m, alertname: WeirOverCapacity, exp_alerts: []}
      - eval_time: 20m
        alertname: WeirOverCapacity
        exp_alerts:
          - exp_labels: {job: weir, severity: info}
            exp_annotations: {summary: "weir is over capacity; writes are waiting at the gateways."}
      - {eval_time: 3h, alertname: WeirOverCapacityForHours, exp_alerts: []}
      - eval_time: 280m
        alertname: WeirOverCapacityForHours
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "weir has been over capacity for four hours."}

  - name: old writes wait at a gateway in a rush, and still do after it
    interval: 1m
    input_series:
      - {series: 'weir_ready{job="weir", instance="v1"}', values: 1x90}
      - {series: 'weir_over_capacity{job="weir", instance="v1"}', values: 1x40 0x50}
      - {series: 'weir_waiting_oldest_seconds{job="weir", instance="v1", of="all"}', values: 900x90}
    alert_rule_test:
      - {eval_time: 55m, alertname: WeirGatewayBehind, exp_alerts: []}
      - eval_time: 70m
        alertname: WeirGatewayBehind
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "A gateway of weir has writes waiting for over five minutes, though the cluster has room."}

  - name: unresolved writes count against the ceiling
    interval: 1m
    input_series:
      - {series: 'weir_ingress_backlog_writes{job="weir", instance="v1"}', values: 500x20}
      - {series: 'weir_ingress_unresolved_writes{job="weir", instance="v1"}', values: 0x10 400x10}
      - {series: 'weir_ingress_ceiling_writes{job="weir", instance="v1"}', values: 1000x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: WeirBacklogNearCeiling, exp_alerts: []}
      - eval_time: 17m
        alertname: WeirBacklogNearCeiling
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: warning}
            exp_annotations: {summary: "v1 is using over 80% of its part of the bound."}

  - name: large writes fill the ceiling in bytes
    interval: 1m
    input_series:
      - {series: 'weir_ingress_backlog_bytes{job="weir", instance="v1"}', values: 700x10 900x10}
      - {series: 'weir_ingress_ceiling_bytes{job="weir", instance="v1"}', values: 1000x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: WeirBacklogNearCeiling, exp_alerts: []}
      - eval_time: 17m
        alertname: WeirBacklogNearCeiling
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: warning}
            exp_annotations: {summary: "v1 is using over 80% of its part of the bound."}

  - name: a client limit is touched once, then held
    interval: 1m
    input_series:
      - {series: 'weir_limit_refusals_total{job="weir", instance="v1", limit="readers"}', values: 0 5x19 10+5x20}
    alert_rule_test:
      - {eval_time: 12m, alertname: WeirClientLimitReached, exp_alerts: []}
      - eval_time: 35m
        alertname: WeirClientLimitReached
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, limit: readers, severity: warning}
            exp_annotations: {summary: "v1 is turning clients away at its readers limit."}

  - name: one of three falls behind, in the leader's view
    interval: 1m
    input_series:
      - {series: 'weir_is_leader{job="weir", instance="v1"}', values: 1x50}
      - {series: 'weir_is_leader{job="weir", instance="v2"}', values: 0x50}
      - {series: 'weir_voters{job="weir", instance="v1"}', values: 3x50}
      - {series: 'weir_peer_voter{job="weir", instance="v1", peer="v1"}', values: 1x50}
      - {series: 'weir_peer_voter{job="weir", instance="v1", peer="v2"}', values: 1x50}
      - {series: 'weir_peer_voter{job="weir", instance="v1", peer="v3"}', values: 1x50}
      - {series: 'weir_peer_current{job="weir", instance="v1", peer="v1"}', values: 1x50}
      - {series: 'weir_peer_current{job="weir", instance="v1", peer="v2"}', values: 1x50}
      - {series: 'weir_peer_current{job="weir", instance="v1", peer="v3"}', values: 1x20 0x30}
      - {series: 'weir_peer_current{job="weir", instance="v2", peer="v3"}', values: 0x20 1x30}
    alert_rule_test:
      - {eval_time: 20m, alertname: WeirValidatorBehind, exp_alerts: []}
      - {eval_time: 20m, alertname: WeirNoValidatorToSpare, exp_alerts: []}
      - eval_time: 27m
        alertname: WeirNoValidatorToSpare
        exp_alerts:
          - exp_labels: {job: weir, severity: critical}
            exp_annotations: {summary: "weir is down to 2 current voters; losing another stalls it."}
      - eval_time: 37m
        alertname: WeirValidatorBehind
        exp_alerts:
          - exp_labels: {job: weir, peer: v3, severity: warning}
            exp_annotations: {summary: "v3 of weir has not been current for 15 minutes."}

  - name: one election, then many
    interval: 1m
    input_series:
      - {series: 'weir_term{job="weir", instance="v1"}', values: 1x5 2x15 3+1x10}
    alert_rule_test:
      - {eval_time: 20m, alertname: WeirFrequentElections, exp_alerts: []}
      - eval_time: 26m
        alertname: WeirFrequentElections
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "weir has held more than three elections in 15 minutes."}

  - name: one disk has ten hours left, another a week
    interval: 1m
    input_series:
      - {series: 'weir_disk_free_bytes{job="weir", instance="v1"}', values: 660-1x60}
      - {series: 'weir_disk_free_bytes{job="weir", instance="v2"}', values: 10000-1x60}
    alert_rule_test:
      - eval_time: 1h
        alertname: WeirDiskFilling
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: warning}
            exp_annotations: {summary: "The disk of v1 will be full within a day."}

  - name: damage that was repaired between two scrapes
    interval: 1m
    input_series:
      - {series: 'weir_damaged_entries{job="weir", instance="v1"}', values: 0x20}
      - {series: 'weir_repairs_total{job="weir", instance="v1"}', values: 0x10 1x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: WeirDiskDamage, exp_alerts: []}
      - eval_time: 12m
        alertname: WeirDiskDamage
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: warning}
            exp_annotations: {summary: "v1 found damaged entries on its disk."}

  - name: damage that a start found, with the same count as before it
    interval: 1m
    input_series:
      - {series: 'weir_repairs_total{job="weir", instance="v1"}', values: 1x200}
      - {series: 'process_start_time_seconds{job="weir", instance="v1"}', values: 0x120 7230x79}
      - {series: 'weir_repairs_total{job="weir", instance="v2"}', values: 0x200}
      - {series: 'process_start_time_seconds{job="weir", instance="v2"}', values: 0x120 7230x79}
    alert_rule_test:
      - {eval_time: 120m, alertname: WeirDiskDamage, exp_alerts: []}
      - eval_time: 130m
        alertname: WeirDiskDamage
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: warning}
            exp_annotations: {summary: "v1 found damaged entries on its disk."}
      - {eval_time: 190m, alertname: WeirDiskDamage, exp_alerts: []}

  - name: a certificate enters its last 30 days
    interval: 1m
    input_series:
      - {series: 'weir_certificate_expiry_timestamp_seconds{job="weir", instance="v1", certificate="peer"}', values: 2593200x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: WeirCertificateExpiring, exp_alerts: []}
      - eval_time: 35m
        alertname: WeirCertificateExpiring
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, certificate: peer, severity: warning}
            exp_annotations: {summary: "The peer certificate of v1 expires within 30 days, or cannot be used."}

  - name: one backup stops, one log is idle, one has no backup, and one has had none since its restore
    interval: 1m
    input_series:
      - {series: 'weir_last_position{job="weir", instance="v1"}', values: 100+1x1600}
      - {series: 'weir_backed_up_position{job="weir", instance="v1"}', values: 100x1600}
      - {series: 'weir_last_position{job="weir-idle", instance="v1"}', values: 100x1600}
      - {series: 'weir_backed_up_position{job="weir-idle", instance="v1"}', values: 100x1600}
      - {series: 'weir_last_position{job="weir-none", instance="v1"}', values: 100+1x1600}
      - {series: 'weir_backed_up_position{job="weir-none", instance="v1"}', values: 0x1600}
      - {series: 'weir_last_position{job="weir-restored", instance="v1"}', values: 100+1x1600}
      - {series: 'weir_backed_up_position{job="weir-restored", instance="v1"}', values: 100x10 0x1589}
    alert_rule_test:
      - {eval_time: 25h, alertname: WeirBackupStopped, exp_alerts: []}
      - eval_time: 26h30m
        alertname: WeirBackupStopped
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "weir has records over 26 hours old that its backup lacks."}
          - exp_labels: {job: weir-restored, severity: warning}
            exp_annotations: {summary: "weir-restored has records over 26 hours old that its backup lacks."}

  - name: retention has waited for a backup since a restore that the metrics no longer show
    interval: 1m
    input_series:
      - {series: 'weir_last_position{job="weir", instance="v1"}', values: 100+1x1600}
      - {series: 'weir_backed_up_position{job="weir", instance="v1"}', values: 0x1600}
      - {series: 'weir_retention_waits_for_backup{job="weir", instance="v1"}', values: 1x1600}
    alert_rule_test:
      - eval_time: 26h30m
        alertname: WeirBackupStopped
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "weir has records over 26 hours old that its backup lacks."}

  - name: a backup that has stopped stays in alert a day after a gap in the metrics
    interval: 1m
    input_series:
      - {series: 'weir_last_position{job="weir", instance="v1"}', values: 0+1x599 _x180 600+1x1800}
      - {series: 'weir_backed_up_position{job="weir", instance="v1"}', values: 1x599 _x180 1x1800}
    alert_rule_test:
      - eval_time: 38h
        alertname: WeirBackupStopped
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "weir has records over 26 hours old that its backup lacks."}

  - name: a backup that has stopped stays in alert a day after no validator had its log open
    interval: 1m
    input_series:
      - {series: 'weir_last_position{job="weir", instance="v1"}', values: 0+1x119 0x59 120+1x1600}
      - {series: 'weir_backed_up_position{job="weir", instance="v1"}', values: 1x119 0x59 1x1600}
      - {series: 'weir_epoch{job="weir", instance="v1"}', values: 1x119 0x59 1x1600}
    alert_rule_test:
      - eval_time: 28h45m
        alertname: WeirBackupStopped
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "weir has records over 26 hours old that its backup lacks."}

  - name: a restore gives up many positions, and only one backup follows it
    interval: 1m
    input_series:
      - {series: 'weir_last_position{job="weir", instance="v1"}', values: 0+1x2639 1440+1x1700}
      - {series: 'weir_backed_up_position{job="weir", instance="v1"}', values: 1x1439 1440x1199 0x4 1445x1695}
      - {series: 'weir_epoch{job="weir", instance="v1"}', values: 1x2639 2x1700}
    alert_rule_test:
      - {eval_time: 52h, alertname: WeirBackupStopped, exp_alerts: []}
      - eval_time: 71h
        alertname: WeirBackupStopped
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "weir has records over 26 hours old that its backup lacks."}

  - name: an archive falls behind, long after a cut-off validator thought so
    interval: 1m
    input_series:
      - {series: 'weir_ready{job="weir", instance="v1"}', values: 0x30}
      - {series: 'weir_ready{job="weir", instance="v2"}', values: 1x30}
      - {series: 'weir_archive_lag_seconds{job="weir", instance="v1"}', values: 0+60x30}
      - {series: 'weir_archive_lag_seconds{job="weir", instance="v2"}', values: 5x14 0+60x15}
    alert_rule_test:
      - {eval_time: 20m, alertname: WeirArchiveBehind, exp_alerts: []}
      - eval_time: 25m
        alertname: WeirArchiveBehind
        exp_alerts:
          - exp_labels: {job: weir, severity: critical}
            exp_annotations: {summary: "The archive of weir is behind or has a problem, so retention waits and the disks fill."}

  - name: a cut-off validator hears no clocks, and later the rest disagree
    interval: 1m
    input_series:
      - {series: 'weir_ready{job="weir", instance="v1"}', values: 0x40}
      - {series: 'weir_ready{job="weir", instance="v2"}', values: 1x40}
      - {series: 'weir_clock_agreed{job="weir", instance="v1"}', values: 0x40}
      - {series: 'weir_clock_agreed{job="weir", instance="v2"}', values: 1x20 0x20}
    alert_rule_test:
      - {eval_time: 25m, alertname: WeirClocksDisagree, exp_alerts: []}
      - eval_time: 35m
        alertname: WeirClocksDisagree
        exp_alerts:
          - exp_labels: {job: weir, severity: warning}
            exp_annotations: {summary: "No majority of weir agrees on the time, so new records get none."}

  - name: one voter is down in each of two regions
    interval: 1m
    input_series:
      - {series: 'weir_is_leader{job="weir", instance="v1"}', values: 1x10}
      - {series: 'weir_region_spare{job="weir", instance="v1", peer_region="fra"}', values: 1x2 0x8}
      - {series: 'weir_region_spare{job="weir", instance="v1", peer_region="ams"}', values: 1x10}
      - {series: 'weir_region_spare{job="weir", instance="v4", peer_region="ams"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 6m, alertname: WeirRegionNotSpare, exp_alerts: []}
      - eval_time: 9m
        alertname: WeirRegionNotSpare
        exp_alerts:
          - exp_labels: {job: weir, peer_region: fra, severity: warning}
            exp_annotations: {summary: "weir would not survive the loss of fra."}

  - name: two rebooted voters wait for the third
    interval: 1m
    input_series:
      - {series: 'weir_awaited{job="weir", instance="v1", peer="v2"}', values: 0x4 1 0x5}
      - {series: 'weir_awaited{job="weir", instance="v1", peer="v3"}', values: 0x4 1x6}
    alert_rule_test:
      - {eval_time: 5m, alertname: WeirWaitsForValidator, exp_alerts: []}
      - eval_time: 8m
        alertname: WeirWaitsForValidator
        exp_alerts:
          - exp_labels: {job: weir, peer: v3, severity: critical}
            exp_annotations: {summary: "Too few disks of weir are proved, so it waits for v3. Start that. To go on without it, `weir status` gives the command."}

  - name: a validator meets another with a different log
    interval: 1m
    input_series:
      - {series: 'weir_forked_members{job="weir", instance="v1"}', values: 0x5 1x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: WeirLogForked, exp_alerts: []}
      - eval_time: 8m
        alertname: WeirLogForked
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: critical}
            exp_annotations: {summary: "v1 holds other acknowledged writes than another validator."}

  - name: a validator starts with trust_own_disk
    interval: 1m
    input_series:
      - {series: 'weir_trusts_own_disk{job="weir", instance="v1"}', values: 0x5 1x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: WeirTrustsOwnDisk, exp_alerts: []}
      - eval_time: 8m
        alertname: WeirTrustsOwnDisk
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: warning}
            exp_annotations: {summary: "v1 runs with trust_own_disk, so one snapshot can erase writes."}

  - name: a configuration lists a peer that never joined
    interval: 1m
    input_series:
      - {series: 'weir_strangers{job="weir", instance="v1"}', values: 1x70}
    alert_rule_test:
      - {eval_time: 50m, alertname: WeirPeerNeverJoined, exp_alerts: []}
      - eval_time: 65m
        alertname: WeirPeerNeverJoined
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: warning}
            exp_annotations: {summary: "v1 lists a peer that is no member, and may wait for it after a power cut."}

  - name: the scrub's last pass becomes three days old
    interval: 1m
    input_series:
      - {series: 'weir_scrub_age_seconds{job="weir", instance="v1"}', values: 258600+60x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: WeirScrubBehind, exp_alerts: []}
      - eval_time: 15m
        alertname: WeirScrubBehind
        exp_alerts:
          - exp_labels: {job: weir, instance: v1, severity: warning}
            exp_annotations: {summary: "v1 has not checked its whole log for three days."}

  - name: a consumer falls behind, and a trim passes it
    interval: 1m
    input_series:
      - {series: 'weir_ready{job="weir", instance="v1"}', values: 1x20}
      - {series: 'weir_consumer_lag_seconds{job="weir", instance="v1", consumer="fraud"}', values: 0+60x20}
      - {series: 'weir_consumer_shards{job="weir", instance="v1", consumer="fraud", state="trimmed"}', values: 0x14 1x5}
    alert_rule_test:
      - {eval_time: 8m, alertname: WeirConsumerBehind, exp_alerts: []}
      - {eval_time: 13m, alertname: WeirConsumerStopped, exp_alerts: []}
      - eval_time: 13m
        alertname: WeirConsumerBehind
        exp_alerts:
          - exp_labels: {job: weir, consumer: fraud, severity: warning}
            exp_annotations: {summary: "Consumer fraud of weir is over five minutes behind."}
      - eval_time: 19m
        alertname: WeirConsumerStopped
        exp_alerts:
          - exp_labels: {job: weir, consumer: fraud, severity: critical}
            exp_annotations: {summary: "A new epoch or a trim has stopped consumer fraud of weir."}

  - name: suspended keys
    interval: 1m
    input_series:
      - {series: 'weir_ready{job="weir", instance="v1"}', values: 1x10}
      - {series: 'weir_keys_suspended{job="weir", instance="v1"}', values: 1x5 0x5}
    alert_rule_test:
      - {eval_time: 8m, alertname: WeirKeysSuspended, exp_alerts: []}
      - eval_time: 3m
        alertname: WeirKeysSuspended
        exp_alerts:
          - exp_labels: {severity: critical, job: weir}
            exp_annotations: {summary: "No gateway of weir can write until `weir gateway confirm`."}
