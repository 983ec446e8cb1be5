# Tests of alerts.yml, for `promtool test rules`. There is one sample per minute, and each condition
# begins in minute 10. An alert must be silent just before its delay ends, and fire then.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'zinc_flux_audit_violations{job="zinc-flux", instance="a"}', values: 0x9 2x30 }
    alert_rule_test:
      - { alertname: ZincFluxAuditViolation, eval_time: 9m }
      - alertname: ZincFluxAuditViolation
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, job: zinc-flux }
            exp_annotations: { summary: "The latest audit has 2 failed checks" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_halted_links{job="zinc-flux", instance="a"}', values: 0x9 2x30 }
    alert_rule_test:
      - { alertname: ZincFluxLinkHalted, eval_time: 9m }
      - alertname: ZincFluxLinkHalted
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, job: zinc-flux }
            exp_annotations: { summary: "2 links are halted; run zinc-flux salvage" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_blocked_regions{job="zinc-flux", instance="a"}', values: 0x9 2x30 }
    alert_rule_test:
      - { alertname: ZincFluxRegionBlocked, eval_time: 10m }
      - alertname: ZincFluxRegionBlocked
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical, job: zinc-flux }
            exp_annotations: { summary: "2 regions are not serving" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_unhosted_regions{job="zinc-flux", instance="a"}', values: 0x9 2x30 }
    alert_rule_test:
      - { alertname: ZincFluxRegionWithoutHost, eval_time: 10m }
      - alertname: ZincFluxRegionWithoutHost
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical, job: zinc-flux }
            exp_annotations: { summary: "No host runs the physics of 2 regions" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_overloaded_regions{job="zinc-flux", instance="a"}', values: 0x9 2x30 }
    alert_rule_test:
      - { alertname: ZincFluxRegionOverloaded, eval_time: 11m }
      - alertname: ZincFluxRegionOverloaded
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux }
            exp_annotations: { summary: "2 regions tick below 90% of their rate" }

  - interval: 1m
    input_series:
      - series: 'zinc_flux_cluster_overload_commands_per_second{job="zinc-flux", instance="a", region="7", caller="gateway"}'
        values: _x10 300000x30
    alert_rule_test:
      - { alertname: ZincFluxCommandOverload, eval_time: 10m }
      - alertname: ZincFluxCommandOverload
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, region: "7", caller: gateway }
            exp_annotations: { summary: "Commands of gateway overload region 7" }

  - interval: 1m
    input_series:
      - { series: 'up{job="zinc-flux", instance="a"}', values: 1x40 }
      - { series: 'zinc_flux_cluster_nodes{job="zinc-flux", instance="a"}', values: 3x9 stale }
    alert_rule_test:
      - { alertname: ZincFluxDirectoryUnavailable, eval_time: 10m }
      - alertname: ZincFluxDirectoryUnavailable
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical, job: zinc-flux }
            exp_annotations: { summary: "No node leads the directory; audits and healing have stopped" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_audit_missing_regions{job="zinc-flux", instance="a"}', values: 0x9 2x30 }
    alert_rule_test:
      - { alertname: ZincFluxAuditIncomplete, eval_time: 14m }
      - alertname: ZincFluxAuditIncomplete
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux }
            exp_annotations: { summary: "Regions do not report to audits" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_audit_timestamp_seconds{job="zinc-flux", instance="a"}', values: 0x40 }
    alert_rule_test:
      - { alertname: ZincFluxAuditStale, eval_time: 10m }
      - alertname: ZincFluxAuditStale
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux }
            exp_annotations: { summary: "The latest audit is 11m 0s old" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_down_nodes{job="zinc-flux", instance="a"}', values: 0x9 2x30 }
    alert_rule_test:
      - { alertname: ZincFluxNodeDown, eval_time: 11m }
      - alertname: ZincFluxNodeDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux }
            exp_annotations: { summary: "2 nodes do not report" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_crash_looping_nodes{job="zinc-flux", instance="a"}', values: 0 1 1 0x6 1x30 }
    alert_rule_test:
      - { alertname: ZincFluxNodeCrashLoop, eval_time: 2m }
      - { alertname: ZincFluxNodeCrashLoop, eval_time: 11m }
      - alertname: ZincFluxNodeCrashLoop
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux }
            exp_annotations: { summary: "1 nodes keep crashing" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_zone_exposed_groups{job="zinc-flux", instance="a"}', values: 0x9 7x30 }
    alert_rule_test:
      - { alertname: ZincFluxZoneExposed, eval_time: 19m }
      - alertname: ZincFluxZoneExposed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux }
            exp_annotations: { summary: "7 groups might not survive the loss of a rack" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_ready{job="zinc-flux", instance="a"}', values: 1x9 0x30 }
    alert_rule_test:
      - { alertname: ZincFluxNodeNotReady, eval_time: 14m }
      - alertname: ZincFluxNodeNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "a has not caught up, or is isolated" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_under_replicated_regions{job="zinc-flux", instance="a"}', values: 0x9 2x30 }
    alert_rule_test:
      - { alertname: ZincFluxUnderReplicated, eval_time: 11m }
      - alertname: ZincFluxUnderReplicated
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux }
            exp_annotations: { summary: "2 regions lack a healthy replica" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_throttled_links{job="zinc-flux", instance="a"}', values: 0x9 2x30 }
    alert_rule_test:
      - { alertname: ZincFluxLinkThrottled, eval_time: 19m }
      - alertname: ZincFluxLinkThrottled
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux }
            exp_annotations: { summary: "2 links limit their outflow" }

  # Each tick of a slow receiver frees the link for a moment.
  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_throttled_links{job="zinc-flux", instance="a"}', values: 0x9 1 1 1 0 1 1 0 0 1 1 0 0x9 }
    alert_rule_test:
      - { alertname: ZincFluxLinkThrottled, eval_time: 19m }
      - alertname: ZincFluxLinkThrottled
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux }
            exp_annotations: { summary: "1 links limit their outflow" }
      - { alertname: ZincFluxLinkThrottled, eval_time: 23m }

  # Five minutes of throttling, and a later burst, raise no alert.
  - interval: 1m
    input_series:
      - { series: 'zinc_flux_cluster_throttled_links{job="zinc-flux", instance="a"}', values: 0x9 1x4 0x4 1 0x9 }
    alert_rule_test:
      - { alertname: ZincFluxLinkThrottled, eval_time: 20m }
      - { alertname: ZincFluxLinkThrottled, eval_time: 22m }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_failed_ticks_total{job="zinc-flux", instance="a"}', values: 0x9 1x30 }
    alert_rule_test:
      - { alertname: ZincFluxTickFailures, eval_time: 9m }
      - alertname: ZincFluxTickFailures
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "Physics on a panics or times out" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_refused_host_records_total{job="zinc-flux", instance="a"}', values: 0x9 1x30 }
    alert_rule_test:
      - { alertname: ZincFluxHostRecordRefused, eval_time: 9m }
      - alertname: ZincFluxHostRecordRefused
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "a has refused a corrupt record of a host" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_sync_seconds_total{job="zinc-flux", instance="a"}', values: 0+1x9 109+100x30 }
      - { series: 'zinc_flux_syncs_total{job="zinc-flux", instance="a"}', values: 0+1000x40 }
    alert_rule_test:
      - { alertname: ZincFluxSlowDisk, eval_time: 14m }
      - alertname: ZincFluxSlowDisk
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "A sync on a takes 100ms" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_http_responses_total{job="zinc-flux", instance="a", status="200"}', values: 0+600x40 }
      - { series: 'zinc_flux_http_responses_total{job="zinc-flux", instance="a", status="503"}', values: 0x9 600+600x30 }
    alert_rule_test:
      - { alertname: ZincFluxRequestsRefused, eval_time: 14m }
      - alertname: ZincFluxRequestsRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "a refuses requests" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_http_responses_total{job="zinc-flux", instance="a", status="429"}', values: 0x9 600+600x30 }
    alert_rule_test:
      - { alertname: ZincFluxRequestsRefused, eval_time: 14m }
      - alertname: ZincFluxRequestsRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "a refuses requests" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_overloaded_requests_total{job="zinc-flux", instance="a"}', values: 0x9 600+600x30 }
    alert_rule_test:
      - { alertname: ZincFluxRequestsRefused, eval_time: 14m }
      - alertname: ZincFluxRequestsRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "a refuses requests" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_certificate_expiry_timestamp_seconds{job="zinc-flux", instance="a"}', values: 4200x40 }
      - { series: 'zinc_flux_certificate_expiring{job="zinc-flux", instance="a"}', values: 0x9 1x30 }
    alert_rule_test:
      - { alertname: ZincFluxCertificateExpiring, eval_time: 9m }
      - alertname: ZincFluxCertificateExpiring
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "The certificate of a expires in 1h 0m 0s" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_config_valid{job="zinc-flux", instance="a"}', values: 1x9 0x30 }
    alert_rule_test:
      - { alertname: ZincFluxConfigInvalid, eval_time: 11m }
      - alertname: ZincFluxConfigInvalid
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "a could not start again with its files" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_damaged_blobs_total{job="zinc-flux", instance="a"}', values: 0x9 1x30 }
    alert_rule_test:
      - { alertname: ZincFluxBlobDamaged, eval_time: 9m }
      - alertname: ZincFluxBlobDamaged
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "a found damage in a pack file" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_peer_refused_connections_total{job="zinc-flux", instance="a"}', values: 0x9 1+1x30 }
    alert_rule_test:
      - { alertname: ZincFluxPeerRefused, eval_time: 14m }
      - alertname: ZincFluxPeerRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux, instance: a }
            exp_annotations: { summary: "Peer handshakes with a fail" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_archive_late{job="zinc-flux", instance="a"}', values: 0x9 1x30 }
    alert_rule_test:
      - { alertname: ZincFluxArchiveLate, eval_time: 9m }
      - alertname: ZincFluxArchiveLate
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, job: zinc-flux }
            exp_annotations: { summary: "The archive's recovery point is older than three intervals" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_archive_dropped_entries{job="zinc-flux", instance="a"}', values: 0x9 1x30 }
    alert_rule_test:
      - { alertname: ZincFluxArchiveGap, eval_time: 9m }
      - alertname: ZincFluxArchiveGap
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, job: zinc-flux }
            exp_annotations: { summary: "The archive has lost history of accounts; run zinc-flux archive list" }

  - interval: 1m
    input_series:
      - { series: 'zinc_flux_archive_gaps{job="zinc-flux", instance="a"}', values: 0x9 1x30 }
    alert_rule_test:
      - { alertname: ZincFluxArchiveGap, eval_time: 9m }
      - alertname: ZincFluxArchiveGap
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, job: zinc-flux }
            exp_annotations: { summary: "The archive has lost history of accounts; run zinc-flux archive list" }
