# What the move from etcd checks before it deletes the old files

The move runs once, and then deletes the only other copy. [The review](0077-the-review-of-the-ledger.md) left two ways in which it could lose acknowledged entries.

## A stale conversion

A converted log has a higher term than any of etcd's, so it always looks newer. If the old build ran again after an interrupted move, only the labels of the members on which it had run
showed that. A person who cleared just those members removed the evidence.

| option | verdict |
|---|---|
| convert again by itself whenever old files end later | No. The first conversion may have served, and then both sides have acknowledged writes |
| make the old build refuse the folders at the first pledge | No. It would take away the way back from a move that stalls |
| **record the end of the old files in the log's base** | Chosen. It travels with every copy and snapshot, so it lasts as long as the conversion does |

A cold start waits if any member's old files end later than the founder's log has recorded, and such a member does not join a running ledger either. It deletes nothing, and its log gives both remedies.
What is recorded is the latest end of all that were compared, and not the founder's. Otherwise a member that was outvoted, and had a longer tail, would wait for a person for no reason.

The first version compared with a founder that had converted nothing yet, so no move could begin. The existing schedules showed that at once.

## A damaged database

etcd's database has no checksums. Digests find damage only at a moment that two members share, and need a third to say whose it is. So each member now checks its own files first.

| damage | what shows it |
|---|---|
| an entry's bytes | the entry's own checksum |
| its position | etcd stores each revision twice |
| a key, or its prefix | every key must be of a known kind. Only a second head with entries beside it means a second cluster |
| the checkpoint's position, which no checksum covers | the state begins with its own position |
| a page's count or lengths, which would drop keys | a page has no gaps, and a branch names the first key of each of its pages |
| a missing revision | none may be missing since the last compaction |
| a missing entry | etcd's log has an append that must have succeeded |
| the note of the last applied request | the revision must lie between the least and the most that the log's requests can have made |

Positions cannot be checked for gaps, because every query took a revision too. Rebuilding the database from the log would be exact, but the log of any member that has restarted begins at a copy.
So `agreement.rs` uses only what is sure without the earlier state: an append succeeds or fails by the position of the entry before it.

A note that is too high was a loss that the review had not seen. The last entries were skipped, and the member's digests agreed with all the others', for they stopped earlier.

**A wrong guess.** I took the list of keys from the ledger's code, and it passed on the archive of 9d90355. On the new archive of 5aa71dc, every member counted as damaged: a returning member
wrote `skyweave-launcher/barrier`. No cluster whose members had ever restarted would have moved. A check for damage needs an aged fixture as much as a damaged one, so that archive has snapshots,
a compaction, a member that runs on a copy, and one with `etcd.previous`. `tests/cluster/earlier_cluster.py` made it.

**What is left.** Damage that keeps a page well formed, to entries that are older than the member's own log, is found only by the digests. A third archive, of 9d90355, has a log that filled two files and lost the first after a snapshot. It moved whole at the first try.

## A site's own etcd

It was moved once by hand. Five nodes and a gateway of 9d90355 used a separate etcd under `--ledger-prefix`, and lived `tests/backup/history.py`. The old build's back-up was restored into a new cluster
with the same secrets. Every version, match and receipt was the same, and the old keys were still known.
