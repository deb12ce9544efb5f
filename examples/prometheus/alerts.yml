# docs/runbook.md says what to do about each. `promtool test rules alerts_test.yml` tests them.
groups:
  - name: switchback-servers
    rules:
      - alert: SwitchbackServerDown
        expr: up{job="switchback"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
      - alert: SwitchbackServerNotReady
        expr: min by (job, instance) (switchback_ready) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks the metadata store or fleet time."
      - alert: SwitchbackClustersUnowned
        expr: min by (job) (switchback_unowned_clusters) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server owns {{ $value }} clusters."
      - alert: SwitchbackReplayStuck
        expr: sum by (job, instance) (switchback_shards{state="replaying"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot load the log of {{ $value }} shards."
      - alert: SwitchbackCommitsFailing
        expr: sum by (job, instance, store) (rate(switchback_commit_failures_total[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its {{ $labels.store }} store."
      - alert: SwitchbackCommitsSlow
        expr: >
          histogram_quantile(0.9,
            sum by (job, instance, le) (rate(switchback_commit_duration_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A tenth of commits on {{ $labels.instance }} take over {{ $value | humanizeDuration }}."
      - alert: SwitchbackEtcdMemberDown
        expr: max by (job, member) (switchback_etcd_up) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No server finds the etcd member {{ $labels.member }} healthy."
      - alert: SwitchbackEtcdNearlyFull
        expr: max by (job, member) (switchback_etcd_size_bytes) > 0.8 * 2 * 1024 ^ 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The etcd member {{ $labels.member }} has used 80% of its 2 GiB quota."
      - alert: SwitchbackClockOff
        expr: abs(switchback_wall_clock_offset_seconds) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from fleet time."
      - alert: SwitchbackBrokenRecords
        expr: max by (job) (switchback_broken_records) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stored experiments or credentials cannot be used."
      - alert: SwitchbackShardFault
        expr: sum by (job, instance) (switchback_shard_faults) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.instance }} have had a fault."
      - alert: SwitchbackApiErrors
        expr: increase(switchback_api_responses_total{code="500"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} failed on a request."

  - name: switchback-storage
    rules:
      - alert: SwitchbackStorageFailing
        expr: switchback_storage_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot store segments."
      - alert: SwitchbackDiskFillingUp
        expr: predict_linear(switchback_storage_free_bytes[6h], 2 * 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within two days."
      - alert: SwitchbackCopiesShort
        expr: max by (job) (switchback_storage_short_packs) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} packs have too few copies."
      - alert: SwitchbackDataUnreadable
        expr: min by (job) (switchback_storage_lost_bytes) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize1024 }}B have no good copy on any server that answers."

  - name: switchback-experiments
    rules:
      - alert: SwitchbackExperimentHarmful
        expr: max by (job, experiment) (switchback_experiment_verdict{verdict="harmful"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "The verdict on {{ $labels.experiment }} is harmful."
      - alert: SwitchbackVerdictReady
        expr: >
          max by (job, experiment, verdict)
            (switchback_experiment_verdict{verdict=~"better|worse|no_difference"}) == 1
        for: 1m
        labels: {severity: info}
        annotations:
          summary: "The verdict on {{ $labels.experiment }} is {{ $labels.verdict }}."
      - alert: SwitchbackVerdictWithheld
        expr: max by (job, experiment) (switchback_experiment_verdict{verdict="withheld"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The verdict on {{ $labels.experiment }} is withheld."
      - alert: SwitchbackHaltPartial
        expr: max by (job) (switchback_uncommitted_halts) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A halt waits for a quorum, so some nodes may still run treatment."
      - alert: SwitchbackWebhookFailing
        expr: max by (job, experiment) (switchback_webhook_undelivered_events) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The webhook of {{ $labels.experiment }} has not taken {{ $value }} events."
      - alert: SwitchbackCacheLeftOnTreatment
        expr: max by (job, cluster, cache) (switchback_cluster_cache_trouble{trouble="left_on_treatment"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cache }} of {{ $labels.cluster }} was left on treatment."
      - alert: SwitchbackCacheExcludesCluster
        expr: >
          max by (job, cluster, cache)
            (switchback_cluster_cache_trouble{trouble=~"differs_from_control|unconfirmed"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cluster }} is excluded because of {{ $labels.cache }}."
      - alert: SwitchbackSealLate
        expr: max by (job, cluster) (switchback_cluster_seal_lag_seconds) > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A block of {{ $labels.cluster }} has waited {{ $value | humanizeDuration }} for its seal."
      - alert: SwitchbackBacklog
        expr: max by (job, cluster) (switchback_cluster_backlog_seconds) > 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A connected node of {{ $labels.cluster }} is {{ $value | humanizeDuration }} behind."
      - alert: SwitchbackNodesUnconfirmed
        expr: >
          sum by (job, cluster) (switchback_cluster_unconfirmed_streams)
          / sum by (job, cluster) (switchback_cluster_streams{state="connected"}) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the nodes of {{ $labels.cluster }} have no confirmed arm."
      - alert: SwitchbackNodesMissing
        expr: sum by (job) (increase(switchback_missing_streams_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Blocks were sealed with nodes missing."
      - alert: SwitchbackMeasurementsLate
        expr: sum by (job) (increase(switchback_measurements_total{answer="late"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Measurements came after their blocks were sealed."
      - alert: SwitchbackNodesRefused
        expr: sum by (job, code) (rate(switchback_refusals_total{code!="unavailable"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes keep being refused as {{ $labels.code }}."

  - name: switchback-agents
    rules:
      - alert: SwitchbackAgentDown
        expr: up{job="switchback-agent"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape the agent at {{ $labels.instance }}."
      - alert: SwitchbackAgentCutOff
        expr: switchback_agent_connected == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The agent at {{ $labels.instance }} reaches no server."
      - alert: SwitchbackCacheUnconfirmed
        expr: switchback_agent_cache_confirmed == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The cache at {{ $labels.instance }} is not on the arm of {{ $labels.experiment }}."
