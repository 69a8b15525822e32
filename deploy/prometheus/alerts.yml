# Each `runbook` annotation names a section of docs/runbook.md.
# Only the leader exports the cluster metrics, so their rules aggregate over instances.
groups:
  - name: cbb
    rules:
      - alert: CbbNodeDown
        expr: up{job="cbb"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer, or the scrape token has expired."
          runbook: a-node-is-down

      - alert: CbbNodeNotReady
        expr: cbb_ready == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its peers."
          runbook: a-node-stays-recovering

      - alert: CbbNoLeader
        expr: max(cbb_control_has_leader) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The control plane has no leader. Ingest and queries continue; enrolment and repair of placement do not."
          runbook: there-is-no-leader

      - alert: CbbCopiesMissing
        expr: max(cbb_cluster_under_replicated_events) > 30 * sum(rate(cbb_saved_events_total[5m]))
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "More than 30 seconds of ingest have fewer than three copies."
          runbook: copies-are-missing

      - alert: CbbDiskNotWritable
        expr: cbb_disk_writable == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or has failed, so the node refuses ingest."
          runbook: a-disk-is-full-or-has-failed

      - alert: CbbDiskFullWithinAWeek
        expr: predict_linear(cbb_disk_available_bytes[1d], 7 * 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a week."
          runbook: a-disk-is-full-or-has-failed

      - alert: CbbDiskDamage
        expr: increase(cbb_damaged_blocks_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has read damaged data from its disk."
          runbook: a-disk-is-full-or-has-failed

      - alert: CbbSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (le) (rate(cbb_acknowledgement_seconds_bucket{lane="live"}[5m]))) > 0.15
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Live segments wait over 150 ms at p99, which with 100 ms of sealing exceeds 250 ms."
          runbook: ingest-is-slow-or-refused

      - alert: CbbIngestRefused
        expr: sum(rate(cbb_refused_segments_total{cause="unavailable"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Nodes refuse segments, and robots are buffering."
          runbook: ingest-is-slow-or-refused

      - alert: CbbClockProblem
        expr: cbb_clock_wrong == 1 or cbb_time_confirmed == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong or unconfirmed."
          runbook: a-clock-is-wrong

      - alert: CbbCheckpointStale
        expr: max(cbb_cluster_checkpoint_age_seconds) > 60 and sum(rate(cbb_saved_events_total[1m])) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Events are being saved, but the transparency log has had no checkpoint for a minute."
          runbook: the-checkpoint-is-old

      - alert: CbbWitnessFailing
        expr: max(cbb_log_failing_attesters) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A witness or the timestamp authority is unreachable, or refuses the log."
          runbook: a-witness-fails

      - alert: CbbJobFailing
        expr: cbb_failing_jobs{kind!="any"} > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The background job {{ $labels.kind }} of {{ $labels.instance }} keeps failing, or does not end."
          runbook: a-background-job-fails

      - alert: CbbRolledBack
        expr: max(cbb_control_rolled_back) > 0
        labels: { severity: critical }
        annotations:
          summary: "The nodes were rolled back, and their control state has an open gap. Enrolment, archiving and retention have stopped."
          runbook: the-cluster-was-rolled-back

      - alert: CbbSiteOffline
        expr: max by (site) (cbb_cluster_offline_robots / cbb_cluster_robots) > 0.5 and max by (site) (cbb_cluster_offline_robots) >= 3
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Most robots of {{ $labels.site }} are offline and filling their spools."
          runbook: robots-are-offline

      - alert: CbbRobotsStalled
        expr: max by (site) (cbb_cluster_stalled_robots) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Robots of {{ $labels.site }} are connected, but nothing of them is saved."
          runbook: a-connected-robot-saves-nothing

      - alert: CbbNewFinding
        expr: max by (kind) (cbb_cluster_findings) unless max by (kind) (cbb_cluster_findings) == max by (kind) (last_over_time(cbb_cluster_findings[1d] offset 1h))
        labels: { severity: warning }
        annotations:
          summary: "There is a new {{ $labels.kind }} finding."
          runbook: there-is-a-new-finding

      - alert: CbbWebhookFailing
        expr: max(cbb_cluster_undelivered_findings) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The webhook does not accept findings."
          runbook: there-is-a-new-finding

      - alert: CbbArchiveFailing
        expr: cbb_archive_healthy == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot archive or apply retention, so its disk is not freed."
          runbook: archiving-fails

      - alert: CbbPanic
        expr: cbb_panics_total > 0
        labels: { severity: warning }
        annotations:
          summary: "A task of {{ $labels.instance }} has panicked."
          runbook: a-node-is-down
