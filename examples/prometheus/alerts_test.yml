rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: an hour with one short blip fires nothing, and an hour of trouble fires everything
    interval: 1m
    input_series:
      - series: up{job="switchback", instance="s1"}
        values: 1x29 0 1x29 0x59
      - series: switchback_ready{job="switchback", instance="s1", worker="0"}
        values: 1x29 0 1x29 0x59
      - series: switchback_unowned_clusters{job="switchback", instance="s1"}
        values: 0x29 4 0x29 4x59
      - series: switchback_shards{job="switchback", instance="s1", state="replaying"}
        values: 0x29 4 0x29 4x59
      - series: switchback_shards{job="switchback", instance="s1", state="serving"}
        values: 9x120
      - series: switchback_commit_failures_total{job="switchback", instance="s1", store="metadata"}
        values: 0x29 9x30 18+9x59
      - series: switchback_commit_duration_seconds_bucket{job="switchback", instance="s1", le="0.5"}
        values: 0+180x60 10800x59
      - series: switchback_commit_duration_seconds_bucket{job="switchback", instance="s1", le="1.0"}
        values: 0+180x120
      - series: switchback_commit_duration_seconds_bucket{job="switchback", instance="s1", le="+Inf"}
        values: 0+180x120
      - series: switchback_etcd_up{job="switchback", instance="s1", member="s1"}
        values: 1x29 0 1x29 0x59
      - series: switchback_etcd_size_bytes{job="switchback", instance="s1", member="s1"}
        values: 9000000x29 1900000000 9000000x29 1900000000x59
      - series: switchback_wall_clock_offset_seconds{job="switchback", instance="s1"}
        values: 0.01x29 -2 0.01x29 -2x59
      - series: switchback_shard_faults{job="switchback", instance="s1", worker="0"}
        values: 0x60 1x59
      - series: switchback_broken_records{job="switchback", instance="s1"}
        values: 0x29 1 0x29 1x59
      - series: switchback_api_responses_total{job="switchback", instance="s1", code="500"}
        values: 0x60 1+1x59
      - series: switchback_api_responses_total{job="switchback", instance="s1", code="404"}
        values: 0+1x120
      - series: switchback_storage_failing{job="switchback", instance="s1"}
        values: 0x29 1 0x29 1x59
      - series: switchback_storage_free_bytes{job="switchback", instance="s1"}
        values: 9000000-10x60 8900000-100000x59
      - series: switchback_storage_short_packs{job="switchback", instance="s1"}
        values: 0x29 3 0x29 3x59
      - series: switchback_storage_lost_bytes{job="switchback", instance="s1"}
        values: 0x29 4096 0x29 4096x59
      - series: switchback_cluster_seal_lag_seconds{job="switchback", instance="s1", cluster="a"}
        values: 3x29 400 3x29 400x59
      - series: switchback_cluster_backlog_seconds{job="switchback", instance="s1", cluster="a"}
        values: 1x29 600 1x29 600x59
      - series: switchback_cluster_unconfirmed_streams{job="switchback", instance="s1", cluster="a"}
        values: 1x29 20 1x29 20x59
      - series: switchback_cluster_streams{job="switchback", instance="s1", cluster="a", state="connected"}
        values: 75x120
      - series: switchback_missing_streams_total{job="switchback", instance="s1"}
        values: 0x60 1+1x59
      - series: switchback_measurements_total{job="switchback", instance="s1", answer="late"}
        values: 0x60 1+1x59
      - series: switchback_measurements_total{job="switchback", instance="s1", answer="acknowledged"}
        values: 0+1000x120
      - series: switchback_refusals_total{job="switchback", instance="s1", code="denied"}
        values: 0x29 9x30 18+9x59
      - series: switchback_refusals_total{job="switchback", instance="s1", code="unavailable"}
        values: 0+1x120
      - series: up{job="switchback-agent", instance="c1"}
        values: 1x29 0 1x29 0x59
      - series: switchback_agent_connected{job="switchback-agent", instance="c1"}
        values: 1x29 0 1x29 0x59
      - series: switchback_agent_cache_confirmed{job="switchback-agent", instance="c1", experiment="e"}
        values: 1x29 0 1x29 0x59
      - series: switchback_experiment_verdict{job="switchback", instance="s1", experiment="a", verdict="harmful"}
        values: 0x60 1x59
      - series: switchback_experiment_verdict{job="switchback", instance="s1", experiment="a", verdict="undecided"}
        values: 1x60 0x59
      - series: switchback_experiment_verdict{job="switchback", instance="s1", experiment="b", verdict="better"}
        values: 0x60 1x59
      - series: switchback_experiment_verdict{job="switchback", instance="s1", experiment="c", verdict="withheld"}
        values: 0x29 1 0x29 1x59
      - series: switchback_uncommitted_halts{job="switchback", instance="s1"}
        values: 0x29 1 0x29 1x59
      - series: switchback_webhook_undelivered_events{job="switchback", instance="s1", experiment="a"}
        values: 0x29 1 0x29 1x59
      - series: switchback_cluster_cache_trouble{job="switchback", instance="s1", cluster="a", cache="v", trouble="left_on_treatment"}
        values: 0x29 1 0x29 1x59
      - series: switchback_cluster_cache_trouble{job="switchback", instance="s1", cluster="a", cache="w", trouble="unconfirmed"}
        values: 0x29 1 0x29 1x59
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[1h])
        eval_time: 60m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 120m
        exp_samples:
          - {labels: '{alertname="SwitchbackServerDown"}', value: 1}
          - {labels: '{alertname="SwitchbackServerNotReady"}', value: 1}
          - {labels: '{alertname="SwitchbackClustersUnowned"}', value: 1}
          - {labels: '{alertname="SwitchbackReplayStuck"}', value: 1}
          - {labels: '{alertname="SwitchbackCommitsFailing"}', value: 1}
          - {labels: '{alertname="SwitchbackCommitsSlow"}', value: 1}
          - {labels: '{alertname="SwitchbackEtcdMemberDown"}', value: 1}
          - {labels: '{alertname="SwitchbackEtcdNearlyFull"}', value: 1}
          - {labels: '{alertname="SwitchbackClockOff"}', value: 1}
          - {labels: '{alertname="SwitchbackBrokenRecords"}', value: 1}
          - {labels: '{alertname="SwitchbackShardFault"}', value: 1}
          - {labels: '{alertname="SwitchbackApiErrors"}', value: 1}
          - {labels: '{alertname="SwitchbackStorageFailing"}', value: 1}
          - {labels: '{alertname="SwitchbackDiskFillingUp"}', value: 1}
          - {labels: '{alertname="SwitchbackCopiesShort"}', value: 1}
          - {labels: '{alertname="SwitchbackDataUnreadable"}', value: 1}
          - {labels: '{alertname="SwitchbackExperimentHarmful"}', value: 1}
          - {labels: '{alertname="SwitchbackVerdictReady"}', value: 1}
          - {labels: '{alertname="SwitchbackVerdictWithheld"}', value: 1}
          - {labels: '{alertname="SwitchbackHaltPartial"}', value: 1}
          - {labels: '{alertname="SwitchbackWebhookFailing"}', value: 1}
          - {labels: '{alertname="SwitchbackCacheLeftOnTreatment"}', value: 1}
          - {labels: '{alertname="SwitchbackCacheExcludesCluster"}', value: 1}
          - {labels: '{alertname="SwitchbackSealLate"}', value: 1}
          - {labels: '{alertname="SwitchbackBacklog"}', value: 1}
          - {labels: '{alertname="SwitchbackNodesUnconfirmed"}', value: 1}
          - {labels: '{alertname="SwitchbackNodesMissing"}', value: 1}
          - {labels: '{alertname="SwitchbackMeasurementsLate"}', value: 1}
          - {labels: '{alertname="SwitchbackNodesRefused"}', value: 1}
          - {labels: '{alertname="SwitchbackAgentDown"}', value: 1}
          - {labels: '{alertname="SwitchbackAgentCutOff"}', value: 1}
          - {labels: '{alertname="SwitchbackCacheUnconfirmed"}', value: 1}

  - name: a shard that moves keeps its alert, and one server's view condemns no etcd member
    interval: 1m
    input_series:
      - series: switchback_cluster_seal_lag_seconds{job="switchback", instance="s1", worker="0", cluster="a"}
        values: 0+60x9 stale
      - series: switchback_cluster_seal_lag_seconds{job="switchback", instance="s2", worker="3", cluster="a"}
        values: _x10 600+60x9
      - series: switchback_etcd_up{job="switchback", instance="s1", member="s3"}
        values: 0x20
      - series: switchback_etcd_up{job="switchback", instance="s2", member="s3"}
        values: 1x20
    alert_rule_test:
      - alertname: SwitchbackSealLate
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: switchback, cluster: a, severity: warning}
            exp_annotations: {summary: A block of a has waited 10m 0s for its seal.}
      - alertname: SwitchbackEtcdMemberDown
        eval_time: 10m
        exp_alerts: []
