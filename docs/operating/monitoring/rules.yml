# Prometheus's rules for Skyweave. The table of alarms in docs/operating/operations.md says what to do about each.
#
# Every gateway reports on the whole cluster, so no rule adds up such a series. A node or a member is down
# if most gateways say so, and a count is the highest among the gateways that can serve.
groups:
  - name: skyweave
    rules:
      - record: job_node:skyweave_node_up:avg
        expr: avg by (job, node) (skyweave_node_up)
      - record: job_member:skyweave_ledger_member_up:avg
        expr: avg by (job, member) (skyweave_ledger_member_up)
      - record: job:skyweave_ledger_members_up:ratio
        expr: avg by (job) (job_member:skyweave_ledger_member_up:avg >= bool 0.5)
      - record: job:skyweave_endangered_segments:max
        expr: >-
          max by (job) (skyweave_endangered_segments and on (job, instance) skyweave_serving == 1)
      - record: job:skyweave_unreachable_segments:max
        expr: >-
          max by (job) (skyweave_unreachable_segments and on (job, instance) skyweave_serving == 1)
      - record: job_node:skyweave_free_bytes:min
        expr: min by (job, node) (skyweave_free_bytes)
      - record: job_node:skyweave_stored_bytes:max
        expr: max by (job, node) (skyweave_stored_bytes)

      - alert: SkyweaveNoQuorum
        expr: job:skyweave_ledger_members_up:ratio <= 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The ledger has no quorum, so nothing is answered."

      - alert: SkyweaveUnreachableSegments
        expr: job:skyweave_unreachable_segments:max > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Every copy of {{ $value }} segments is down. Wipe nothing."

      - alert: SkyweaveGatewayNotServing
        expr: skyweave_serving == 0 unless on (job) job:skyweave_ledger_members_up:ratio <= 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The gateway at {{ $labels.instance }} cannot serve. Its /healthz and its log say why."

      - alert: SkyweaveMergesDisagree
        expr: max by (job) (increase(skyweave_merges_disagreed_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Two nodes made different segments from the same rows. Test their memory."

      - alert: SkyweaveGatewayDown
        expr: up{job=~"skyweave.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The gateway at {{ $labels.instance }} cannot be scraped. It is down, or it refuses the token."

      - alert: SkyweaveNodeDown
        expr: job_node:skyweave_node_up:avg < 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is silent, or has the wrong disk."

      - alert: SkyweaveLedgerMemberDown
        expr: >-
          job_member:skyweave_ledger_member_up:avg < 0.5
          unless on (job) job:skyweave_ledger_members_up:ratio <= 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The ledger's member {{ $labels.member }} is not serving."

      - alert: SkyweaveEndangeredSegments
        expr: job:skyweave_endangered_segments:max > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} segments still lack copies."

      - alert: SkyweaveFaultyDisk
        expr: max by (job, node) (skyweave_disk_faulty) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of node {{ $labels.node }} refuses writes or stands still."

      - alert: SkyweaveTooFewRacks
        expr: >-
          max by (job) (skyweave_too_few_racks and on (job, instance) skyweave_serving == 1) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The nodes are in fewer than five racks."

      - alert: SkyweaveDiskNearlyFull
        expr: >-
          job_node:skyweave_free_bytes:min
          / (job_node:skyweave_free_bytes:min + job_node:skyweave_stored_bytes:max) < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has less than a fifth of its space free."

      - alert: SkyweaveDiskUnchecked
        expr: >-
          min by (job, node) (skyweave_unchecked_bytes) > 0
          and min by (job, node) (delta(skyweave_unchecked_bytes[10m])) >= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} makes no progress in checking its disk."

      - alert: SkyweaveLateBatches
        expr: >-
          max by (job) (skyweave_late_batches and on (job, instance) skyweave_serving == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} small batches of the last minute took over a second."

      - alert: SkyweaveSlowedCatalogs
        expr: >-
          max by (job) (skyweave_slowed_catalogs and on (job, instance) skyweave_serving == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The senders of {{ $value }} catalogs are held back until their segments are merged."

      - alert: SkyweaveScatteredSegments
        expr: max by (job) (skyweave_scattered_segments / skyweave_scattered_segments_limit) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Scattered segments are at {{ $value | humanizePercentage }} of their limit."

      - alert: SkyweaveUnmergeableSegments
        expr: max by (job) (skyweave_unmergeable_segments) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} segments could not be merged."

      - alert: SkyweaveMergesUnseen
        expr: max by (job) (increase(skyweave_merges_unseen_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Some merged segments are on no disk that answers."

      - alert: SkyweaveCollectionHeldUp
        expr: >-
          max by (job) (skyweave_held_up_seconds and on (job, instance) skyweave_serving == 1) > 1200
        labels: {severity: warning}
        annotations:
          summary: "A call has held up garbage collection for {{ $value | humanizeDuration }}."

      - alert: SkyweaveOverloaded
        expr: max by (job) (increase(skyweave_overloads_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Calls keep being refused as overloaded."

      - alert: SkyweaveStandIns
        expr: >-
          sum by (job, node) (increase(skyweave_copies_missed_total[2m]))
          > 0.25 * sum by (job, node) (increase(skyweave_copies_due_total[2m]))
          unless on (job, node) job_node:skyweave_node_up:avg < 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is up, but its copies keep going to stand-ins. It is slow or full."

      - alert: SkyweaveUnhealthy
        expr: min by (job) (skyweave_healthy) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some gateway has not found the cluster healthy for half an hour. Run skyweave health."
