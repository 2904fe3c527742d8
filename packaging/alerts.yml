# Example Prometheus alert rules. They expect a scrape job named "zinnia" for each node's
# operator_listen_address, with an interval of at most 15 s. Each runbook value is a section of
# docs/runbook.md. Check changes with: promtool check rules alerts.yml
groups:
  - name: zinnia-state
    rules:
      - alert: ZinniaDown
        expr: up{job="zinnia"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: The node does not answer., runbook: no-answer}
      - alert: ZinniaConflict
        expr: zinnia_state{state="CONFLICT"} == 1
        labels: {severity: page}
        annotations: {summary: Contradictory signatures have stopped writes., runbook: conflict}
      # A whole recovery can fit between two scrapes, and this alert still reports it.
      - alert: ZinniaKeysProvenFaulty
        expr: zinnia_proven_faulty_replicas > min_over_time(zinnia_proven_faulty_replicas[1h])
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replica keys are proven faulty."
          runbook: after-an-incident
      - alert: ZinniaExcluded
        expr: zinnia_state{state="EXCLUDED"} == 1
        labels: {severity: page}
        annotations: {summary: This replica's own key is proven faulty., runbook: excluded}
      - alert: ZinniaNoQuorum
        expr: zinnia_state{state="NO_QUORUM"} == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: Too few replicas are reachable or voting., runbook: no_quorum}
      - alert: ZinniaEpochChangeSlow
        expr: sum without (state) (zinnia_state{state=~"RECOVERING|RECONFIGURING"}) == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: An epoch change has not finished., runbook: recovering}
      - alert: ZinniaSyncingSlow
        expr: zinnia_state{state="SYNCING"} == 1
        for: 10m
        labels: {severity: page}
        annotations: {summary: The node has not caught up or its storage fails., runbook: syncing}
      # Observers never sign, so give them a scrape job with another name.
      - alert: ZinniaNotSigning
        expr: zinnia_signing{job="zinnia"} == 0 and ignoring (state) zinnia_state{state="ACTIVE"} == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: The replica follows the log but does not vote., runbook: active}

  - name: zinnia-health
    rules:
      - alert: ZinniaFinalityDelayed
        expr: zinnia_finality_delayed == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "Saved transfers do not become final. Replicas are down, or the log has forked."
          runbook: active
      - alert: ZinniaCheckpointOld
        expr: zinnia_checkpoint_age_seconds > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No checkpoint has been certified for {{ $value | humanizeDuration }}."
          runbook: active
      - alert: ZinniaPeersUnreachable
        expr: zinnia_unreachable_replicas > (zinnia_committee_size - zinnia_committee_quorum) / 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas are unreachable, over half of what the quorum tolerates."
          runbook: no_quorum
      - alert: ZinniaCommitLatencyHigh
        expr: histogram_quantile(0.99, rate(zinnia_commit_latency_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: Blocks take over 1 s from proposal to commit., runbook: active}
      - alert: ZinniaLinkOnTcp
        expr: zinnia_link_uses_udp == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "UDP to bank {{ $labels.bank }} does not work. Open the peer port for UDP."
          runbook: active
      - alert: ZinniaDiskFilling
        expr: predict_linear(zinnia_disk_free_bytes[1h], 24 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: The data disk will be full within a day., runbook: disk-full}
      - alert: ZinniaDiskLow
        expr: zinnia_disk_free_bytes < 20 * 1024 ^ 3
        labels: {severity: page}
        annotations:
          summary: "The data disk has {{ $value | humanize1024 }}B free."
          runbook: disk-full
      - alert: ZinniaArchiveFailing
        expr: increase(zinnia_storage_archive_failures_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: The archive is unavailable or returns wrong data., runbook: disk-full}
      - alert: ZinniaPaymentIndexIncomplete
        expr: zinnia_payment_index_missing_blocks > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The payment index lacks {{ $value }} blocks, so the node prepares none."
          runbook: payment-index
      - alert: ZinniaPaymentIndexMemory
        expr: zinnia_payment_index_memory_bytes > 0.6 * zinnia_payment_index_memory_limit_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The payment index nears its memory limit, at which lookups become slower.
          runbook: payment-index
      - alert: ZinniaHeapShort
        expr: zinnia_heap_required_bytes > 0.9 * zinnia_heap_limit_bytes or rate(zinnia_heap_overflow_bytes_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: The heap is too small for the node's state., runbook: heap}
      - alert: ZinniaUpgradePending
        expr: zinnia_upgrade_pending == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The node does not sign until it has the approved release; see docs/upgrade.md.
      - alert: ZinniaStorageCorruption
        expr: zinnia_storage_corruptions_total > 0
        labels: {severity: ticket}
        annotations: {summary: The node found corrupt data on its disk., runbook: corrupt-or-lost-disk}
