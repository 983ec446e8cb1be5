# Example alert rules. docs/monitoring.md gives the response to each.
groups:
  - name: zinc-flux
    rules:
      - alert: ZincFluxAuditViolation
        expr: max by (job) (zinc_flux_audit_violations) > 0
        labels: { severity: critical }
        annotations: { summary: "The latest audit has {{ $value }} failed checks" }

      - alert: ZincFluxLinkHalted
        expr: max by (job) (zinc_flux_cluster_halted_links) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} links are halted; run zinc-flux salvage" }

      - alert: ZincFluxRegionBlocked
        expr: max by (job) (zinc_flux_cluster_blocked_regions) > 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} regions are not serving" }

      - alert: ZincFluxRegionWithoutHost
        expr: max by (job) (zinc_flux_cluster_unhosted_regions) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No host runs the physics of {{ $value }} regions" }

      - alert: ZincFluxRegionOverloaded
        expr: max by (job) (zinc_flux_cluster_overloaded_regions) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} regions tick below 90% of their rate" }

      - alert: ZincFluxCommandOverload
        expr: max by (job, region, caller) (zinc_flux_cluster_overload_commands_per_second)
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Commands of {{ $labels.caller }} overload region {{ $labels.region }}" }

      - alert: ZincFluxDirectoryUnavailable
        expr: count by (job) (up{job="zinc-flux"}) unless count by (job) (zinc_flux_cluster_nodes)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No node leads the directory; audits and healing have stopped" }

      - alert: ZincFluxAuditIncomplete
        expr: min by (job) (zinc_flux_audit_missing_regions) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Regions do not report to audits" }

      - alert: ZincFluxAuditStale
        expr: time() - max by (job) (zinc_flux_audit_timestamp_seconds) > 600
        labels: { severity: warning }
        annotations: { summary: "The latest audit is {{ $value | humanizeDuration }} old" }

      - alert: ZincFluxArchiveLate
        expr: max by (job) (zinc_flux_archive_late) > 0
        labels: { severity: warning }
        annotations: { summary: "The archive's recovery point is older than three intervals" }

      # The first series rises while the archiver is down, and the second once it has returned.
      - alert: ZincFluxArchiveGap
        expr: >
          max by (job) (zinc_flux_archive_dropped_entries) > 0
          or delta(max by (job) (zinc_flux_archive_gaps)[1h:1m]) > 0
        labels: { severity: critical }
        annotations: { summary: "The archive has lost history of accounts; run zinc-flux archive list" }

      - alert: ZincFluxNodeDown
        expr: max by (job) (zinc_flux_cluster_down_nodes) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} nodes do not report" }

      # The gauge stays raised for a minute after a node's second crash, so two crashes fire nothing.
      - alert: ZincFluxNodeCrashLoop
        expr: max by (job) (zinc_flux_cluster_crash_looping_nodes) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} nodes keep crashing" }

      - alert: ZincFluxNodeNotReady
        expr: zinc_flux_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has not caught up, or is isolated" }

      - alert: ZincFluxUnderReplicated
        expr: max by (job) (zinc_flux_cluster_under_replicated_regions) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} regions lack a healthy replica" }

      - alert: ZincFluxZoneExposed
        expr: max by (job) (zinc_flux_cluster_zone_exposed_groups) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} groups might not survive the loss of a rack" }

      # Each tick of a slow receiver resets the gauge, which must not reset the delay.
      - alert: ZincFluxLinkThrottled
        expr: max by (job) (max_over_time(zinc_flux_cluster_throttled_links[3m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} links limit their outflow" }

      - alert: ZincFluxTickFailures
        expr: increase(zinc_flux_failed_ticks_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "Physics on {{ $labels.instance }} panics or times out" }

      - alert: ZincFluxHostRecordRefused
        expr: increase(zinc_flux_refused_host_records_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has refused a corrupt record of a host" }

      - alert: ZincFluxSlowDisk
        expr: rate(zinc_flux_sync_seconds_total[5m]) / rate(zinc_flux_syncs_total[5m]) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}" }

      - alert: ZincFluxRequestsRefused
        expr: sum by (job, instance) (rate(zinc_flux_http_responses_total{status=~"429|503"}[5m])) > 1
          or rate(zinc_flux_overloaded_requests_total[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} refuses requests" }

      - alert: ZincFluxCertificateExpiring
        expr: zinc_flux_certificate_expiry_timestamp_seconds - time() and zinc_flux_certificate_expiring == 1
        labels: { severity: warning }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}" }

      - alert: ZincFluxConfigInvalid
        expr: zinc_flux_config_valid == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} could not start again with its files" }

      - alert: ZincFluxBlobDamaged
        expr: increase(zinc_flux_damaged_blobs_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} found damage in a pack file" }

      - alert: ZincFluxPeerRefused
        expr: increase(zinc_flux_peer_refused_connections_total[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Peer handshakes with {{ $labels.instance }} fail" }
