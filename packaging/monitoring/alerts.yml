# Prometheus alerting rules for daemons that run with --metrics. Name this file under rule_files.
groups:
  - name: lanternhouse-node
    rules:
      - alert: LanternhouseDown
        expr: up{job="lanternhouse"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The daemon does not answer. See its log.
      - alert: LanternhouseUnhealthy
        expr: lanternhouse_healthy == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The daemon is unwell. 'lanternhouse status' says why.

  - name: lanternhouse-relay
    rules:
      - alert: LanternhouseRelayUnlisted
        expr: lanternhouse_relay_listed == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The roster does not have this relay up. 'lanternhouse status' says why.
      - alert: LanternhouseRelayPastQuota
        expr: lanternhouse_relay_past_quota == 1
        labels: {severity: warning}
        annotations:
          summary: The relay has used its quota, and goes on carrying traffic since it may be a guard.
      - alert: LanternhouseRelayOverloaded
        expr: rate(lanternhouse_relay_handshakes_refused_total[10m]) > 0.05 * rate(lanternhouse_relay_handshakes_total[10m])
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The relay refuses circuits for lack of processor, memory or bandwidth.

  - name: lanternhouse-host
    rules:
      - alert: LanternhouseServiceUnreachable
        expr: lanternhouse_service_reachable == 0 and lanternhouse_service_standing_by == 0 and lanternhouse_service_retired == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A visit would not reach this host. 'lanternhouse status' says why.
      - alert: LanternhouseSigningKeysExpire
        expr: lanternhouse_service_signing_keys_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: The signing keys last under a week. Make more with 'lanternhouse service sign'.

  - name: lanternhouse-network
    rules:
      - alert: LanternhouseNetworkUnusable
        expr: lanternhouse_network_usable == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Too few guards or directories are up for a visit.
      - alert: LanternhouseRosterStopped
        expr: changes(lanternhouse_roster_height[5m]) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No new entry comes. 'lanternhouse network status' at an authority says why.
      - alert: LanternhouseAuthorityOutOfTouch
        expr: lanternhouse_authority_out_of_touch > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This authority does not hear another. 'lanternhouse status' says which.
      - alert: LanternhouseArcsWithoutQuorum
        expr: lanternhouse_network_arcs_without_quorum > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Some services' directories are too few. Ask their operators to bring them back.
      - alert: LanternhouseRelaysLost
        expr: lanternhouse_network_relays_up < 0.8 * max_over_time(lanternhouse_network_relays_up[6h])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A fifth of the relays have gone within six hours.
      - alert: LanternhouseNetworkNearlyFull
        expr: lanternhouse_network_load_bytes_per_second > ignoring(class) 0.7 * lanternhouse_network_capacity_bytes_per_second{class="visible"}
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The network carries over 70% of what it can. It needs more relays.
      - alert: LanternhouseTestVisitsFail
        expr: sum without(outcome) (increase(lanternhouse_test_visits_total{outcome="served"}[15m])) <= 0.9 * sum without(outcome) (increase(lanternhouse_test_visits_total[15m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A tenth of this authority's test visits fail, or none can be made.
      - alert: LanternhouseTestVisitsSlow
        expr: histogram_quantile(0.95, rate(lanternhouse_test_visit_seconds_bucket[30m])) > 5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: One test visit in twenty waits over 5 s.
