# Prometheus alert rules for dualgap. Scrape all coordinators of a cluster in one scrape job whose
# name starts with "dualgap". Each reports the whole cluster, so most rules drop `instance` and `pod`.
# Scrape `dualgap serve` and ModelReaders in jobs named "dualgap-serve" or "dualgap-serve-...".
groups:
  - name: dualgap-availability
    rules:
      - alert: DualgapCoordinatorDown
        expr: up{job=~"dualgap.*", job!~"dualgap-serve(-.*)?"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Coordinator {{ $labels.instance }} does not answer."
      - alert: DualgapAllCoordinatorsDown
        expr: |
          max without (instance, pod) (up{job=~"dualgap.*", job!~"dualgap-serve(-.*)?"}) == 0
            or absent(up{job=~"dualgap.*", job!~"dualgap-serve(-.*)?"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator answers, so no model can be read or trained."
      - alert: DualgapNoLeader
        expr: max without (instance, pod) (dualgap_leader_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The cluster has no leader, so no round commits."
      - alert: DualgapNoQuorum
        expr: dualgap_state_readable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read the committed state. Check etcd and the servers."
      - alert: DualgapReadsRefused
        expr: |
          sum without (result) (rate(dualgap_version_reads_total{result="refused"}[2m]))
            / sum without (result) (rate(dualgap_version_reads_total[2m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of version reads."
      - alert: DualgapReadsSlow
        expr: histogram_quantile(0.99, rate(dualgap_version_read_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of version reads on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: DualgapMetadataNodeAbsent
        expr: max without (instance, pod) (dualgap_nodes{role="metadata", state="absent"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} metadata nodes do not answer. Restart them before the quorum is lost."
      - alert: DualgapServerAbsent
        expr: max without (instance, pod) (dualgap_nodes{role="server", state="absent"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers send no heartbeat. Restart or drain them."
      - alert: DualgapWorkerAbsent
        expr: max without (instance, pod) (dualgap_nodes{role="worker", state="absent"}) > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} workers send no heartbeat. Restart or drain them."
      - alert: DualgapWorkersAbsent
        expr: |
          sum without (instance, pod, state) (dualgap_nodes{role="worker", state="absent"})
            / sum without (instance, pod, state) (dualgap_nodes{role="worker", state!="draining"}) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the workers send no heartbeat."

  - name: dualgap-storage
    rules:
      - alert: DualgapBlobsMissing
        expr: max without (instance, pod) (dualgap_missing_blobs) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} blobs have no reachable replica. Restart absent servers with their disks."
      - alert: DualgapBlobsUnderReplicated
        expr: max without (instance, pod) (dualgap_under_replicated_blobs) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} blobs have too few replicas, and repair has not completed."
      - alert: DualgapServerDiskLow
        expr: min without (instance, pod) (dualgap_server_free_disk_bytes) < 10e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.node }} has {{ $value | humanize }}B of free disk space."
      - alert: DualgapServerDiskFull
        expr: max without (instance, pod) (dualgap_unwritable_servers) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} servers refuse new blobs. Check their disks, delete datasets or add servers."

  - name: dualgap-training
    rules:
      - alert: DualgapJobFailed
        expr: max without (instance, pod) (dualgap_job_state{state="failed"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "The newest job of model {{ $labels.model }} ended without a certificate."
      # A job that waits for other jobs has no such series.
      - alert: DualgapTrainingStalled
        expr: min without (instance, pod) (dualgap_job_commit_age_seconds) > 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The job of model {{ $labels.model }} has committed no round for {{ $value | humanizeDuration }}."
      # For daily retraining. Restrict the rule to the served models with {model=~"..."}.
      - alert: DualgapModelStale
        expr: min without (instance, pod) (dualgap_model_certified_age_seconds) > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certified version of {{ $labels.model }} is {{ $value | humanizeDuration }} old."
      # For hourly retraining: a model with 12 new certified versions in two days gets no more.
      - alert: DualgapHourlyModelStale
        expr: |
          min without (instance, pod) (dualgap_model_certified_age_seconds) > 3 * 3600
            and max without (instance, pod) (changes(dualgap_model_certified_version[2d])) >= 12
        labels: {severity: warning}
        annotations:
          summary: "The refreshes of {{ $labels.model }} stopped {{ $value | humanizeDuration }} ago."
      - alert: DualgapModelsOmitted
        expr: max without (instance, pod) (dualgap_omitted_models) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} models have no metrics. Delete unused models."

  - name: dualgap-serving
    rules:
      - alert: DualgapServingDown
        expr: up{job=~"dualgap-serve(-.*)?"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The serving process {{ $labels.instance }} does not answer."
      # The coordinators' metrics cannot show this, and the process stays ready.
      - alert: DualgapServedModelStale
        expr: dualgap_serve_refresh_failed == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot refresh its model. Check its log, and restart it after a restore."
      - alert: DualgapPredictionsFailing
        expr: rate(dualgap_serve_failed_requests_total[2m]) > rate(dualgap_serve_request_seconds_count[2m])
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses most requests. Check whether its version fits their rows."
