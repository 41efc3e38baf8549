# Alert rules for Tidemark. Each has an entry in docs/runbook.md.
# They expect one scrape job named "tidemark" for each cluster, with a "cluster" label on its targets.
# Every origin reports on the whole fleet, so fleet rules listen to the best-informed one.
# One that is cut off knows nothing new, so a rule that takes the least leaves it out.
# An alert about a named table has its "table" label. One about the default table has none.
groups:
  - name: tidemark-origins
    rules:
      - alert: TidemarkNoLeader
        expr: |
          count by (cluster) (up{job="tidemark"})
            unless on (cluster) (tidemark_origin_leader == 1 and tidemark_origin_in_touch == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No origin leads a majority, so no write is saved.
          runbook: docs/runbook.md#tidemarknoleader
      - alert: TidemarkOriginMissing
        expr: max by (cluster) (tidemark_fleet_ready_origins) < max by (cluster) (tidemark_fleet_origins)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value }} origins are ready. Losing another stops writes.
          runbook: docs/runbook.md#tidemarkoriginmissing
      - alert: TidemarkOriginProblem
        expr: max without (table) (tidemark_origin_problem) == 1 and tidemark_ready == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Origin {{ $labels.instance }} reports a problem with its disk or its table.
          runbook: docs/runbook.md#tidemarkoriginproblem
  - name: tidemark-table-servers
    rules:
      - alert: TidemarkGroupsAway
        expr: >-
          min by (cluster, table) (tidemark_placed_groups{state="unanswered"}
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No table server answers for {{ $value }} groups, so their increments wait.
          runbook: docs/runbook.md#tidemarkgroupsaway
      - alert: TidemarkTableServerProblem
        expr: >-
          min by (cluster, table, state) (tidemark_placed_servers{state!="healthy"}
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} table servers are {{ $labels.state }}."
          runbook: docs/runbook.md#tidemarktableserverproblem
  - name: tidemark-fleet
    rules:
      - alert: TidemarkFleetStale
        expr: |
          max by (cluster, table) (
            sum by (cluster, table, instance) (tidemark_fleet_subscribers{state="live"})
              / (sum by (cluster, table, instance) (tidemark_fleet_subscribers{state!="loading"}) > 0)
          ) < 0.99
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of subscribers are known to be within 5 seconds of the log.
          runbook: docs/runbook.md#tidemarkfleetstale
      - alert: TidemarkSubscribersNotLive
        expr: >-
          min by (cluster, table, state) (tidemark_fleet_subscribers{state!~"live|diverged"}
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} subscribers are {{ $labels.state }}."
          runbook: docs/runbook.md#tidemarksubscribersnotlive
      - alert: TidemarkDiverged
        expr: max by (cluster, table) (tidemark_fleet_subscribers{state="diverged"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} subscribers differ from the origins and refuse some reads."
          runbook: docs/runbook.md#tidemarkdiverged
      - alert: TidemarkRelaysDown
        expr: >-
          min by (cluster) (max by (cluster, instance)
          (sum by (cluster, instance, table) (tidemark_fleet_relays{state!="live"}))
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} relays are silent or behind."
          runbook: docs/runbook.md#tidemarkrelaysdown
      - alert: TidemarkNoRelays
        expr: >-
          max by (cluster, table) (tidemark_fleet_relays{state="live"}
          and on (cluster, instance) tidemark_origin_in_touch == 1) == 0
          and on (cluster, table) max by (cluster, table) (tidemark_fleet_relays) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No relay is live, so the origins feed the subscribers themselves.
          runbook: docs/runbook.md#tidemarknorelays
  - name: tidemark-data
    rules:
      - alert: TidemarkFeedLate
        expr: >-
          min by (cluster, table, feed) (tidemark_feed_lag_seconds
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The feed {{ $labels.feed }} is up to {{ $value | humanizeDuration }} behind, and so is every read.
          runbook: docs/runbook.md#tidemarkfeedlate
      - alert: TidemarkSourceSilent
        expr: min by (cluster, table) (max by (cluster, table, instance) (tidemark_source_silence_seconds)) > 300
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A source has not written for {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#tidemarksourcesilent
      - alert: TidemarkRecordsSetAside
        expr: max by (cluster, table) (tidemark_set_aside_records) > 0
        labels: {severity: warning}
        annotations:
          summary: Feeds could not use {{ $value }} records, which wait to be replayed or dismissed.
          runbook: docs/runbook.md#tidemarkrecordssetaside
      - alert: TidemarkHostsShortOfMemory
        expr: min by (cluster, table) (tidemark_fleet_short_of_memory_subscribers) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} subscribers have under a fifth of their memory cap left."
          runbook: docs/runbook.md#tidemarkhostsshortofmemory
      - alert: TidemarkTableFillsHosts
        expr: >-
          max by (cluster, table) (delta(tidemark_table_size_bytes[10m]) > tidemark_table_size_bytes / 1000) > 1e6
          and min by (cluster, table) (tidemark_fleet_short_of_memory_subscribers) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            The table {{ $labels.table }} has grown by {{ $value | humanize }}B in ten minutes,
            on hosts that are nearly full.
          runbook: docs/runbook.md#tidemarktablefillshosts
      - alert: TidemarkTableNearLimit
        expr: min by (cluster, table) (tidemark_table_size_bytes / tidemark_table_max_size_bytes) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The table takes {{ $value | humanizePercentage }} of its limit of size.
          runbook: docs/runbook.md#tidemarktablenearlimit
      - alert: TidemarkTableOld
        expr: min by (cluster, table) (tidemark_version_age_seconds) > 36 * 3600
        labels: {severity: warning}
        annotations:
          summary: The live table was built {{ $value | humanizeDuration }} ago.
          runbook: docs/runbook.md#tidemarktableold
      - alert: TidemarkBuildStopped
        expr: >-
          min by (cluster, table) (tidemark_last_build_stopped
          and on (cluster, instance) tidemark_origin_in_touch == 1) == 1
        labels: {severity: warning}
        annotations:
          summary: The newest build was vetoed or rolled back before it reached the fleet.
          runbook: docs/runbook.md#tidemarkbuildstopped
      - alert: TidemarkRolloutStuck
        expr: >-
          min by (cluster, table) (tidemark_rollout_age_seconds
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 3600
        labels: {severity: warning}
        annotations:
          summary: A rollout has been going for {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#tidemarkrolloutstuck
      - alert: TidemarkOutdated
        expr: >-
          min by (cluster, table) (tidemark_fleet_outdated_subscribers
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} subscribers are left on an old version."
          runbook: docs/runbook.md#tidemarkoutdated
  - name: tidemark-nodes
    rules:
      - alert: TidemarkDiskLow
        expr: tidemark_disk_free_bytes / tidemark_disk_total_bytes < 0.1 or tidemark_disk_problem == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} is nearly full, or broken.
          runbook: docs/runbook.md#tidemarkdisklow
      - alert: TidemarkNodeProblem
        expr: >-
          max by (cluster, role) (tidemark_fleet_problem_nodes{role!="origin"}
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.role }}s report a problem."
          runbook: docs/runbook.md#tidemarknodeproblem
      - alert: TidemarkCertificateExpiring
        expr: max by (cluster) (tidemark_fleet_expiring_certificates) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes need a new certificate."
          runbook: docs/runbook.md#tidemarkcertificateexpiring
      - alert: TidemarkMixedReleases
        expr: count by (cluster) (max by (cluster, release) (tidemark_fleet_nodes)) > 1
        for: 7d
        labels: {severity: warning}
        annotations:
          summary: The nodes have run {{ $value }} releases for a week.
          runbook: docs/runbook.md#tidemarkmixedreleases
      # The verdict does not say why, so what has no rule of its own is named too: no other alert may hide it.
      - alert: TidemarkCheckFails
        expr: >-
          (min by (cluster, table) (tidemark_fleet_verdict
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 0
          unless on (cluster, table)
          ALERTS{alertname=~"Tidemark.+", alertname!="TidemarkCheckFails", alertstate="firing"}
          unless on (cluster) ALERTS{alertstate="firing",
          alertname=~"Tidemark(NoLeader|Origin.+|RelaysDown|NodeProblem|CertificateExpiring)"})
          or (min by (cluster, table) (tidemark_erasure_delays
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 0)
          or (max by (cluster) (tidemark_fleet_problem_nodes{role="origin"}
          and on (cluster, instance) tidemark_origin_in_touch == 1) > 0
          unless on (cluster) ALERTS{alertname=~"TidemarkOrigin(Problem|Missing)", alertstate="firing"})
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "`tidemark check` has failed for an hour, over something that no other alert covers."
          runbook: docs/runbook.md#tidemarkcheckfails
