# A new operator's trial

Can someone who has only the manual upgrade a cluster, replace its secrets, watch it and set a retention while a camera sends?
A model tried, without reading the source or the tests. All four could be done. **None of 90,909 batches failed, and every checked answer was right.**
One expectation was missed: a night with no fault fired an alarm.

Each cluster was local, with five nodes, gateways and members in five racks. Up to five clusters shared eight cores of a machine whose load average was
70 to 270, so waits say little. The load was `skyweave bench camera --scale 0.05 --columns 20 --fields 20`, with 5 light curves and 1 query a second.
It sent 40 batches a second, and 100 in the one run that says so. The rate and the columns were cut to save disk.

| during the run | seconds | batches | failed |
|---|--:|--:|--:|
| two real builds: three racks up, back again, all five up, `finish`, all within 5 s | 330 | 13,230 | 0 |
| the same with 9 s between racks, and then an old rack after `finish`; 100 a second | 170 | 17,010 | 0 |
| the same rehearsed with `SKYWEAVE_ACT_OLDER`, and the last rack killed | 100 | 4,158 | 0 |
| two tokens revoked, and `rotate`; the camera had the old token and authority | 80 | 3,213 | 0 |
| `retire`; the camera had a new token and both authorities | 90 | 3,780 | 0 |
| a node and a member killed and started; a retention on another catalog | 540 | 21,735 | 0 |
| no fault, under Prometheus | 690 | 27,783 | 0 |

## What held

- **Upgrading.** Half-way, `finish` exited with 5 and named the old servers. It also refused while a rack was dead, and was safe to run twice. The old client worked after it.
  An old node then exited, and an old gateway failed `/healthz`.
- **Secrets.** After `rotate`, all four pairs of old or new token and authority worked on all five gateways, on both ports. After `retire`, the old tokens and the old authority failed on all of them.
  The one member that was tried refused a gateway's old certificate and took the new. No file was the same as before.
- **Revoking**, by id and by the token itself, stopped the next call on both ports of all five gateways. Another token of that user went on. A revoked token stayed so after `rotate`.
- **Alarms.** All 28 rules were evaluated without error. `SkyweaveNodeDown` and `SkyweaveLedgerMemberDown` fired within 90 s of the kill, with the right labels, and cleared within 31 s of the start.
- **Retention** of 43 s took three batches one by one, each within about 15 s of its time. `--at` still gave their rows until `--keep-versions` had passed, and then `NotFound`.
  Zones and a batch's own time gave the right versions. Times before the catalog or in the future, 0 days and another user's token were refused clearly.
  Set on a camera's catalog after its run, it retracted 21,736 batches and kept all 554,454 objects. The nodes went from 563 to 144 MiB within four minutes.

## What did not

These are faults or rough edges of the product. None is fixed here.

1. **`SkyweaveStandIns` fired on the night with no fault.** It was pending from about a minute in, and fired ten minutes later. It was pending on the other watched cluster too, before the kill and after the restart.
   The rule asks only for one stand-in in every two minutes. The overload probably made nodes slow, so the alarm may be true. It needs a run on a quiet machine, and perhaps a share of the copies as its threshold.
   `SkyweaveLateBatches` was pending for 90 s of that night, whose slowest batch took 3.7 s.
2. **`health --check` passes with a node and a gateway dead**, once the node's copies have been made again. That took under 30 s with a local cluster's `--repair-after`. It fits the definition of healthy,
   but it was the upgrade's only check between racks, so an operator could go on with servers that had never come back.
3. An old member that is started after `finish` keeps running, is not among `absent_ledger_members`, and logs no warning. `status` then says "the ledger has level 2, but the upgrade cannot be finished".
   Whether it does harm was not examined. The old gateway's `/healthz` says only that it "has not yet found the ledger and the nodes", though its log and its calls give the reason.
4. With an old rack just killed, `finish` named only its gateway, as too old. It named the silent node and member only once the gateway had left the list.
5. An old `authority.pem` gives `invalid peer certificate: BadSignature); try again`. That advice cannot help.

## What changed in the manual

| page | where it misled |
|---|---|
| [upgrading](../docs/operating/upgrading.md) | Step 4 relied on `health` alone. It said that `finish` names the servers in the way, and that the old release cannot serve afterwards, with nothing about an old member |
| [security](../docs/operating/security.md) | The rotation left out Prometheus and the operator's own token, the errors of a client that missed a step, and local clusters. It did not say that a token's id goes to standard error |
| the same | It said that connections opened with an old certificate are closed. After `retire`, Prometheus with the old authority got 401 and no TLS error, so its connections seem to have stayed open. The sentence now speaks of the caller's certificate |
| [monitoring](../docs/operating/monitoring.md) | It did not say which port to list, or where a local cluster shows it. After `retire` every scrape failed until the token was replaced |
| [operations](../docs/operating/operations.md#alarms) | It now says that overload can fire `SkyweaveStandIns` |
| [versions](../docs/concepts/versions.md) | It did not say how a date alone or a bare year is read |

## Not tried

- Systemd, several machines, and copying secrets to them one at a time. A local cluster's servers share one folder.
- That a node refuses old certificates. `curl` failed differently with old and new ones, which proves too little. Nor was the closing of a server's open connections seen directly.
- Restoring the back-up after `finish`, upgrading an embedded store, and the `gateway/revoked` file.
- Grafana, Alertmanager, the other alarms, and a night long enough for the rules that wait 15 or 30 minutes.
- A retention on the catalog to which a camera is still sending, and the camera's full 110 columns.
