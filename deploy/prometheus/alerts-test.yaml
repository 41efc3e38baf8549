# promtool test rules deploy/prometheus/alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 30s
tests:
  - name: one origin that is cut off raises no alarm about the fleet
    interval: 30s
    input_series:
      - {series: 'up{job="tidemark", cluster="c", instance="a"}', values: 1x10}
      - {series: 'tidemark_origin_leader{cluster="c", instance="a"}', values: 1x10}
      - {series: 'tidemark_origin_in_touch{cluster="c", instance="a"}', values: 1x10}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="live"}', values: 100x10}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="loading"}', values: 20x10}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="b", state="live"}', values: 0x10}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="b", state="silent"}', values: 120x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 5m, exp_samples: []}
  - name: a certificate that only the origins hear of runs out, during an upgrade that is no alarm yet
    interval: 30s
    input_series:
      - {series: 'tidemark_fleet_expiring_certificates{cluster="c", instance="a"}', values: 1x10}
      - {series: 'tidemark_fleet_nodes{cluster="c", instance="a", release="0.2.0"}', values: 90x10}
      - {series: 'tidemark_fleet_nodes{cluster="c", instance="a", release="0.3.0"}', values: 10x10}
    promql_expr_test:
      - expr: count by (alertname, alertstate) (ALERTS)
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidemarkCertificateExpiring", alertstate="firing"}', value: 1}
          - {labels: '{alertname="TidemarkMixedReleases", alertstate="pending"}', value: 1}
  - name: two subscribers in a hundred go silent
    interval: 30s
    input_series:
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="live"}', values: 98x10}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="silent"}', values: 2x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="TidemarkFleetStale"}', value: 1}]
  - name: a late feed raises one alarm, and one that only a restarted origin doubts raises none
    interval: 30s
    input_series:
      - {series: 'tidemark_origin_in_touch{cluster="c", instance="a"}', values: 1x10}
      - {series: 'tidemark_origin_in_touch{cluster="c", instance="b"}', values: 1x10}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="live"}', values: 5000x10}
      - {series: 'tidemark_feed_lag_seconds{cluster="c", instance="a", feed="late"}', values: 10+30x10}
      - {series: 'tidemark_feed_lag_seconds{cluster="c", instance="b", feed="late"}', values: 10+30x10}
      - {series: 'tidemark_feed_lag_seconds{cluster="c", instance="a", feed="well"}', values: 0.1x10}
      - {series: 'tidemark_feed_lag_seconds{cluster="c", instance="b", feed="well"}', values: Inf Inf Inf Inf Inf}
    promql_expr_test:
      - expr: count by (alertname, feed) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="TidemarkFeedLate", feed="late"}', value: 1}]
  - name: every origin is down, so none of their metrics is there
    interval: 30s
    input_series:
      - {series: 'up{job="tidemark", cluster="c", instance="a"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="TidemarkNoLeader"}', value: 1}]
  - name: an origin that is cut off silences no alarm
    interval: 1m
    input_series:
      - {series: 'tidemark_origin_in_touch{cluster="c", instance="a"}', values: 1x70}
      - {series: 'tidemark_origin_in_touch{cluster="c", instance="b"}', values: 0x70}
      - {series: 'tidemark_last_build_stopped{cluster="c", instance="a"}', values: 1x70}
      - {series: 'tidemark_last_build_stopped{cluster="c", instance="b"}', values: 0x70}
      - {series: 'tidemark_rollout_age_seconds{cluster="c", instance="a"}', values: 4000x70}
      - {series: 'tidemark_rollout_age_seconds{cluster="c", instance="b"}', values: 0x70}
      - {series: 'tidemark_fleet_outdated_subscribers{cluster="c", instance="a"}', values: 1x70}
      - {series: 'tidemark_fleet_outdated_subscribers{cluster="c", instance="b"}', values: 0x70}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="loading"}', values: 1x70}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="b", state="loading"}', values: 0x70}
      - {series: 'tidemark_fleet_relays{cluster="c", instance="a", state="behind"}', values: 1x70}
      - {series: 'tidemark_fleet_relays{cluster="c", instance="b", state="behind"}', values: 0x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="TidemarkBuildStopped"}', value: 1}
          - {labels: '{alertname="TidemarkRolloutStuck"}', value: 1}
          - {labels: '{alertname="TidemarkOutdated"}', value: 1}
          - {labels: '{alertname="TidemarkSubscribersNotLive"}', value: 1}
          - {labels: '{alertname="TidemarkRelaysDown"}', value: 1}
  - name: a subscriber's problem raises one alarm, though only the origins are scraped
    interval: 1m
    input_series:
      - {series: 'tidemark_origin_in_touch{cluster="c", instance="a"}', values: 1x70}
      - {series: 'tidemark_fleet_verdict{cluster="c", instance="a"}', values: 1x70}
      - {series: 'tidemark_fleet_problem_nodes{cluster="c", instance="a", role="subscriber"}', values: 1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="TidemarkNodeProblem"}', value: 1}
  - name: a warning that has no rule of its own still raises an alarm
    interval: 1m
    input_series:
      - {series: 'tidemark_origin_in_touch{cluster="c", instance="a"}', values: 1x70}
      - {series: 'tidemark_fleet_verdict{cluster="c", instance="a"}', values: 1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="TidemarkCheckFails"}', value: 1}
  - name: a lasting warning hides neither a delayed erasure nor an origin's bad link
    interval: 1m
    input_series:
      - {series: 'tidemark_origin_in_touch{cluster="erasure", instance="a"}', values: 1x70}
      - {series: 'tidemark_fleet_verdict{cluster="erasure", instance="a"}', values: 1x70}
      - {series: 'tidemark_set_aside_records{cluster="erasure", instance="a"}', values: 1x70}
      - {series: 'tidemark_erasure_delays{cluster="erasure", instance="a"}', values: 1x70}
      - {series: 'tidemark_origin_in_touch{cluster="link", instance="a"}', values: 1x70}
      - {series: 'tidemark_fleet_verdict{cluster="link", instance="a"}', values: 1x70}
      - {series: 'tidemark_set_aside_records{cluster="link", instance="a"}', values: 1x70}
      - {series: 'tidemark_fleet_problem_nodes{cluster="link", instance="a", role="origin"}', values: 1x70}
      - {series: 'tidemark_origin_in_touch{cluster="neither", instance="a"}', values: 1x70}
      - {series: 'tidemark_fleet_verdict{cluster="neither", instance="a"}', values: 1x70}
      - {series: 'tidemark_set_aside_records{cluster="neither", instance="a"}', values: 1x70}
      - {series: 'tidemark_erasure_delays{cluster="neither", instance="a"}', values: 0x70}
      - {series: 'tidemark_fleet_problem_nodes{cluster="neither", instance="a", role="origin"}', values: 0x70}
    promql_expr_test:
      - expr: count by (cluster) (ALERTS{alertname="TidemarkCheckFails", alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{cluster="erasure"}', value: 1}
          - {labels: '{cluster="link"}', value: 1}
  - name: the loss of every relay is critical, and a cluster that has none raises nothing
    interval: 30s
    input_series:
      - {series: 'tidemark_origin_in_touch{cluster="c", instance="a"}', values: 1x10}
      - {series: 'tidemark_fleet_relays{cluster="c", instance="a", state="live"}', values: 0x10}
      - {series: 'tidemark_fleet_relays{cluster="c", instance="a", state="silent"}', values: 6x10}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="live"}', values: 400x10}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="behind"}', values: 4600x10}
      - {series: 'tidemark_origin_in_touch{cluster="small", instance="b"}', values: 1x10}
      - {series: 'tidemark_fleet_relays{cluster="small", instance="b", state="live"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, cluster, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidemarkNoRelays", cluster="c", severity="critical"}', value: 1}
          - {labels: '{alertname="TidemarkFleetStale", cluster="c", severity="critical"}', value: 1}
  - name: a large healthy table hides nothing of a small one
    interval: 30s
    input_series:
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="live"}', values: 5000x10}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="live", table="ids"}', values: 1x10}
      - {series: 'tidemark_fleet_subscribers{cluster="c", instance="a", state="behind", table="ids"}', values: 3x10}
      - {series: 'tidemark_version_age_seconds{cluster="c", instance="a"}', values: 60x10}
      - {series: 'tidemark_version_age_seconds{cluster="c", instance="a", table="ids"}', values: 200000x10}
    promql_expr_test:
      - expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidemarkFleetStale", table="ids"}', value: 1}
          - {labels: '{alertname="TidemarkTableOld", table="ids"}', value: 1}
  - name: of two tables on a full host, the one that grows is named
    interval: 30s
    input_series:
      - {series: 'tidemark_fleet_short_of_memory_subscribers{cluster="c", instance="a", table="caps"}', values: 2x10}
      - {series: 'tidemark_fleet_short_of_memory_subscribers{cluster="c", instance="a", table="users"}', values: 2x10}
      - {series: 'tidemark_table_size_bytes{cluster="c", instance="a", table="caps"}', values: 1000000000+100000000x10}
      - {series: 'tidemark_table_size_bytes{cluster="c", instance="a", table="users"}', values: 9000000000x10}
      - {series: 'tidemark_table_max_size_bytes{cluster="c", instance="a", table="caps"}', values: 1500000000x10}
    promql_expr_test:
      - expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="TidemarkHostsShortOfMemory", table="caps"}', value: 1}
          - {labels: '{alertname="TidemarkHostsShortOfMemory", table="users"}', value: 1}
          - {labels: '{alertname="TidemarkTableFillsHosts", table="caps"}', value: 1}
          - {labels: '{alertname="TidemarkTableNearLimit", table="caps"}', value: 1}
  - name: groups are away only if no origin that is in touch hears their servers
    interval: 30s
    input_series:
      - {series: 'tidemark_origin_in_touch{cluster="c", instance="a"}', values: 1x40}
      - {series: 'tidemark_origin_in_touch{cluster="c", instance="b"}', values: 0x40}
      - {series: 'tidemark_placed_groups{cluster="c", instance="a", state="unanswered", table="ids"}', values: 4x40}
      - {series: 'tidemark_placed_groups{cluster="c", instance="a", state="unanswered", table="caps"}', values: 0x40}
      - {series: 'tidemark_placed_groups{cluster="c", instance="b", state="unanswered", table="caps"}', values: 64x40}
      - {series: 'tidemark_placed_servers{cluster="c", instance="a", state="silent", table="ids"}', values: 3x40}
      - {series: 'tidemark_placed_servers{cluster="c", instance="a", state="healthy", table="caps"}', values: 3x40}
    promql_expr_test:
      - expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="TidemarkGroupsAway", table="ids"}', value: 1}
          - {labels: '{alertname="TidemarkTableServerProblem", table="ids"}', value: 1}
