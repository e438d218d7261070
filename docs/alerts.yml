# Prometheus alert rules. They expect one job, "coppice", that scrapes every node of one cluster.
# runbook.md describes each problem.
groups:
  - name: coppice
    rules:
      - alert: CoppiceUnavailable
        expr: max by (kind) (coppice_cluster_problems{kind=~"(DIRECTORY|GROUPS)_UNAVAILABLE"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The cluster has the problem {{ $labels.kind }}."}
      - alert: CoppiceRequestsFailing
        expr: max by (kind) (coppice_cluster_problems{kind=~"REQUESTS_FAILING|OVERLOADED"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The cluster has the problem {{ $labels.kind }}."}
      - alert: CoppiceDegraded
        expr: >-
          max by (kind) (coppice_cluster_problems{
          kind!~"(DIRECTORY|GROUPS)_UNAVAILABLE|REQUESTS_FAILING|OVERLOADED"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The cluster has the problem {{ $labels.kind }}."}
      - alert: CoppiceHealthUnknown
        expr: absent(coppice_cluster_problems)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node can be scraped."}
      - alert: CoppiceNodeNotReady
        expr: up{job="coppice"} == 0 or coppice_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready."}
      - alert: CoppiceQueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(coppice_query_duration_seconds_bucket[5m]))) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of queries is {{ $value | humanizeDuration }}."}
      - alert: CoppiceWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(coppice_write_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of writes is {{ $value | humanizeDuration }}."}
      - alert: CoppiceWritesShed
        expr: sum(rate(coppice_writes_shed_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanize }} write requests per second are refused."}
