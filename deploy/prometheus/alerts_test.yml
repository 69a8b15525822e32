# promtool test rules deploy/prometheus/alerts_test.yml
rule_files:
  - alerts.yml

tests:
  - name: a node that stays down alerts, and a short restart does not
    interval: 1m
    input_series:
      - { series: 'up{job="cbb", instance="a"}', values: 1 0x10 }
      - { series: 'up{job="cbb", instance="b"}', values: 1 1 1 1 0 1x5 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 4m
        exp_samples:
          - labels: 'ALERTS{alertname="CbbNodeDown", alertstate="firing", instance="a", job="cbb", severity="critical"}'
            value: 1

  - name: copies in flight do not alert, and a growing deficit does
    interval: 1m
    input_series:
      - { series: 'cbb_saved_events_total{lane="live"}', values: 0+60000x60 }
      - { series: cbb_cluster_under_replicated_events, values: 2000x25 60000+60000x35 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 25m
        exp_samples: []
      - expr: ALERTS
        eval_time: 45m
        exp_samples:
          - labels: 'ALERTS{alertname="CbbCopiesMissing", alertstate="firing", severity="critical"}'
            value: 1

  - name: the first finding of a kind alerts for an hour, and a change of leader does not
    interval: 1m
    input_series:
      - { series: 'cbb_cluster_findings{kind="gap", instance="a"}', values: 3x100 stale }
      - { series: 'cbb_cluster_findings{kind="gap", instance="b"}', values: _x100 3x100 }
      - { series: 'cbb_cluster_findings{kind="fork", instance="b"}', values: _x110 1x90 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 120m
        exp_samples:
          - labels: 'ALERTS{alertname="CbbNewFinding", alertstate="firing", kind="fork", severity="warning"}'
            value: 1
      - expr: ALERTS
        eval_time: 180m
        exp_samples: []

  - name: an old checkpoint alerts only while events are saved
    interval: 30s
    input_series:
      - { series: cbb_cluster_checkpoint_age_seconds, values: 0+30x60 }
      - { series: 'cbb_saved_events_total{lane="live"}', values: 0x30 0+100x30 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 14m
        exp_samples: []
      - expr: ALERTS
        eval_time: 25m
        exp_samples:
          - labels: 'ALERTS{alertname="CbbCheckpointStale", alertstate="firing", severity="critical"}'
            value: 1

  - name: a failing archive alerts only after its retries
    interval: 1m
    input_series:
      - { series: 'cbb_archive_healthy{instance="node-1"}', values: 0x40 }
    promql_expr_test:
      - expr: 'ALERTS{alertstate="firing"}'
        eval_time: 20m
        exp_samples: []
      - expr: ALERTS
        eval_time: 35m
        exp_samples:
          - labels: 'ALERTS{alertname="CbbArchiveFailing", alertstate="firing", instance="node-1", severity="warning"}'
            value: 1

  - name: a failing witness alerts across a change of leader, and a rollback alerts at once
    interval: 1m
    input_series:
      - { series: 'cbb_log_failing_attesters{instance="a"}', values: 1x2 0x10 }
      - { series: 'cbb_log_failing_attesters{instance="b"}', values: 0x2 1x10 }
      - { series: 'cbb_control_rolled_back{instance="a"}', values: 1x3 0x9 }
    promql_expr_test:
      - expr: 'ALERTS{alertstate="firing"}'
        eval_time: 1m
        exp_samples:
          - labels: 'ALERTS{alertname="CbbRolledBack", alertstate="firing", severity="critical"}'
            value: 1
      - expr: 'ALERTS{alertstate="firing"}'
        eval_time: 6m
        exp_samples:
          - labels: 'ALERTS{alertname="CbbWitnessFailing", alertstate="firing", severity="critical"}'
            value: 1

  - name: a site alerts when a connected robot saves nothing
    interval: 1m
    input_series:
      - { series: 'cbb_cluster_stalled_robots{site="plant"}', values: 1x5 }
      - { series: 'cbb_cluster_stalled_robots{site="depot"}', values: 0x5 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 3m
        exp_samples:
          - labels: 'ALERTS{alertname="CbbRobotsStalled", alertstate="firing", severity="warning", site="plant"}'
            value: 1

  - name: a site alerts when most of its robots stay offline
    interval: 1m
    input_series:
      - { series: 'cbb_cluster_robots{site="plant"}', values: 906x20 }
      - { series: 'cbb_cluster_offline_robots{site="plant"}', values: 905x20 }
      - { series: 'cbb_cluster_robots{site="lab"}', values: 2x20 }
      - { series: 'cbb_cluster_offline_robots{site="lab"}', values: 2x20 }
      - { series: 'cbb_cluster_robots{site="depot"}', values: 100x20 }
      - { series: 'cbb_cluster_offline_robots{site="depot"}', values: 50x20 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 16m
        exp_samples:
          - labels: 'ALERTS{alertname="CbbSiteOffline", alertstate="firing", severity="warning", site="plant"}'
            value: 1
