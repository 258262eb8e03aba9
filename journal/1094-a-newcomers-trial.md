# A newcomer's trial

## The question

Can somebody who has only the manual install Skyweave, run a night, and upgrade what release 0.5 stored?
This trial followed the README and `docs/` of `d5be3a00`, without reading the code. It used two installations, each in a new virtual environment with Python 3.11.
One was a wheel of a commit from an hour earlier, which had no regions yet. The other was `pip install git+URL` of `d5be3a00`.
The machine was overloaded throughout, so the trial says nothing about speed.

## What worked

| what was done | installed from | result |
|---|---|---|
| The README's examples, from the first match to `serve` | the wheel | Every output was as shown. The console's page loaded, and TAP counted the stored rows |
| `skyweave kafka consume --help`, and nine bad configurations | the wheel, with the extra `kafka` | Each mistake gave one line that named it, and exit code 2 |
| All of [Running a night](../docs/guides/night.md), on a local cluster of five nodes | the wheel | Every output was as shown, after only the two substitutions that the page gives |
| Upgrading the store and the cluster in `tests/upgrade/written-by-1bbd0934.tar.xz` | the wheel | In each, all 220 recorded questions about a catalog at a version gave the recorded number of rows, or `NotFound` where that was recorded. An old key gave its receipt, and a new detection joined an old object |
| Restoring that archive's back-up | the wheel | It was restored at the recorded version |
| [Rehearsing an upgrade](../docs/operating/upgrading.md#rehearsing-on-one-machine) a rack at a time | the wheel | `status` and `finish` said what the page says |
| The README's examples again | git, which took 14 minutes with ten jobs | Every output was as shown. `kafka consume` said that its extra was missing |
| [Regions and sky maps](../docs/guides/regions.md), on an embedded store and on a cluster | git | Every output was as shown |
| [Reading HATS](../docs/guides/hats.md#reading) | both | `verify` accepted the match, a cone had as many rows as in the stored copy, and a catalog with a missing partition was refused |

## What did not

No wrong answer and no lost row was seen. These smaller things were found in the product, and are not mended here:

- **A query converts a store of release 0.5.** One `skyweave search --count` on a fresh copy added a checkpoint and five entries to its ledger, and took it from 40 packs to 23. It printed nothing about that, in either installation.
  By the manual, the old release then refuses the store. The changelog said that the first write converts it, so a reader would think that looking is safe.
- A misspelt argument under `[match]` in a Kafka configuration is reported in Python's words, as `Match.__init__() got an unexpected keyword argument 'fnd'`.
- A Kafka configuration that is refused for a wrong setting can leave a new, empty store behind.
- The archive's cluster has no secrets, so `cluster up` fails on it with the advice to copy them. `skyweave secrets DIR/secrets --host 127.0.0.1` makes new ones, and the cluster then starts.
  A real cluster has its secrets, so this meets only those who use the archive by hand.

## What was mended in the manual

- The changelog and both pages on upgrading now say to copy an old store before opening it.
- The table in *Changing it* said that an upgrade is only a restart if the protocol and the format are the same. It now leads to the upgrade a rack at a time, as does the changelog's first line.
- *Upgrading* said that the first opening copies every pack. Of the 40 packs of release 0.5, 18 stayed byte for byte, so it now says that only of packs of an earlier format.
- *Installing* named the extras, but did not say how to ask for one with a wheel or a git URL. With pip 23, the form `skyweave[kafka] @ git+URL` needs a host in the URL, even if that is a `file:` one.
- The README did not say that its four first commands are only for a clone, or that `serve` keeps running. Its table lacked regions and upgrading.
- *Running a night* did not say that its Python examples share one interpreter.
- The comparison gave one degree as the widest radius, though a radius from a column may be ten. The table of errors lacked `Cancelled`, and the glossary lacked the ledger's level.
- The architecture listed the promise about private tables twice, and said that a gateway keeps nothing but TAP's jobs, though it also holds sets of regions and log segments.

## What was not tried

No Kafka broker was used, and nothing was installed by `make build`. The old release itself was not run, so its refusal of a converted store was not seen.
Only the numbers of rows of the upgraded data were compared, and not their values. The HATS catalog was one that Skyweave had exported, and was read from a disk.
