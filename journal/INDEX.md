# Index of decisions

`scripts/journal_index.py` writes this page. [Start here](README.md) if you are new. [The bugs](bugs/README.md) have their own.

- 0001 [Which libraries, and why they are pinned](0001-pinned-libraries.md)
- 0002 [How wide the margin is, and how it is drawn](0002-margin-width.md)
- 0003 [Who owns a pair](0003-who-owns-a-pair.md)
- 0004 [How deep the tiling goes](0004-depth.md)
- 0005 [The join](0005-the-join.md)
- 0006 [Segments on disk, and the embedded store](0006-segments-and-the-embedded-store.md)
- 0007 [The commit protocol](0007-the-commit-protocol.md)
- 0008 [The ledger on etcd](0008-the-ledger-on-etcd.md)
- 0009 [Carrying plans to nodes](0009-carrying-plans-to-nodes.md)
- 0010 [Where cells are placed](0010-placement.md)
- 0011 [The baseline](0011-the-baseline.md)
- 0012 [How much SQL a condition gets](0012-how-much-sql-a-condition-gets.md)
- 0013 [Speed on one machine](0013-speed-on-one-machine.md)
- 0014 [The steward](0014-the-steward.md)
- 0015 [Folding the log](0015-folding-the-log.md)
- 0016 [Sweeping and scrubbing](0016-sweeping-and-scrubbing.md)
- 0017 [Ledger members that return](0017-ledger-members-that-return.md)
- 0018 [Fuzzing](0018-fuzzing.md)
- 0019 [The simulation](0019-the-simulation.md)
- 0020 [Back-ups](0020-back-ups.md)
- 0021 [Faults on real machines](0021-faults-on-real-machines.md)
- 0022 [SQL on cells](0022-sql.md)
- 0023 [Admission, and stopping work](0023-admission-and-stopping-work.md)
- 0024 [Large answers and uploads](0024-large-answers-and-uploads.md)
- 0025 [Visits first, and fair turns](0025-visits-first-and-fair-turns.md)
- 0026 [Flight SQL, and progress bars](0026-flight-sql.md)
- 0027 [Sharing a query's cells among their replicas](0027-sharing-cells-among-replicas.md)
- 0028 [Saved results](0028-saved-results.md)
- 0029 [Wrong answers in SQL](0029-wrong-answers-in-sql.md)
- 0030 [Bounding the cost of SQL](0030-bounding-the-cost-of-sql.md)
- 0031 [The crowded night, on quiet machines: a miss](0031-the-crowded-night-missed.md)
- 0032 [Bytes on the wire, and the transport](0032-bytes-on-the-wire.md)
- 0033 [Pods, siblings, and cells that were placed too soon](0033-pods-and-siblings.md)
- 0034 [What grew with the cluster](0034-what-grew-with-the-cluster.md)
- 0035 [The visit's route](0035-the-visits-route.md)
- 0036 [Small queries first](0036-small-queries-first.md)
- 0037 [Fewer, larger requests](0037-fewer-larger-requests.md)
- 0038 [What a starved machine showed](0038-what-a-starved-machine-showed.md)
- 0039 [Sharing a join by the time spent](0039-sharing-a-join-by-time-spent.md)
- 0040 [FITS, VOTable and ECSV](0040-fits-votable-and-ecsv.md)
- 0041 [Exporting HATS](0041-exporting-hats.md)
- 0042 [TAP and ADQL](0042-tap-and-adql.md)
- 0043 [The HTTP port, cone search and xMatch](0043-the-http-port.md)
- 0044 [The console takes what the ledger knows](0044-the-console.md)
- 0045 [The crowded night's stalls](0045-the-crowded-nights-stalls.md)
- 0046 [Where a night's processor time goes](0046-where-the-processor-goes.md)
- 0047 [A quicker and steadier suite](0047-a-quicker-and-steadier-suite.md)
- 0048 [The final audit](0048-the-final-audit.md)
- 0049 [Three causes of a stall](0049-three-causes-of-a-stall.md)
- 0050 [A flood fills the gateway's core, not its queues](0050-a-flood-fills-the-gateways-core.md)
- 0051 [What the last read found](0051-what-the-last-read-found.md)
- 0052 [Only known SQL is allowed](0052-only-known-sql-is-allowed.md)
- 0053 [Millions of small segments](0053-millions-of-small-segments.md)
- 0054 [Garbage waits for a lull](0054-garbage-waits-for-a-lull.md)
- 0055 [Why the fault tests failed](0055-why-the-fault-tests-failed.md)
- 0056 [What a request may hold](0056-what-a-request-may-hold.md)
- 0057 [What a file means](0057-what-a-file-means.md)
- 0058 [The edges of matches, regions and windows](0058-edges-of-matches-regions-and-windows.md)
- 0059 [Files that change underfoot](0059-files-that-change-underfoot.md)
- 0060 [Doubt by default, stalled clients, and loads that could not finish](0060-doubt-and-leases.md)
- 0061 [What a table in memory means](0061-what-a-table-in-memory-means.md)
- 0062 [More wrong answers in SQL](0062-more-wrong-answers-in-sql.md)
- 0063 [Limits on what arrives](0063-limits-on-what-arrives.md)
- 0064 [A search from outside](0064-a-search-from-outside.md)
- 0065 [The loads of real pipelines, and what 9d90355 does under them](0065-the-loads-of-real-pipelines.md)
- 0070 [Which Raft library runs the ledger](0070-the-raft-library.md)
- 0071 [Why the ledger is safe with two old, damaged or empty disks](0071-why-the-ledger-is-safe.md)
- 0072 [How a member keeps, sends and serves its log](0072-the-log-of-a-member.md)
- 0073 [Simulating the members of the ledger](0073-simulating-the-members.md)
- 0074 [Moving a ledger from etcd's files](0074-moving-from-etcd.md)
- 0075 [The tests that touched etcd, and what became of each](0075-tests-that-touched-etcd.md)
- 0076 [The new ledger, measured against etcd](0076-the-ledger-measured.md)
- 0077 [What an independent review of the new ledger found](0077-the-review-of-the-ledger.md)
- 0078 [Remembering that a machine of the ledger was replaced](0078-remembering-a-replaced-machine.md)
- 0079 [Bounding a member's memory and disk](0079-what-a-member-may-be-made-to-hold.md)
- 0080 [How only one process at a time speaks for each member of the ledger](0080-one-process-for-each-member.md)
- 0085 [One rule for names in SQL: its design, and why it was put off](0085-one-rule-for-names.md)
- 0086 [Quotients in filters, and the types of ADQL's functions](0086-quotients-in-filters-and-adql.md)
- 0090 [What a table says of its positions is heeded](0090-what-a-table-says-of-its-positions.md)
- 0091 [A guessed id must lead back to its row](0091-a-guessed-id-leads-back-to-its-row.md)
- 0095 [Lines that are not rows](0095-lines-that-are-not-rows.md)
- 0096 [Missing numbers and padded ones in text files](0096-missing-and-padded-numbers.md)
- 0097 [As whom a bucket is reached](0097-whose-credentials.md)
- 0098 [Text outside ASCII in FITS](0098-text-outside-ascii-in-fits.md)
- 0100 [Receipts and answers that said what was not so](0100-receipts-that-said-what-was-not-so.md)
- 0101 [Following a catalog](0101-following-a-catalog.md)
- 0105 [The ledger's old formats are read in one place](0105-ledger-format-11.md)
- 0106 [A catalog's columns change without rewriting anything](0106-catalogs-that-change.md)
- 0107 [A batch replaces others in one version](0107-replacing-batches.md)
- 0110 [One wheel, with the package and the command](0110-one-wheel-with-the-command.md)
- 0111 [Checking the types of new Python files](0111-types-of-new-python.md)
- 0115 [An independent check of following, replacing, changing columns and the members of the ledger](0115-the-check-after-9d90355.md)
- 0116 [The audits and nights that were played before 9d90355](0116-the-nights-before-9d90355.md)
- 0120 [Small batches share a file, an entry and their calls](0120-groups-of-small-batches.md)
- 0121 [Reading the tail, and flushing it](0121-reading-and-flushing-the-tail.md)
- 0122 [The camera at its full rate, and what binds beyond it](0122-the-camera-at-its-full-rate.md)
- 0123 [At their full length, the loads miss most of their targets](0123-the-loads-at-full-length.md)
- 0130 [The records of older batches move to files](0130-keys-in-files.md)
- 0135 [Keeping many batches under way from one Python process](0135-submit.md)
- 0140 [Columns are cut into blocks, and a read chooses among them](0140-blocks.md)
- 0141 [How a block is compressed](0141-block-codecs.md)
- 0142 [Finding ids that are in no order](0142-finding-ids.md)
- 0143 [The gateway says how a segment is stored, and a merge compresses as it goes](0143-packing-by-roles.md)
- 0144 [Making compression cheap enough for loads](0144-a-faster-codec.md)
- 0145 [Look-ups and small matches, from end to end](0145-planning-reads-of-blocks.md)
- 0146 [An embedded store deletes replaced files while it stays open](0146-collecting-while-open.md)
- 0150 [Following the ledger without loading its leader](0150-following-the-ledger.md)
- 0151 [The members' tests on a crowded machine](0151-the-members-tests-under-load.md)
- 0155 [What the move from etcd checks before it deletes the old files](0155-what-the-move-checks.md)
- 0160 [A receipt can have any table that a match can](0160-the-tables-of-a-receipt.md)
- 0161 [A wide match moves the visit's rows, and not the catalog's](0161-spreading-wide-matches.md)
- 0165 [Lasting objects are settled before the commit, and numbered by it](0165-lasting-objects.md)
- 0166 [The ledger judges nearness to a few arcseconds](0166-how-near-is-near.md)
- 0167 [A group that keeps losing joins a queue in the ledger](0167-turns-for-objects.md)
- 0170 [Huge pages are for large allocations only, and the threads stay as they are](0170-huge-pages-and-threads.md)
- 0171 [What a visit costs, and where the rest of it goes](0171-what-a-visit-costs.md)
- 0172 [Vector instructions are chosen at run time, and change no bit of any answer](0172-vector-instructions.md)
- 0180 [A match with no store, and a DataFrame's index](0180-a-match-with-no-store.md)
- 0181 [Reading the files that archives and tools hand out](0181-ordinary-files.md)
- 0182 [Rows with no position](0182-rows-with-no-position.md)
- 0183 [Positions that are sexagesimal, nested or oddly named](0183-positions-in-other-forms.md)
- 0184 [Four more ways in which a text file was silently misread](0184-four-silent-misreadings.md)
- 0185 [Alerts in Avro](0185-alerts-in-avro.md)
- 0186 [Files and HATS over HTTP](0186-hats-over-http.md)
- 0190 [An independent check of the new ledger, grouped batches and old keys](0190-the-check-of-the-new-ledger.md)
- 0191 [Two tests of the audit that failed by chance](0191-two-tests-that-failed-by-chance.md)
- 0200 [How far a match with proper motion must look](0200-the-reach-of-moving-rows.md)
- 0201 [Declaring an epoch and a proper motion](0201-declaring-motion.md)
- 0202 [One fast or vague row must not widen everybody's search](0202-listing-the-outliers.md)
- 0203 [What a moving join costs](0203-what-a-moving-join-costs.md)
- 0204 [A join in SQL whose radius comes from a column](0204-a-radius-from-a-column.md)
- 0205 [Probabilities, and the density of their prior](0205-probabilities-and-their-density.md)
- 0206 [Groups whose chains cross any number of cells](0206-groups-in-rounds.md)
- 0210 [A backlog took a thread for each batch](0210-a-thread-for-each-batch.md)
- 0211 [What a small batch costs a gateway](0211-what-a-small-batch-costs-a-gateway.md)
- 0212 [A backlog waits in the client](0212-a-backlog-waits-in-the-client.md)
- 0213 [What grows with a catalog's age](0213-what-grows-with-age.md)
- 0220 [Nodes fetch excerpts of log segments, and do the flush themselves](0220-nodes-flush-and-fetch-excerpts.md)
- 0221 [Why the camera decayed over four minutes, and what is left](0221-why-the-camera-decayed.md)
- 0222 [Measurements are compressed in under half the time, and ranks lose to zstd](0222-cheaper-compression.md)
- 0230 [A match reads the rows near its own, and not their blocks](0230-reading-single-rows.md)
- 0231 [The deep field's cost was in its number of segments](0231-the-deep-fields-small-segments.md)
- 0232 [A group keeps a table that outgrows its room, and does not begin one that cannot fit](0232-tables-that-outgrow-their-room.md)
- 0233 [A count measures only the pairs near the edge of its radius](0233-counting-dense-fields.md)
- 0240 [Servers call each other in plain frames, on links that are opened ahead](0240-plain-frames-between-servers.md)
- 0241 [A node keeps its most crowded cells in the file cache](0241-the-bulge-is-read-ahead.md)
- 0242 [A slow call is not repeated on a node that is just as slow](0242-a-stall-must-not-feed-itself.md)
- 0243 [Ids that the other end can work out are not sent, and what a visit still costs](0243-fewer-bytes-for-a-visit.md)
- 0244 [An order goes first to the node that has lately been quickest](0244-choosing-an-order-s-first-node.md)
- 0250 [Leaving a gateway that answers but is slow](0250-leaving-a-slow-gateway.md)
- 0251 [A number for each call settles a doubt beside a drop](0251-a-doubt-beside-a-drop.md)
- 0270 [Long ids in ADQL's functions, and NaNs in filters](0270-long-ids-and-nans-in-arithmetic.md)
- 0271 [Owners and private spaces](0271-owners-and-private-spaces.md)
- 0272 [Sorts, groups and joins on disk](0272-statements-on-disk.md)
- 0273 [Full joins, lists, saved sides and partitions](0273-full-joins-lists-and-partitions.md)
- 0280 [Three silent wrong answers that had been left without a fix](0280-three-more-silent-misreadings.md)
- 0281 [Outer matches, the nearest with no radius, and conditions on both sides](0281-outer-unlimited-and-tested-matches.md)
- 0282 [RAND, LEFT JOIN with USING, and EXCEPT ALL](0282-three-forms-of-adql.md)
- 0283 [Kafka's offsets as keys](0283-offsets-as-keys.md)
- 0284 [Reading fewer partitions of HATS, and FITS columns faster](0284-hats-partitions-and-fits-columns.md)
- 0285 [A manual that says first what most people need](0285-the-manual.md)
- 0290 [The rebuilt engine on 100 machines](0290-a-hundred-machines.md)
- 0292 [On a quiet machine the camera keeps up, but some of its visits wait for seconds](0292-the-loads-on-a-quiet-machine.md)
- 0293 [What earlier builds did on 10 to 400 machines](0293-figures-of-earlier-builds.md)
- 0295 [An independent check of objects, owners, motion and the nodes' flush](0295-the-check-of-objects-and-owners.md)
- 0296 [Are the changed fault tests as strict as before?](0296-the-changes-to-fault-tests.md)
- 0300 [Slowness multiplied a small batch's calls on ninety nodes](0300-small-batches-on-ninety-nodes.md)
- 0310 [The camera stalls at a dense field whose reference rows are on other nodes](0310-why-the-camera-stalls.md)
- 0320 [Crowded cells go to fixed teams of nodes](0320-crowded-cells-go-to-fixed-teams.md)
- 0321 [Matching few rows against many waits for memory](0321-few-rows-against-many.md)
- 0330 [What had become slower than the release on one machine](0330-slower-than-the-release.md)
- 0331 [Searching for 32 rows in step made the join slower](0331-searching-in-step.md)
- 0332 [Loading and reading FITS waited for memory](0332-sorting-and-reading-in-the-cache.md)
- 0340 [Matching by sigma in a dense field](0340-sigma-in-a-dense-field.md)
- 0341 [Large statements on a release build](0341-large-statements-on-a-release-build.md)
- 0350 [One walk for all visitors, and a shorter `make test`](0350-one-walk-for-all-visitors.md)
- 0351 [Tests that failed on a busy machine](0351-tests-that-failed-on-a-busy-machine.md)
- 0360 [A newcomer reads the manual](0360-a-newcomer-reads-the-manual.md)
- 0370 [The audit on thirty real machines, again](0370-the-audit-on-thirty-real-machines.md)
- 0371 [Speed work that was taken out, for a fault that was not its own](0371-speed-work-taken-out-again.md)
- 0380 [The last check of every promise, on `bbd2c46b`](0380-the-last-check.md)
- 0381 [A reading of the last changes, and of the tests that they altered](0381-the-last-changes-and-their-tests.md)
- 0400 [Only the rows near a batch move between nodes](0400-only-the-rows-near-a-batch-move.md)
- 0401 [A match for the nearest few fetches only a few](0401-the-nearest-few-of-a-stray.md)
- 0410 [A full gateway keeps its rate](0410-a-full-gateway-keeps-its-rate.md)
- 0411 [A busy catalog's groups stay open](0411-one-group-for-a-patch.md)
- 0412 [The camera leaves a starved gateway and a slow disk sooner](0412-the-camera-under-faults.md)
- 0420 [One version for a batch and its objects](0420-one-version-for-a-batch-and-its-objects.md)
- 0421 [Why some tests failed now and then](0421-why-some-tests-failed-now-and-then.md)
- 0430 [A match reads strips of 32 rows](0430-narrow-strips.md)
- 0431 [Where a visit's time goes in a thin sky](0431-where-a-visit-s-time-goes.md)
- 0440 [Bringing a moving join under one and a half plain ones](0440-a-cheaper-moving-join.md)
- 0441 [Verifying groups](0441-verifying-groups.md)
- 0450 [Large statements in buckets](0450-large-statements-in-buckets.md)
- 0451 [Large statements beside a night, and with little memory](0451-large-statements-beside-a-night.md)
- 0460 [The README's first example failed after `pip install`](0460-installing-in-a-clean-environment.md)
- 0461 [Reading a FITS table side by side](0461-reading-fits-side-by-side.md)
- 0462 [What a commit costs, and two savings that were not taken](0462-what-a-commit-costs.md)
- 0463 [Is anything missing from the evidence for the new ledger?](0463-the-ledgers-evidence.md)
- 0464 [Trying the fixes of wrong answers that nobody else had tried](0464-trying-the-fixes-of-wrong-answers.md)
- 0470 [Fixed teams and the camera on 100 machines](0470-teams-on-a-hundred-machines.md)
- 0471 [A sender asks which of an order's nodes is free](0471-asking-which-node-is-free.md)
- 0472 [Two planted faults went uncaught](0472-two-planted-faults-went-uncaught.md)
- 0480 [The check of every promise, on `5cef2920` and `11b8bb52`](0480-the-check-of-11b8bb52.md)
- 0500 [When a leader of the ledger gives way](0500-when-a-leader-gives-way.md)
- 0501 [Checking the members again](0501-checking-the-members-again.md)
- 0510 [Locks that outlast a copy of the ledger's file](0510-locks-that-outlast-a-copy.md)
- 0511 [What a store and a back-up may delete](0511-what-may-be-deleted.md)
- 0520 [Only the ledger's record settles a call](0520-settling-a-call.md)
- 0521 [Format 12, and old entries' verdicts](0521-format-12.md)
- 0522 [Only the latest state may refuse a batch](0522-only-the-latest-state-refuses.md)
- 0530 [Old rows are weighed before they are converted](0530-old-rows-are-weighed-before-they-are-converted.md)
- 0531 [A condition's names are bound first, and its terms guard each other](0531-names-are-bound-before-terms-are-placed.md)
- 0532 [A prior leaves out the sky that was not observed](0532-the-density-of-a-small-field.md)
- 0540 [Reading a table as its writer meant it](0540-reading-a-table-as-it-was-meant.md)
- 0550 [When the steward gives way](0550-when-the-steward-gives-way.md)
- 0551 [A slow node in the steward's rounds](0551-a-slow-node-in-the-stewards-rounds.md)
- 0552 [Which segments are rid of a retraction](0552-which-segments-are-rid-of-a-retraction.md)
- 0560 [What the first fixes cost a visit](0560-what-the-first-fixes-cost.md)
- 0561 [A cancelled receipt in the simulation](0561-a-cancelled-receipt-in-the-simulation.md)
- 0570 [A restored store leaps over the numbers that were lost](0570-a-restore-leaps.md)
- 0571 [Files without a key are refused if they repeat the catalog's rows](0571-reruns-without-a-key.md)
- 0580 [A store parts from its snapshots at each write](0580-parting-at-each-write.md)
- 0590 [Real files, against astropy's reading](0590-real-files-against-astropy.md)
- 0600 [A result reads the same twice](0600-a-result-reads-the-same-twice.md)
- 0610 [A long turn for a batch that comes back](0610-a-long-turn-for-a-batch-that-comes-back.md)
- 0611 [Every role with every lasting fault](0611-every-role-with-every-lasting-fault.md)
- 0620 [A damaged ledger is mended into a new file](0620-mending-into-a-new-file.md)
- 0625 [What the later fixes cost a visit](0625-what-the-later-fixes-cost.md)
- 0626 [Some handovers in the simulation are late](0626-late-handovers-in-the-simulation.md)
- 0630 [Thorough sweeps remove the last bytes of retracted rows](0630-thorough-sweeps.md)
- 0640 [The latest state as a type](0640-the-latest-state-as-a-type.md)
- 0641 [What the ledger keeps of what has gone](0641-what-the-ledger-keeps-of-what-has-gone.md)
- 0642 [One charge for a batch](0642-one-charge-for-a-batch.md)
- 0650 [A large result reads the same twice, or fails](0650-a-large-result-reads-the-same-twice.md)
- 0651 [The last leads on files and clients](0651-the-last-leads-on-files.md)
- 0660 [Declared times stay text](0660-declared-times-stay-text.md)
- 0661 [A density that cannot be measured is asked for](0661-a-density-that-cannot-be-measured.md)
- 0670 [The verdict on each test that was made easier](0670-the-tests-that-were-made-easier.md)
- 0671 [Are this round's changes to fault tests as strict?](0671-checking-the-changed-fault-tests.md)
- 0672 [Fixes that had no test](0672-fixes-that-had-no-test.md)
- 0673 [Why some tests fail now and then](0673-why-some-tests-are-unsteady.md)
- 0680 [Settling the manual's contradictions](0680-settling-the-manuals-contradictions.md)
- 0681 [The promises that were softened](0681-the-promises-that-were-softened.md)
- 0682 [Overload, tried again on one machine](0682-overload-on-one-machine.md)
- 0683 [Checking the restored fault tests](0683-checking-the-restored-fault-tests.md)
- 0684 [A third search, and trying its fixes](0684-a-third-search-and-its-fixes.md)
- 0685 [What the third fixes cost a visit](0685-what-the-third-fixes-cost.md)
- 0686 [The audit of thirty machines, played to its end on one](0686-the-audit-of-thirty-on-one-machine.md)
- 0687 [The last check of every promise, on `ea8c941e`](0687-the-last-check.md)
- 0688 [A fourth search, and trying its fixes](0688-a-fourth-search-and-its-fixes.md)
- 0690 [A look for a file's rows holds until its commit](0690-a-look-holds-until-the-commit.md)
- 0691 [A result that has been saved is read from its table](0691-a-saved-result-is-read-from-its-table.md)
- 0700 [Free text only casts doubts](0700-free-text-only-casts-doubts.md)
- 0710 [A NaN is missing everywhere](0710-a-nan-is-missing.md)
- 0711 [A constant has its column's precision, and no comparison rounds](0711-a-constant-has-its-columns-precision.md)
- 0712 [A unit survives a product](0712-a-unit-survives-a-product.md)
- 0713 [A sparse catalog is counted in larger pixels](0713-the-density-of-a-sparse-catalog.md)
- 0720 [A table from another library is whole or refused](0720-input-is-whole-or-refused.md)
- 0721 [A folder's files are all listed, and are those that its log lists](0721-a-folders-files-are-those-that-its-log-lists.md)
- 0722 [Rows are the same whatever their types](0722-rows-are-the-same-whatever-their-types.md)
- 0723 [Only the store says where the Kafka example is](0723-only-the-store-says-where-a-consumer-is.md)
- 0724 [A dataset's rows carry their files' epochs](0724-a-datasets-rows-carry-their-epochs.md)
- 0730 [What is made from something private is private](0730-made-from-private-is-private.md)
- 0731 [No sign-in comes out of the browser's history](0731-no-sign-in-comes-out-of-the-history.md)
- 0732 [Whatever is read for a receipt is read in one place](0732-reading-for-a-receipt.md)
- 0733 [Parquet files tell pandas which integers have nulls](0733-long-ids-in-pandas.md)
- 0740 [A spare of the embedded ledger](0740-a-spare-of-the-embedded-ledger.md)
- 0741 [One machine at a time, where locks are local](0741-one-machine-where-locks-are-local.md)
- 0742 [Proving the packs that were never signed](0742-proving-unsigned-packs.md)
- 0743 [The ids of objects leap at a restore](0743-object-ids-leap.md)
- 0744 [Bytes that change and change back](0744-bytes-that-change-and-change-back.md)
- 0750 [Old formats are read once, by a frozen copy of the ledger](0750-old-formats-are-read-once.md)
- 0751 [Fields that can be added](0751-fields-that-can-be-added.md)
- 0752 [Fewer kinds of entry](0752-fewer-kinds-of-entry.md)
- 0760 [One build for all the tests, and a phase for those that time nothing](0760-one-build-for-the-tests.md)
- 0761 [The figures from before release 0.5](0761-figures-from-before-0-5.md)
- 0770 [Where the time goes at full size](0770-where-the-time-goes.md)
- 0771 [One mechanism for every load](0771-one-mechanism-for-every-load.md)
- 0780 [The gateway in parts](0780-the-gateway-in-parts.md)
- 0781 [One entry publishes, and verdicts are types](0781-one-entry-publishes.md)
- 0782 [Cheaper handshakes, and a sender that leaves its program some files](0782-handshakes-and-a-senders-links.md)
- 0783 [The rebuilt write path, timed against the release](0783-the-rebuilt-write-path-timed.md)
- 0784 [A proposal that slept through a rollback](0784-a-proposal-that-slept-through-a-rollback.md)
- 0790 [Testing the storage core against the release](0790-testing-the-storage-core-against-the-release.md)
- 0791 [An independent check of what users put in and get out](0791-what-users-put-in-and-get-out.md)
- 0792 [The promises, checked on the ledger's format 13](0792-the-promises-on-format-13.md)
- 0800 [Alarms come from what a gateway knows already](0800-alarms-from-what-a-gateway-knows.md)
- 0801 [A test that could not see its secret](0801-a-test-that-could-not-see-its-secret.md)
- 0802 [New secrets in two steps](0802-new-secrets-in-two-steps.md)
- 0810 [One admission, and groups that keep to one field](0810-one-admission.md)
- 0811 [A live batch passes a backlog](0811-a-live-batch-passes-a-backlog.md)
- 0812 [Pings that grew with the wait](0812-pings-that-grew-with-the-wait.md)
- 0820 [The gateway matches the tail](0820-the-gateway-matches-the-tail.md)
- 0821 [A head start for a group's matches](0821-a-head-start-for-a-groups-matches.md)
- 0830 [What a small batch costs on its way in and out](0830-what-a-small-batch-costs-on-its-way-in.md)
- 0831 [A camera's batch from Python](0831-a-cameras-batch-from-python.md)
- 0840 [Dialling that cannot feed itself](0840-dialling-that-cannot-feed-itself.md)
- 0841 [A flush that does its work once](0841-a-flush-that-does-its-work-once.md)
- 0842 [Log segments lie on teams, apart from their cells](0842-log-segments-lie-on-teams.md)
- 0850 [One budget for repeated calls](0850-one-budget-for-repeats.md)
- 0851 [A group's copies are made as a visit's are](0851-groups-take-the-visits-chain.md)
- 0852 [The bytes of a night, and fewer of them at its peak](0852-the-bytes-of-a-night.md)
- 0853 [What an idle server wakes for](0853-what-an-idle-server-wakes-for.md)
- 0860 [Visits do not split cells](0860-visits-do-not-split-cells.md)
- 0861 [A join greets one node](0861-a-join-greets-one-node.md)
- 0862 [Upkeep goes by what has changed](0862-upkeep-goes-by-what-has-changed.md)
- 0863 [Each node merges from its own queue](0863-each-node-merges-from-its-own-queue.md)
- 0864 [The leader has an allowance](0864-the-leader-has-an-allowance.md)
- 0865 [A design for small catalogs](0865-a-design-for-small-catalogs.md)
- 0870 [Rows straight to the nodes](0870-rows-straight-to-the-nodes.md)
- 0871 [The camera on real machines: two routes, and what binds next](0871-the-camera-on-real-machines.md)
- 0880 [What a link, a copy or a length hid](0880-what-a-link-or-a-copy-hides.md)
- 0881 [A proposal names its run](0881-a-proposal-names-its-run.md)
- 0882 [Late remarks without a second reading](0882-late-remarks-without-a-second-reading.md)
- 0883 [Refusals have subjects, and a token outlasts a new field](0883-refusals-have-subjects.md)
- 0884 [The spare tells damage from intent](0884-the-spare-tells-damage-from-intent.md)
- 0890 [A search of the new write path](0890-a-search-of-the-new-write-path.md)
- 0891 [The promises, checked on the new write path](0891-the-promises-on-the-new-write-path.md)
- 0892 [The fault tests that changed with the new write path](0892-the-changed-fault-tests.md)
- 0893 [The new write path, timed against the release](0893-the-new-write-path-timed.md)
- 0894 [Troubles, and the camera beside Q3C](0894-troubles-and-q3c-timed.md)
- 0900 [Marks and units pass by default](0900-marks-and-units-pass-by-default.md)
- 0901 [A radius for each galaxy](0901-a-radius-for-each-galaxy.md)
- 0910 [Hiding rows with tombstones](0910-hiding-rows-with-tombstones.md)
- 0911 [Looking up rows that race](0911-looking-up-rows-that-race.md)
- 0920 [Objects that move, and that a survey can seed](0920-objects-that-move.md)
- 0921 [Merging objects without rewriting their detections](0921-merging-objects.md)
- 0930 [What time it is](0930-what-time-it-is.md)
- 0931 [Retracting a prefix](0931-retracting-a-prefix.md)
- 0932 [Upgrading a rack at a time](0932-upgrading-a-rack-at-a-time.md)
- 0933 [Whom a slow visit waited for](0933-whom-a-slow-visit-waited-for.md)
- 0940 [A neighbour's log segment is seldom needed](0940-a-neighbours-log-is-seldom-needed.md)
- 0941 [The leader works in rounds](0941-the-leader-works-in-rounds.md)
- 0942 [A busy gateway makes larger groups](0942-a-busy-gateway-makes-larger-groups.md)
- 0943 [Following the ledger cheaply](0943-following-the-ledger-cheaply.md)
- 0944 [A served store tidies in the background](0944-a-served-store-tidies-in-the-background.md)
- 0950 [What a batch costs a gateway, and why no lasting stream](0950-what-a-batch-costs-a-gateway.md)
- 0951 [A busy gateway gives patches away](0951-a-busy-gateway-gives-patches-away.md)
- 0960 [Two lanes in the sender](0960-two-lanes-in-the-sender.md)
- 0970 [Small catalogs are coarse](0970-small-catalogs-are-coarse.md)
- 0971 [Sweeps go by what has changed](0971-sweeps-go-by-what-has-changed.md)
- 0972 [A thousand nodes, and ten years](0972-a-thousand-nodes-and-ten-years.md)
- 0973 [A large disk is sampled at a start](0973-a-large-disk-is-sampled-at-a-start.md)
- 0974 [A node's memory grows with queries](0974-why-a-nodes-memory-grew.md)
- 0980 [The camera and the night on a hundred machines](0980-a-hundred-machines.md)
- 0981 [The audit of thirty holds on real machines](0981-the-audit-of-thirty-holds.md)
- 0990 [A search of changing rows](0990-a-search-of-changing-rows.md)
- 0991 [The promises with changing rows, on `096d18cd` and `73fc4c7c`](0991-the-promises-with-changing-rows.md)
- 0992 [The fault tests that changed](0992-the-fault-tests-that-changed.md)
- 0993 [A new operator's trial](0993-a-new-operators-trial.md)
- 0994 [The third timing](0994-the-third-timing.md)
- 1000 [The tenfold night and ten cameras on a thousand machines](1000-a-thousand-machines.md)
- 1001 [A published HATS catalog is opened only where it is needed](1001-reading-a-published-catalog-in-part.md)
- 1002 [The audit, the camera and twelve large machines, on the final build](1002-the-last-runs-on-real-machines.md)
- 1010 [An id names one object](1010-an-id-names-one-object.md)
- 1011 [The last leads, and the real files again](1011-the-last-leads.md)
- 1020 [A busy gateway turns new patches away](1020-a-busy-gateway-turns-new-patches-away.md)
- 1030 [A hundred gateways follow the ledger](1030-a-hundred-gateways-follow-the-ledger.md)
- 1031 [A cold start of many gateways](1031-a-cold-start-of-many-gateways.md)
- 1040 [A backlog waits for its own flushes](1040-a-backlog-waits-for-its-own-flushes.md)
- 1041 [A closing window tells a paused reader from a slow line](1041-a-closing-window.md)
- 1042 [A flood that kept up](1042-a-flood-that-kept-up.md)
- 1043 [An alarm for the node that misses its copies](1043-an-alarm-for-the-node-that-misses-copies.md)
- 1050 [Keeping freed memory for a minute](1050-keeping-freed-memory.md)
- 1051 [A node's memory was its threads'](1051-idle-threads-end.md)
- 1052 [A flush splits no more than one of its visits would](1052-a-flush-splits-no-more-than-a-visit.md)
- 1060 [Regions in a receipt](1060-regions-in-a-receipt.md)
- 1070 [Where a consumer of Kafka is](1070-where-a-consumer-of-kafka-is.md)
- 1071 [Publishing rows to Kafka](1071-publishing-rows-to-kafka.md)
- 1080 [Looking for tests that fail by chance](1080-looking-for-tests-that-fail-by-chance.md)
- 1090 [A search of regions and streams](1090-a-search-of-regions-and-streams.md)
- 1091 [The last check of the promises, on `c2f384a8`](1091-the-last-check-of-the-promises.md)
- 1092 [The tests that changed between `5487fdfb` and `c2f384a8`](1092-the-tests-that-changed.md)
- 1093 [The fourth timing](1093-the-fourth-timing.md)
- 1094 [A newcomer's trial](1094-a-newcomers-trial.md)
- 1100 [Keeping the visit](1100-keeping-the-visit.md)
- 1101 [The tests that changed for release 0.7](1101-the-tests-that-changed-in-0-7.md)
- 1102 [What a tester found in the fixes to Kafka and to visits](1102-what-the-streams-tester-found.md)
- 1110 [What sees a hidden row](1110-what-sees-a-hidden-row.md)
- 1120 [Each rack has one vote on the time](1120-each-rack-has-one-vote-on-the-time.md)
- 1121 [An embedded store checks its clock](1121-an-embedded-store-checks-its-clock.md)
- 1122 [A copy knows that it is one](1122-a-copy-knows-that-it-is-one.md)
- 1130 [The commit decides whether an alert is new](1130-the-commit-decides-whether-an-alert-is-new.md)
- 1131 [A consumer's place is only a short cut](1131-a-place-is-only-a-short-cut.md)
- 1140 [What is known of a column travels with it](1140-what-is-known-of-a-column-travels.md)
- 1150 [A sketch of each file](1150-a-sketch-of-each-file.md)
- 1151 [Doubles that had 32 bits](1151-doubles-that-had-32-bits.md)
- 1160 [One queue for changes of objects and of rows](1160-one-queue-for-objects-and-rows.md)
- 1170 [Keeping room to free room](1170-room-to-free-room.md)
- [The scripts that had to be adapted](adapted-scripts.md)
- [Every call to the system was made to fail in turn](failing-every-call.md)
- [102,500 random statements with more types and forms](richer-random-statements.md)
- [The scripts of the bugs that stalled a cluster, run together](the-scripts-that-stalled.md)
