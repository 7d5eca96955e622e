# Prometheus alert rules. Give each cluster its own scrape job, with a name
# that starts with "weir". docs/monitoring.md says what to do about each alert.
#
# Cluster-wide gauges are read only from ready validators: the others repeat
# what a leader last told them.
groups:
  - name: weir-service
    rules:
      # An outbox is no validator. Its job is known by its name, or by what it has answered in the last day.
      - alert: WeirNotTakingWrites
        expr: |
          max by (job) (weir_ready or (0 * up{job=~"weir.*", job!~".*outbox.*"}
          unless on (job, instance) max_over_time(weir_outbox_problems[1d]))) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No validator of {{ $labels.job }} can take writes."

      - alert: WeirWaitsForValidator
        expr: max by (job, peer) (weir_awaited) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Too few disks of {{ $labels.job }} are proved, so it waits for {{ $labels.peer }}. Start that. To go on without it, `weir status` gives the command."

      - alert: WeirKeysSuspended
        expr: max by (job) (weir_keys_suspended and weir_ready == 1) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No gateway of {{ $labels.job }} can write until `weir gateway confirm`."

      - alert: WeirCommitsStalled
        expr: |
          max by (job) (weir_backlog_writes and weir_ready == 1) > 0
          and sum by (job) (rate(weir_writes_committed_total[1m]) + rate(weir_writes_duplicate_total[1m])) == 0
          or max by (job) (weir_commits_stalled_seconds) >= 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has a backlog and commits nothing."

      - alert: WeirSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (job, le) (rate(weir_ack_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One write in a hundred waits over half a second in {{ $labels.job }}."

      - alert: WeirManyInvalidWrites
        expr: |
          sum by (job) (rate(weir_writes_failed_total{outcome="invalid"}[5m]))
          > 0.01 * sum by (job) (rate(weir_writes_accepted_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} gets more than one invalid write for every hundred that it accepts."

      # A recovery follows an outage, in which there are no samples or only the 0 of
      # an empty validator. So this looks far back. Epochs are random, so it compares them as labels.
      - alert: WeirEpochRaised
        expr: |
          group by (job) (
            count_values by (job) ("epoch", weir_epoch != 0 != 1)
            unless count_values by (job) ("epoch", last_over_time(weir_epoch[2w] offset 1h)))
        labels: {severity: critical}
        annotations:
          summary: "A recovery was forced in {{ $labels.job }}; acknowledged writes may be lost."

  - name: weir-load
    rules:
      # Refusing the excess is the design at work, so a rush pages nobody.
      - alert: WeirOverCapacity
        expr: avg by (job) (avg_over_time(weir_over_capacity[5m]) and weir_ready == 1) > 0.5
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.job }} is over capacity; writes are waiting at the gateways."

      # A month-end rush and the draining of its outboxes take under three hours.
      - alert: WeirOverCapacityForHours
        expr: avg by (job) (avg_over_time(weir_over_capacity[30m]) and weir_ready == 1) > 0.5
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has been over capacity for four hours."

      # Flow control holds nobody back, so the cause is at the gateway or on its link.
      - alert: WeirGatewayBehind
        expr: |
          max by (job) (weir_waiting_oldest_seconds{of="all"} and on (job, instance) weir_ready == 1) > 300
          unless max by (job) (max_over_time(weir_over_capacity[10m])) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A gateway of {{ $labels.job }} has writes waiting for over five minutes, though the cluster has room."

      - alert: WeirBacklogNearCeiling
        expr: |
          (weir_ingress_backlog_writes + weir_ingress_unresolved_writes) / (weir_ingress_ceiling_writes > 0) > 0.8
          or weir_ingress_backlog_bytes / (weir_ingress_ceiling_bytes > 0) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is using over 80% of its part of the bound."

      - alert: WeirClientLimitReached
        expr: rate(weir_limit_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is turning clients away at its {{ $labels.limit }} limit."

  - name: weir-validators
    rules:
      - alert: WeirValidatorDown
        expr: up{job=~"weir.*", job!~".*outbox.*"} == 0 unless on (job, instance) max_over_time(weir_outbox_problems[1d])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: WeirValidatorNotReady
        expr: weir_ready == 0 and on (job) weir_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot take writes, though others can."

      - alert: WeirValidatorBehind
        expr: max by (job, peer) (weir_peer_current and on (job, instance) weir_is_leader == 1) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} of {{ $labels.job }} has not been current for 15 minutes."

      - alert: WeirNoValidatorToSpare
        expr: |
          max by (job) (
            sum by (job, instance) (weir_peer_voter * weir_peer_current)
            <= on (job, instance) floor(weir_voters / 2) + 1
            and on (job, instance) weir_is_leader == 1
          )
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} is down to {{ $value }} current voters; losing another stalls it."

      - alert: WeirRegionNotSpare
        expr: min by (job, peer_region) (weir_region_spare and on (job, instance) weir_is_leader == 1) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} would not survive the loss of {{ $labels.peer_region }}."

      - alert: WeirFrequentElections
        expr: max by (job) (changes(weir_term[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has held more than three elections in 15 minutes."

      # A validator that is cut off hears no clocks, so only ready ones count.
      - alert: WeirClocksDisagree
        expr: max by (job) (weir_clock_agreed and weir_ready == 1) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No majority of {{ $labels.job }} agrees on the time, so new records get none."

      - alert: WeirCertificateExpiring
        expr: weir_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days, or cannot be used."

  - name: weir-disks
    rules:
      - alert: WeirOutOfSpace
        expr: sum by (job) (rate(weir_writes_failed_total{reason="no_space"}[2m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} is refusing writes for lack of disk space."

      - alert: WeirDiskFilling
        expr: predict_linear(weir_disk_free_bytes[6h], 24 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."

      - alert: WeirLogForked
        expr: weir_forked_members > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds other acknowledged writes than another validator."

      - alert: WeirTrustsOwnDisk
        expr: weir_trusts_own_disk == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs with trust_own_disk, so one snapshot can erase writes."

      - alert: WeirPeerNeverJoined
        expr: weir_strangers > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lists a peer that is no member, and may wait for it after a power cut."

      # What a start repairs is counted before the first scrape, so increase() may not see it.
      - alert: WeirDiskDamage
        expr: >-
          weir_damaged_entries > 0 or increase(weir_repairs_total[1h]) > 0
          or (weir_repairs_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged entries on its disk."

      # A pass takes at most a day, if the disk has time to spare.
      - alert: WeirScrubBehind
        expr: weir_scrub_age_seconds > 3 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not checked its whole log for three days."

      - alert: WeirArchiveBehind
        expr: max by (job) (weir_archive_lag_seconds and weir_ready == 1) > 120 or max by (job) (weir_archive_problem) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.job }} is behind or has a problem, so retention waits and the disks fill."

      - alert: WeirConsumerBehind
        expr: max by (job, consumer) (weir_consumer_lag_seconds and on (job, instance) weir_ready == 1) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Consumer {{ $labels.consumer }} of {{ $labels.job }} is over five minutes behind."

      - alert: WeirConsumerStopped
        expr: max by (job, consumer) (weir_consumer_shards{state=~"stopped|trimmed"} and on (job, instance) weir_ready == 1) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A new epoch or a trim has stopped consumer {{ $labels.consumer }} of {{ $labels.job }}."

      # It suits a daily backup. A log that has never had one stays quiet, and so does an idle one.
      # A restore sets the position to 0, and retention then waits for a new backup.
      # Positions of two epochs cannot be compared, but a backup of an epoch under 26 hours old is new enough.
      # A validator with no log open reports zeros, which say nothing of the log.
      # A log with an archive needs no backup, unless retention waits for one.
      - alert: WeirBackupStopped
        expr: |
          max by (job) (weir_backed_up_position)
          < max by (job) (weir_last_position)
          < last_over_time((max by (job) (weir_last_position) > 0)[2w:15m] offset 26h)
          and (max by (job) (weir_retention_waits_for_backup) == 1 or max by (job) (max_over_time(weir_backed_up_position[2w])) > 0)
          unless (max by (job) (weir_archive_set) == 1 and max by (job) (weir_retention_waits_for_backup) == 0)
          unless (max by (job) (weir_backed_up_position) > 0
            and max by (job) (weir_epoch) != last_over_time((max by (job) (weir_epoch) > 0)[2w:15m] offset 26h))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has records over 26 hours old that its backup lacks."
