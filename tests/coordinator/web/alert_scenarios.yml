# Input of `promtool test rules`, for the rules that combine several series.
rule_files: [../../../examples/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'dualgap_leader_reachable{instance="a"}', values: 0x20}
      - {series: 'dualgap_leader_reachable{instance="b"}', values: 1x9 0x10}
      - {series: 'dualgap_nodes{instance="a",role="worker",state="absent"}', values: 3x20}
      - {series: 'dualgap_nodes{instance="a",role="worker",state="available"}', values: 7x20}
      - {series: 'dualgap_nodes{instance="a",role="worker",state="draining"}', values: 90x20}
      - {series: 'dualgap_version_reads_total{instance="a",result="ok"}', values: 0+90x20}
      - {series: 'dualgap_version_reads_total{instance="a",result="refused"}', values: 0+10x20}
      - {series: 'dualgap_version_reads_total{instance="b",result="refused"}', values: 0x20}
      - {series: 'dualgap_job_commit_age_seconds{instance="a",model="healthy"}', values: 1x40}
      - {series: 'dualgap_job_commit_age_seconds{instance="a",model="running"}', values: 0x19 0+60x20}
      - {series: 'dualgap_nodes{instance="a",role="metadata",state="absent"}', values: 0x9 1x10}
    alert_rule_test:
      - {alertname: DualgapMetadataNodeAbsent, eval_time: 9m, exp_alerts: []}
      - alertname: DualgapMetadataNodeAbsent
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, role: metadata, state: absent}
            exp_annotations: {summary: "1 metadata nodes do not answer. Restart them before the quorum is lost."}
      - {alertname: DualgapNoLeader, eval_time: 5m, exp_alerts: []}
      - alertname: DualgapNoLeader
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The cluster has no leader, so no round commits."}
      - alertname: DualgapWorkersAbsent
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, role: worker}
            exp_annotations: {summary: "30% of the workers send no heartbeat."}
      - alertname: DualgapReadsRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a refuses 10% of version reads."}
      - {alertname: DualgapTrainingStalled, eval_time: 19m, exp_alerts: []}
      - alertname: DualgapTrainingStalled
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning, model: running}
            exp_annotations: {summary: "The job of model running has committed no round for 20m 0s."}
  - interval: 1m  # Service discovery labels each pod, and drops the targets of deleted ones.
    input_series:
      - {series: 'up{job="dualgap",instance="a",pod="a"}', values: 0x10 stale}
      - {series: 'up{job="dualgap",instance="b",pod="b"}', values: 1x10 stale}
    alert_rule_test:
      - {alertname: DualgapAllCoordinatorsDown, eval_time: 9m, exp_alerts: []}
      - alertname: DualgapAllCoordinatorsDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No coordinator answers, so no model can be read or trained."}
  - name: serving processes, which are no coordinators
    interval: 1m
    input_series:
      - {series: 'up{job="dualgap",instance="a"}', values: 1x20}
      - {series: 'up{job="dualgap-serve",instance="down"}', values: 0x20}
      - {series: 'dualgap_serve_refresh_failed{instance="stale"}', values: 0x4 1x15}
      - {series: 'dualgap_serve_refresh_failed{instance="failover"}', values: 0x13 1 1 0x4}
      - {series: 'dualgap_serve_failed_requests_total{instance="failing"}', values: 0+60x20}
      - {series: 'dualgap_serve_request_seconds_count{instance="failing"}', values: 0x20}
      - {series: 'dualgap_serve_failed_requests_total{instance="healthy"}', values: 0+1x20}
      - {series: 'dualgap_serve_request_seconds_count{instance="healthy"}', values: 0+60x20}
    alert_rule_test:
      - {alertname: DualgapCoordinatorDown, eval_time: 15m, exp_alerts: []}
      - {alertname: DualgapAllCoordinatorsDown, eval_time: 15m, exp_alerts: []}
      - alertname: DualgapServingDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: dualgap-serve, instance: down}
            exp_annotations: {summary: "The serving process down does not answer."}
      - alertname: DualgapServedModelStale
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: stale}
            exp_annotations: {summary: "stale cannot refresh its model. Check its log, and restart it after a restore."}
      - alertname: DualgapPredictionsFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations: {summary: "failing refuses most requests. Check whether its version fits their rows."}
  - name: an hourly model stops after 12 hours, and a daily one has the same age
    interval: 1h
    input_series:
      - {series: 'dualgap_model_certified_version{instance="a",model="hourly"}', values: 1+1x12 13x4}
      - {series: 'dualgap_model_certified_age_seconds{instance="a",model="hourly"}', values: 0x11 0+3600x4}
      - {series: 'dualgap_model_certified_version{instance="a",model="daily"}', values: 1x11 2x5}
      - {series: 'dualgap_model_certified_age_seconds{instance="a",model="daily"}', values: 0x11 0+3600x4}
    alert_rule_test:
      - {alertname: DualgapHourlyModelStale, eval_time: 15h, exp_alerts: []}
      - alertname: DualgapHourlyModelStale
        eval_time: 16h
        exp_alerts:
          - exp_labels: {severity: warning, model: hourly}
            exp_annotations: {summary: "The refreshes of hourly stopped 4h 0m 0s ago."}
