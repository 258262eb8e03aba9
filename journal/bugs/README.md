# Index of bugs

`scripts/journal_index.py` writes this page.

Each bug has a file, which says how it showed, what caused it, how it was fixed, which test shows it
and what the fix cost. A paragraph headed "Independent check" says what someone else did to try to
break the fix. A fix without one has been checked only by its author and its test.

## Open, with a test that is expected to fail

- [Batches in a crowd each scan all radii](batches_in_a_crowd_each_scan_all_radii.md)
- [Column that 0.6 widened still drops its floats](column_that_06_widened_still_drops_its_floats.md)
- [Copy from before the upgrade reuses versions and ids](copy_from_before_the_upgrade_reuses_versions_and_ids.md)
- [Correction that fits the quota is denied](correction_that_fits_the_quota_is_denied.md)
- [Each corrected galaxy costs a scan of all radii](each_corrected_galaxy_costs_a_scan_of_all_radii.md)
- [Every batch pays for every table](every_batch_pays_for_every_table.md)
- [First visit after a seed passes the quota](first_visit_after_a_seed_passes_the_quota.md)
- [Flood with objects ends in doubt](flood_with_objects_ends_in_doubt.md)
- [Flush of wide scattered batches fills a node](flush_of_wide_scattered_batches_fills_a_node.md)
- [Followers of large upserts fill a gateway](followers_of_large_upserts_fill_a_gateway.md)
- [Half upgraded cluster answers by two rules](half_upgraded_cluster_answers_by_two_rules.md)
- [Healed cluster that lost half its racks refuses batches](healed_cluster_that_lost_half_its_racks_refuses_batches.md)
- [Merge of wide objects fills a gateway](merge_of_wide_objects_fills_a_gateway.md)
- [Merges turn a light curve into a scan](merges_turn_a_light_curve_into_a_scan.md)
- [Mirror answers a time that it does not have](mirror_answers_a_time_that_it_does_not_have.md)
- [Moved survey gives a withdrawn id to another star](moved_survey_gives_a_withdrawn_id_to_another_star.md)
- [No critical alarm while a cold start waits](no_critical_alarm_while_a_cold_start_waits.md)
- [Object that is brought back has no tallies](object_that_is_brought_back_has_no_tallies.md)
- [Old clients backup forgets lost times](old_clients_backup_forgets_lost_times.md)
- [Old gateway calls an upgraded ledger damaged](old_gateway_calls_an_upgraded_ledger_damaged.md)
- [One foreign disk stops a local cluster](one_foreign_disk_stops_a_local_cluster.md)
- [One step of planning a very wide statement goes on for some seconds after its call has ended](planning_outlives_its_call.md)
- [Queries time out under a flood of visits](queries_time_out_under_a_flood.md)
- [Receipt of 0.6 has other pairs after the upgrade](receipt_of_06_has_other_pairs_after_the_upgrade.md)
- [Served store with a ruined ledger shows as healthy](served_store_with_a_ruined_ledger_shows_as_healthy.md)
- [Submit waits for each table with a struct](submit_waits_for_each_table_with_a_struct.md)
- [Threads that ingest keep a window of four](threads_that_ingest_keep_a_window_of_four.md)
- [Visit cannot be reprocessed after an artefact is withdrawn](visit_cannot_be_reprocessed_after_an_artefact_is_withdrawn.md)
- [Visits matched by radius arcmin fail in an upgrade](visits_matched_by_radius_arcmin_fail_in_an_upgrade.md)
- [Visits to wide objects fill a gateway](visits_to_wide_objects_fill_a_gateway.md)
- [Withdrawing small rows escapes the quota](withdrawing_small_rows_escapes_the_quota.md)
- [Withdrawn rows refuse their corrected file](withdrawn_rows_refuse_their_corrected_file.md)

## Checked independently

- [A copy of a store was let into the store's place for back-ups, and a restore then gave the other's rows](a_copy_backs_up_beside_a_store_that_forgot.md)
- [A copy of a store could back up to the store's place, if the store had forgotten the catalog in which they differed](a_copy_backs_up_where_its_catalog_expired.md)
- [A crowd of appends could bury a ledger that was only slow](a_crowd_of_appends_buries_the_ledger.md)
- [A test's first visit was relayed on a busy machine, where the test expects it to go directly](a_first_visit_was_relayed_by_chance.md)
- [A long list that a statement named many times took a gateway past 4 GiB](a_list_is_copied_into_every_clause.md)
- [A file with another pack's bytes passed every checksum](a_pack_with_anothers_bytes_passes.md)
- [A bulk load that was refused after a long upload was not tried again](a_refused_load_gives_up_at_once.md)
- [A place that had the back-up of a store's copy accepted the store's too, if the store had forgotten the catalog in which they differed](a_store_backs_up_after_its_copy.md)
- [A window in SQL went on for some seconds after its call had ended](a_window_outlives_its_call.md)
- [A query at an old version denied a key that had been acknowledged](acknowledged_key_is_unknown_at_an_old_version.md)
- [A node that took the address of a drained one was taken for dead](address_of_a_drained_node_is_never_greeted.md)
- [The addresses of Polars' objects are stored if they come in a file](addresses_in_a_file_are_stored.md)
- [Two aggregates that differed only in their subqueries were refused](aggregates_with_different_subqueries_refused.md)
- [A ledger whose database had once passed its quota never served again](alarm_for_space_is_permanent.md)
- [An alert was matched at its neighbour](alert_is_matched_at_its_neighbour.md)
- [An ORDER BY was refused if an alias had the name of a table's column](alias_in_order_by_refused.md)
- [An ORDER BY took an alias for the aggregate that it was spelled like](alias_is_taken_for_an_aggregate.md)
- [pyarrow's table of an astropy file was a `Conflict` when it was sent again after the upgrade](arrow_repeat_conflicts_after_the_upgrade.md)
- [A pyarrow table lost the ids, units and masks that its Parquet file kept](arrow_table_ignores_its_metadata.md)
- [Arrow's own Flight client could not run a query](arrows_own_flight_client_cannot_run_a_query.md)
- [Associating in a crowd never ended](associate_in_a_crowd_never_ends.md)
- [Batches with `associate` filled every gateway with columns](associate_passes_the_limit_on_columns.md)
- [A batch with `associate` passed its quota](associate_passes_the_quota.md)
- [`associate` refuses a batch that is within its limits](associate_refuses_a_batch_within_its_limits.md)
- [The manual's advice gave rounded ids in astropy](astropy_misreads_written_parquet.md)
- [astropy took a TAP answer that had failed for the whole table](astropy_reads_a_failed_tap_answer_as_whole.md)
- [An astropy table with a NaN was a `Conflict` when it was sent again after the upgrade](astropy_repeat_conflicts_after_the_upgrade.md)
- [An astropy table differed from its file](astropy_table_differs_from_its_file.md)
- [An astropy table that declared FK4 was taken for ICRS](astropy_table_in_fk4_taken_for_icrs.md)
- [A TAP query with an upload from astroquery never returned](astroquery_tap_upload_hangs.md)
- [The Back button undid a sign-out from the console](back_button_undoes_a_sign_out.md)
- [Root's back-up of a user's store locked its owner out](back_up_by_root_locks_the_owner_out.md)
- [A cluster's back-up failed if a table was dropped while it ran](back_up_fails_beside_a_drop.md)
- [A back-up was written under another S3 prefix than the one that was named](back_up_goes_to_another_s3_prefix.md)
- [A back-up could be read by every user of its machine](back_up_opens_private_tables_to_local_users.md)
- [A back-up after `expire` destroyed the one before it](back_up_overwrites_the_last.md)
- [`mag - right.mag` was always zero](bare_name_beside_right_dot_name_means_the_right_side.md)
- [A batch was refused for a dropped catalog's types](batch_judged_by_a_dropped_catalog.md)
- [A batch that an exit handler submitted was dropped](batch_submitted_at_exit_is_dropped.md)
- [A batch of 2 MB took a gateway past 4 GiB](batch_without_a_nested_field_fills_a_gateway.md)
- [A gateway whose log nobody read hung every query, while `health` passed](blocked_log_hangs_queries.md)
- [A command outlasts its timeout if its terminal is paused, or its standard error is a full pipe](blocked_output_outlasts_the_timeout.md)
- [The budget of memory overlooked a container's limit, and back-ups that began together](budget_overlooks_containers_and_back_ups.md)
- [A gateway that was paused in the middle of a commit could still adopt another ledger](busy_gateway_outlives_its_ledger.md)
- [Calls waited on a dead connection beside sound gateways](calls_wait_on_a_dead_connection.md)
- [A camera's visits wait behind one slow disk](camera_stalls_behind_one_slow_disk.md)
- [`2^35` was 33](caret_between_integers_is_not_a_power.md)
- [`parallax ^ 2` dropped the fraction and flipped a bit](caret_of_a_float_is_no_power.md)
- [A CASE or a coalesce in the list of an IN was taken for a constant](case_in_a_list_is_taken_for_a_constant.md)
- [Some hundreds of wide, empty catalogs killed every gateway, and again at each restart](catalogs_kill_gateways_for_good.md)
- [Periods of different frequencies were mixed if they were categories](categories_of_periods_are_mixed.md)
- [A CDS table dropped what was outside its columns](cds_drops_what_is_outside_its_columns.md)
- [128 INTERSECTs of VALUES spun a core until the timeout](chain_of_values_never_ends.md)
- [After the `margin` setting was changed, each row of a catalog was copied into dozens of cells](changed_margin_multiplies_rows.md)
- [A child that was forked during its parent's first ingest hung](child_forked_in_the_first_ingest_hangs.md)
- [A child that was forked during the first `skyweave.match` hung](child_forked_in_the_first_match_hangs.md)
- [A child that was forked during its parent's first query hung in its own](child_forked_in_the_first_query_hangs.md)
- [`cluster up` on a copy of a folder handed out the original](cluster_up_on_a_copy_gives_the_original.md)
- [A member that was cloned from its neighbour stopped the ledger's cold start for ever](cold_start_believes_another_members_disk.md)
- [A cold start never ended while the first name server was down](cold_start_never_ends_with_a_dead_name_server.md)
- [A column of astropy's that was called `08` or `09` was refused, or lost its unit](column_called_08.md)
- [A column of nulls refused long ids](column_of_nulls_refuses_long_ids.md)
- [`skyweave ingest --key` said that a batch was not stored, without having looked for its key](command_calls_a_used_key_unavailable.md)
- [`skyweave ingest` wrote no table after one that failed](command_drops_tables_after_a_failed_one.md)
- [`skyweave ingest --objects` needed the right to read](command_needs_read_right_for_objects.md)
- [A command that waited for a pipe ignored its timeout](command_waits_for_a_pipe_past_its_timeout.md)
- [Some CSV files whose header starts with `#` lost their first row](commented_header_looks_like_a_comment.md)
- [A CSV whose header started with `#` lost its first row](commented_header_loses_a_row.md)
- [Radians in a comment were ignored](commented_radians_are_ignored.md)
- [A comment's units slid onto the declination](commented_units_slide_onto_the_declination.md)
- [A column of text such as 20210101 could not be compared with a date](compact_dates_in_text_refused.md)
- [A long sum in a condition made nodes seem unreachable](compiling_a_condition_cuts_a_node_off.md)
- [The compiling of a very long condition went on for some seconds after its call had ended](compiling_outlives_its_call.md)
- [A cone search beside a change of columns cut new values to the old type](cone_search_beside_evolve_cuts_values.md)
- [A drain that was confirmed could be undone, if it was asked for twice beside another](confirmed_drain_is_undone.md)
- [The console showed no saved table, and had three small flaws](console_lacks_saved_tables.md)
- [The console's list of visits did not follow shares](console_lists_unshared_visits.md)
- [The console read a southern declination as a northern one](console_reads_south_as_north.md)
- [The console ran, saved and counted something other than what it showed](console_runs_another_match.md)
- [The console showed one user's private table to the next](console_shows_the_last_users_tables.md)
- [Three more ways in which an entry could count a copy that was not there](copies_counted_that_nobody_confirmed.md)
- [Two copies of a store that had parted under commit 5aa71dc were not told apart](copies_of_an_old_store_look_alike.md)
- [Several gateways together could bury a slow ledger in copies of their requests](copies_of_requests_bury_a_slow_ledger.md)
- [Copying a store's folder from the program that wrote to it ruined the ledger](copying_the_folder_while_ingesting_ruins_the_ledger.md)
- [One reader's costly condition kept a node's core from everybody else for minutes](costly_condition_blocks_other_users.md)
- [`count(DISTINCT)` beside `count(*)` was refused for memory](count_distinct_beside_a_count_is_refused.md)
- [A statement was told that it was too large when other queries held the memory](crowded_statement_is_refused_for_good.md)
- [Ids in a CSV became floats](csv_ids_become_floats.md)
- [A CSV whose lines end in CR alone was taken for a table of no rows](csv_with_cr_has_no_rows.md)
- [A CSV was refused if a column of floats happened to be whole or empty](csv_with_whole_or_empty_column_refused.md)
- [Ctrl-C in an ingest without a key threw away the key that had been made](ctrl_c_hides_the_key.md)
- [A gateway that was cut off from the nodes gave a partial answer, though the others could give it all](cut_off_gateway_marks_sky_missing.md)
- [Cutting a large table read as much of it back from the disk as there were cores](cutting_reads_back_every_run_at_once.md)
- [A damaged Avro file was read for ever](damaged_avro_spins_for_ever.md)
- [A pyarrow dataset hides a later file's frame](dataset_hides_a_later_files_frame.md)
- [A pyarrow dataset lost its files' units, masks and scales of time](dataset_loses_its_notes.md)
- [Beside a date, text lost its time of day, and a number counted days since 1970](date_against_text_or_a_number.md)
- [In a CASE or a UNION with a date, text lost its time of day, and a number became a day of 1970](date_and_text_in_one_column.md)
- [A day could not be added to times that meet a change of clocks](day_added_to_chilean_time_is_refused.md)
- [A constant that was cast to DECIMAL gained or lost digits](decimal_constant_passes_through_a_double.md)
- [Where a decimal met a float, the float was forced into a decimal of 15 places](decimals_against_doubles.md)
- [Times that are declared in text lost their nanoseconds in SQL](declared_times_lose_their_nanoseconds.md)
- [The default of lag or lead was changed to fit its column, without a word](default_of_lag_is_cast_silently.md)
- [Deleting `lock.users` let a writer collect a query's files](deleted_lease_file_fails_a_query.md)
- [Positions described as of 1950 were taken for ICRS](described_1950_is_taken_for_icrs.md)
- [astropy's file was refused if a description ended in a dash](description_ending_in_a_dash.md)
- [A column that was a dict was stored by its keys](dict_of_dicts_stores_the_keys.md)
- [The direct route stored a row without an epoch](direct_visit_with_a_null_epoch_is_stored.md)
- [A disk that failed every sync passed for healthy between visits](disk_that_fails_every_sync_passes_health.md)
- [Some DISTINCT aggregates failed beside others](distinct_aggregates_fail_in_company.md)
- [The pattern `survey/**` left out the files that lay directly in `survey`](double_star_pattern_drops_files.md)
- [A drop was acknowledged, though the catalog was still there](drop_beside_a_new_catalog_drops_nothing.md)
- [An ECSV with a null inner array could not be read back](ecsv_null_inner_array.md)
- [Text from an ECSV file was stored with the quotes of its JSON](ecsv_of_object_strings_keeps_json_quotes.md)
- [One flipped bit in a checkpoint's position hid batches from an embedded store, which then deleted them](embedded_checkpoint_position_is_unchecked.md)
- [`skyweave health` called every embedded store unhealthy, and saw no damage in one](embedded_health_says_nothing.md)
- [An embedded store acknowledged a commit that a loss of power could still undo](embedded_receipt_for_an_unsynced_commit.md)
- [Opening an embedded store with the wrong ledger deleted all its rows](embedded_store_deletes_a_strangers_segments.md)
- [An emptied alert was left out of its folder](emptied_alert_is_skipped_in_a_folder.md)
- [A CSV of no rows was refused by a catalog whose ids are text](empty_csv_refused_by_text_ids.md)
- [A column of empty lists was refused if its items were an empty slice of text](empty_lists_over_a_slice_refused.md)
- [A query that listed millions of empty names took three times the memory that it was charged](empty_names_fill_a_gateway.md)
- [The empty rows of a spreadsheet were refused](empty_rows_of_a_spreadsheet_are_refused.md)
- [A stream with an empty slice of text in it was refused](empty_slice_of_text_refused.md)
- [A gateway died of a segmentation fault when it ended an idle user's threads](ending_a_users_threads_kills_the_gateway.md)
- [A program could crash as it ended, just after its ingest of a dataset had been refused](exit_after_a_refused_dataset_crashes.md)
- [Retracted rows outlived their expiry](expired_retraction_is_in_new_back_ups.md)
- [EXTRACT(DAY ...) of a difference of times was 0 once it had become an interval](extract_from_a_shifted_difference.md)
- [A pack that could not be rewritten kept its expired rows for good](failed_rewrite_is_noted_as_purged.md)
- [A field of a null struct was read as 0](field_of_a_null_struct.md)
- [A file that was overwritten while it was read gave a mix of old and new rows](file_overwritten_while_read_is_mixed.md)
- [A pyarrow dataset with a filter was refused](filtered_dataset_refused.md)
- [A filtered match with no radius froze a gateway](filtered_nearest_with_no_radius_freezes_a_gateway.md)
- [A first row of words became the header](first_row_of_words_becomes_the_header.md)
- [A FITS file that is cut exactly between two extensions loses the later tables](fits_cut_between_extensions.md)
- [Only the first table of a FITS file was read](fits_further_tables_dropped.md)
- [A null id in FITS was a number to astropy](fits_null_id_is_a_number_to_astropy.md)
- [A null in a FITS array of unsigned integers is a number to astropy](fits_null_in_unsigned_array_is_a_number.md)
- [astropy misread or refused some FITS files that we wrote](fits_output_misread_by_astropy.md)
- [A table of FITS-plus lost its frame when an image was put before it](fits_plus_frame_goes_by_number.md)
- [A FITS file of STILTS or TOPCAT in FK4 was taken for ICRS](fits_plus_loses_its_frame.md)
- [The records of `fits.getdata` lost their nulls and units](fits_record_array_loses_nulls_and_units.md)
- [A coordinate in FK5 with a distance of 0 was stored at (0, 0)](fk5_coordinate_of_zero_distance_moves.md)
- [A `SkyCoord` in FK5 lay 25 mas from its own file](fk5_file_is_not_converted.md)
- [One reader's unfinished messages of Flight SQL could fill a gateway](flight_sql_messages_uncharged.md)
- [A Flight SQL parameter with a time zone lost its time of day beside a date](flight_time_with_a_zone_becomes_text.md)
- [A damaged member of the ledger acknowledged batches that the other four had refused](flipped_bit_at_cold_start_loses_later_batches.md)
- [One damaged entry on one member of the ledger stopped every gateway that started later](flipped_entry_stops_every_gateway.md)
- [One float in an IN or a BETWEEN rounded long ids for all of its comparisons](float_in_a_list_rounds_long_ids.md)
- [A flood of small visits made segments faster than they were merged, until queries timed out and lost copies did not come back](flood_stops_queries_and_healing.md)
- [The floor of a coalesce of decimals, in the list of an IN, was refused as having broken the engine](floor_in_a_list_breaks_the_engine.md)
- [A store that an older copy of itself was copied over forgot its later batches, and deleted their rows](folder_copied_over_a_store_loses_batches.md)
- [A folder hid a later file's frame](folder_hides_a_later_files_frame.md)
- [One file's unit was applied to the positions of files that had none](folder_lends_a_unit_to_other_files.md)
- [Every file of a folder got the first one's epoch](folder_takes_the_first_files_epoch.md)
- [A member's folder without its log files passed for a sound disk](folder_without_its_log_files_passes_for_sound.md)
- [A follower missed batches once a saved result had the name](follower_skips_batches_after_a_rename.md)
- [A consumer that resumed after a restore missed batches](follower_skips_batches_after_a_restore.md)
- [A forked child was told that a stored batch was not stored](forked_child_calls_a_used_key_unavailable.md)
- [A forked child's first SQL statement could hang for ever](forked_child_hangs_in_sql.md)
- [A child that was forked while a thread used an embedded store hung, and could lock everyone else out](forked_child_inherits_ledger_lock.md)
- [Not all the differences from DuckDB in nested unions came from exchanged columns](further_differences_in_unions.md)
- [The Gaia archive's ECSV was refused if its query had two lines](gaia_archive_ecsv_refused.md)
- [Gaia's errors in a CSV were taken for arcseconds](gaia_csv_errors_are_taken_for_arcseconds.md)
- [A gateway on a slow link never caught up](gateway_on_a_slow_link_never_catches_up.md)
- [A gateway that outlived its ledger acknowledged rows that no cluster had](gateway_outlives_its_ledger.md)
- [One gateway's stuck disk made calls time out, though other gateways were sound](gateway_with_stuck_disk_hangs_calls.md)
- [A new private table had a dropped one's grants](grants_outlive_a_drop_beside_a_load.md)
- [A stranger who began a thousand handshakes at once held up the ledger](greetings_hold_up_the_ledger.md)
- [A GROUP BY ALL was refused for the constant keys of another GROUP BY](group_by_all_beside_constant_keys_is_refused.md)
- [GROUP BY ALL took a computed constant for a key, so a count of no rows had no row](group_by_all_takes_a_constant_for_a_key.md)
- [With GROUP BY, corr of Julian dates was far off](grouped_corr_loses_its_digits.md)
- [percentile_cont over many small groups panicked](grouped_percentile_panics.md)
- [A folder that had gained a file was stored twice](grown_folder_is_stored_twice.md)
- [A filter failed on the rows that it left out](guarded_filter_fails_on_rows_it_excludes.md)
- [A guessed id repeated in a large table](guessed_id_repeats_in_a_large_table.md)
- [A steward that was cut off from most nodes stayed in office](half_cut_steward_stops_healing.md)
- [On loopback, a ledger whose upgrade was half done did not survive a restart](half_done_upgrade_stops_the_ledger.md)
- [Members of the ledger that were starting spent half their processor time on handshakes](handshakes_starve_the_ledger.md)
- [A catalog's own `Npix`, `Dir`, `Norder` or `_healpix_29` was lost in a HATS export](hats_loses_own_columns.md)
- [Naming only `ra` could take the declination of another pair](hats_ra_alone_mixes_pairs.md)
- [A batch's match with HATS in a region lost fast stars](hats_region_drops_fast_stars_of_a_batchs_epoch.md)
- [In a HAVING or a QUALIFY, an alias was taken for a column that a join shares](having_takes_an_alias_for_a_shared_column.md)
- [`health` passed while a member of the ledger was stuck on its disk](health_misses_a_stuck_member.md)
- [A disk that went away and came back counted as checked](health_passes_a_disk_that_came_back_unread.md)
- [`health` passed while two members of the ledger were dead](healthy_with_two_members_dead.md)
- [The console drew bars of a negative size when its token was lost](hidden_histogram_has_negative_bars.md)
- [The name `ra_hmsdms` turned hours into degrees](hmsdms_name_turns_hours_into_degrees.md)
- [`HR 8799` in a comment was taken for hours](hr_star_in_a_comment_is_taken_for_hours.md)
- [Idle forked workers kept a store from freeing anything](idle_pool_keeps_expired_space.md)
- [A look-up missed the rows whose ids had since become text](ids_that_became_text_are_not_found.md)
- [Machines that were made from one image had one disk id](image_gives_nodes_one_disk_id.md)
- [On loopback, whoever took a dead member's port could crash the rest of the ledger](impostor_on_loopback_kills_ledger.md)
- [An ingest that began after a drop could end at once as `OutcomeUnknown`, if one gateway was slow](ingest_after_a_drop_is_left_in_doubt.md)
- [An ingest with a long timeout gave up after three seconds](ingest_gives_up_after_three_seconds.md)
- [A sender who may not read could not send an astropy table with units](ingest_token_denied_astropy_table.md)
- [IPAC without types changed ids](ipac_without_types_changes_ids.md)
- [A node that was replaced under its host name was never used](join_by_host_name_greets_the_old_machine.md)
- [A join with many null keys was refused for memory](join_with_many_null_keys_is_refused.md)
- [A join on distance was refused as too much for a single row when one row had many partners](join_with_many_partners_refused.md)
- [Parquet files that were joined end to end gave the rows of one](joined_parquet_files_lose_rows.md)
- [Joined tables under commented names were read as one](joined_tables_under_commented_names.md)
- [Of VOTables that were joined end to end, only the first was read](joined_votables_give_only_the_first.md)
- [TAP and xMatch wrote infinities and NaNs as null in JSON](json_writes_infinity_as_null.md)
- [The manual's remedy for a lost key file left back-ups refused](key_file_remedy_leaves_back_ups_refused.md)
- [A CSV without a key was refused for a word, though its catalog had text there](keyless_csv_with_a_word_no_longer_joins_its_text.md)
- [Files without a key slipped past the look for their rows](keyless_file_slips_past_its_sample.md)
- [A file without a key waited for its user's queries](keyless_visit_waits_for_queries.md)
- [A huge default of lag cut its column's quotients to four places](lag_default_makes_four_places.md)
- [A default of -1.0 made lag round unsigned ids](lag_rounds_unsigned_ids.md)
- [`lag` with a fractional default rounded long ids](lag_with_a_fraction_rounds_long_ids.md)
- [Wide matches and large saves timed out while a rack and a machine were cut off from the other nodes](large_saves_are_slow_beside_a_cut.md)
- [A sender's first batch after a restore could undo a drop, if it was held up for long enough](late_batch_outwaits_a_restore.md)
- [A merge that was recorded late named a segment that no disk had, and the sound originals were then deleted](late_merge_destroys_acknowledged_batches.md)
- [A batch's match with a later catalog changed when that catalog was dropped and loaded again](later_catalog_changes_a_result.md)
- [A gateway said that there was no such catalog, a moment after that catalog had been acknowledged](later_catalog_is_not_found.md)
- [A later file made the larger of 9 and 100 be 9](later_csv_turns_numbers_into_text.md)
- [A later sexagesimal batch became hours](later_sexagesimal_batch_becomes_hours.md)
- [The frame of a FITS_LDAC catalog was ignored](ldac_frame_is_ignored.md)
- [A leader behind a late link never gave way](leader_behind_a_late_link_never_gives_way.md)
- [A member that had been given a replaced machine's new address still voted with the old one](leader_keeps_the_old_machine.md)
- [A leader that could not commit never gave way](leader_that_cannot_commit_never_gives_way.md)
- [A member with an old disk could die of a message from a leader that had already stepped down](leaders_last_words_kill_an_old_disk.md)
- [The ledger of a copy of an embedded store had the original's later batches deleted](ledger_of_a_copy_deletes_later_batches.md)
- [A server's own check of its ledger stopped it for good](ledgers_check_ruins_a_sound_server.md)
- [A mutual match with an uploaded field on the left killed the gateway too](left_upload_for_a_mutual_match.md)
- [The manual's light curves were refused for memory](light_curves_of_a_deep_field_are_refused.md)
- [A limited token could neither see nor cancel its own batch's match](limited_token_cannot_see_its_own_batch.md)
- [A line of totals was read as a row](line_of_totals_is_a_row.md)
- [A file that links led to was read once for each of its names](links_repeat_rows.md)
- [Lists of catalogs that nobody read could fill a gateway](listing_catalogs_kills_gateway.md)
- [A load was told to leave out a batch that it had begun to replace](load_is_told_to_leave_out_what_it_replaces.md)
- [A load could not finish if a batch created its catalog with another margin at the same moment](load_stranded_by_a_different_margin.md)
- [Unfinished loads, and the records of empty batches, could fill every gateway for good](loads_and_keys_fill_every_gateway.md)
- [A lone batch waited beside busy gateways](lone_batch_waits_beside_busy_gateways.md)
- [Two lone quotes swallowed the rows between them](lone_quotes_swallow_rows.md)
- [TAP, cone search and xMatch rounded long ids that were decimals](long_ids_are_rounded_over_http.md)
- [A nearest match among rows with very long ids could take a node past 4 GiB](long_ids_in_ties_fill_a_node.md)
- [Back-ups of very many batches with long keys could have taken a gateway past 4 GiB](long_keys_multiply_in_a_back_up.md)
- [One reader's pattern of table names took a gateway a gibibyte and four seconds](long_pattern_fills_a_gateway.md)
- [With one member of the ledger gone, a loss of power leaves the cluster down until a person acts](lost_machine_stops_a_cold_start.md)
- [Stores with tens of thousands of batches used up their process's memory mappings](mapped_packs_use_up_the_process.md)
- [A server that waited for a page of a mapped file called its disk sound](mapped_pages_are_not_watched.md)
- [A byte-order mark at the start of `revoked` left its first name admitted](marked_list_admits_the_revoked.md)
- [A masked radial velocity erased the proper motion of a coordinate in FK5 or galactic](masked_speed_loses_proper_motion.md)
- [Masked values came back through pandas](masked_values_come_back_through_pandas.md)
- [A match ignored the epochs and motions that it was given](match_ignores_the_motions_it_is_given.md)
- [The mean of an upload's radians was taken for degrees](mean_of_radians_passes_for_degrees.md)
- [Sums and means of durations wrapped round](mean_of_time_differences_wraps_round.md)
- [A member of the ledger was now and then killed as it started](member_dies_as_it_starts.md)
- [A member whose disk was full of its own old log stayed stopped](member_full_of_its_own_old_log_never_resumes.md)
- [A replaced machine of the ledger that never stopped could vote with a member that had not heard of the change](member_keeps_an_old_address.md)
- [A member stayed down after its read-only disk was repaired](member_stays_down_after_its_read_only_disk_is_repaired.md)
- [A merge filled a node once a list's items had gained fields](merge_after_a_nested_field_fills_a_node.md)
- [A mirror that had only been read was refused after its next copying](merged_mirror_is_refused.md)
- [The originals of a load's merged parts were deleted though nobody had looked for the merged segment](merged_parts_of_a_load_are_swept_unseen.md)
- [Merging a few megabytes of a catalog with very many columns took gigabytes](merging_a_wide_catalog_takes_gigabytes.md)
- [min and max of structs were wrong if a field was null](min_of_structs_depends_on_row_order.md)
- [A reader silently missed batches after its mirror was refreshed in place](mirror_refreshed_in_place_misses_batches.md)
- [A file that the last release misread is stored again by a rerun](misread_file_is_stored_again_after_the_upgrade.md)
- [A star with no magnitude passed `mag > 20`](missing_magnitude_passes_a_faint_cut.md)
- [A reader's list of missing ranges took a gateway past 4 GiB](missing_ranges_fill_memory.md)
- [A visit was stored with a condition that could never work](mistaken_filter_stores_the_visit.md)
- [A mistaken list in a filter stored the visit](mistaken_list_stores_the_visit.md)
- [Motions that were read as text were ignored](motions_read_as_text_are_ignored.md)
- [A mutual match with one vague row never ended](mutual_match_with_one_vague_row_never_ends.md)
- [A column's name from Python was cut at a NUL](name_from_python_is_cut_at_a_nul.md)
- [A bare name in a subquery meant the outer table's column if the subquery's table had it in another case](name_in_another_case_takes_outer_column.md)
- [`rad_ra` was taken for degrees](named_radians_are_taken_for_degrees.md)
- [Names with spaces shifted the position](names_with_spaces_shift_the_position.md)
- [A NaN among the texts of an ECSV file became the text `NaN`](nan_among_texts_becomes_a_text.md)
- [A NaN was a number in an astropy table and its Parquet file, but null in its other files](nan_differs_between_table_and_file.md)
- [`nanvl` and its like rounded a long id](nanvl_rounds_a_long_id.md)
- [A decimal of 32 or 64 bits was cast to an integer when it met one](narrow_decimals_become_integers.md)
- [Five rare layouts of names and headers are misread](near_names_are_still_misread.md)
- [Reading a very wide catalog that was in thousands of small segments took gigabytes](nearest_opens_every_column_of_every_batch.md)
- [A nearest match with a large k kept a node busy for minutes, or took it past 4 GiB](nearest_with_a_large_k.md)
- [A negated column of a USING was called ambiguous in a GROUP BY](negated_shared_column_refused.md)
- [A header of 1 MB with nested anchors took 2.1 GB to read](nested_yaml_anchors_fill_memory.md)
- [Inside a list or a struct, -0.0 and 0.0 made two groups, and so did two NaNs](nested_zeros_and_nans_differ.md)
- [A new DuckDB relation stored only what a failed call had left of its stream](new_relation_stores_the_rest_of_a_stream.md)
- [A file of nothing but `nan` spoiled a catalog's column of words](night_of_nan_spoils_a_column_of_words.md)
- [A new gateway refused queries and `health` while fewer than half the racks were back](no_health_while_few_nodes_are_back.md)
- [A node that only the steward could not reach freed nothing](node_cut_from_the_steward_frees_nothing.md)
- [A query that met a busy node was given up after 3 s, as if its data were unreachable](nodes_overload_passes_for_a_fault.md)
- [A NUL in a column's name broke everyone's listing](nul_in_a_csv_header_spoils_a_catalog_for_good.md)
- [A small file of null arrays took gigabytes to read](null_arrays_fill_memory.md)
- [A message of 304 bytes aborted the gateway or node that read it](null_column_aborts_servers.md)
- [`null` did not reach an alert's fields](null_option_skips_an_alerts_fields.md)
- [The `null` option skips the values of a map](null_option_skips_maps.md)
- [A batch with a null structure was a `Conflict` when it was sent again to a newer build](null_structure_is_a_false_conflict.md)
- [A number as the default of lag or lead became a day of 1970](number_as_a_default_date.md)
- [Text in a NumPy column was cut short at its first NUL](numpy_text_is_cut_at_a_nul.md)
- [ORDER BY with an OFFSET and no LIMIT skipped arbitrary rows](offset_without_limit_loses_order.md)
- [An old batch stayed `Unavailable` once a saved result had the name](old_batch_unreadable_after_a_rename.md)
- [A sender that outlived its cluster cut visits by the old chart, and the new cluster stored them](old_chart_corrupts_a_new_cluster.md)
- [An old cluster that still ran claimed a new one's nodes](old_cluster_takes_a_new_ones_nodes.md)
- [A gateway that was left running claimed the empty nodes of the next cluster](old_gateway_claims_new_nodes.md)
- [An old copy of the ledger was believed if a gateway started before the nodes](old_ledger_passes_if_nodes_start_late.md)
- [A machine that booted again after it had been replaced stopped every gateway](old_machine_returns_and_stops_gateways.md)
- [A node's old machine, wiped and left on, took its name back when the new one restarted](old_machine_takes_its_name_back.md)
- [A table that had just become private was read at an old version](old_version_is_read_with_stale_grants.md)
- [A restored cluster committed its predecessor's vouchers, for rows that none of its disks had](old_vouchers_break_a_restored_cluster.md)
- [An older build took a store with signed packs for one that had lost its files](older_build_misreads_signed_packs.md)
- [An older ledger deleted later batches if one listing failed](older_copy_deletes_batches_if_a_listing_fails.md)
- [One bad inode kept a cluster unhealthy](one_bad_inode_keeps_the_cluster_unhealthy.md)
- [One segment that could not be merged held up its whole cell, and in the end its catalog](one_bad_segment_holds_up_its_cell.md)
- [One flipped bit in an embedded ledger undid a retraction](one_bit_in_the_embedded_ledger.md)
- [One catalog that could not be merged stopped all merging on its nodes, and `health` did not show it](one_catalog_stops_all_merging.md)
- [A CSV of one column lost its null rows](one_column_loses_its_null_rows.md)
- [One damaged disk of five stopped the ledger's cold start for ever](one_damaged_disk_stops_a_cold_start.md)
- [One file that is sent twice at once, once with `replaces`, is stored twice](one_file_at_once_with_and_without_replaces.md)
- [One flipped bit in a running member of the ledger hid a batch, which was then swept](one_flipped_bit_loses_a_batch.md)
- [One ingest never returned while other threads sent batches](one_ingest_never_returns_beside_other_senders.md)
- [One result was refused as two tables of a call](one_result_as_two_tables_is_refused.md)
- [One sender's idle batches shut out everybody's visits, even once it was revoked](one_sender_shuts_out_visits.md)
- [One slow disk stopped merging on all nodes](one_slow_disk_stops_merging_until_ingest_is_refused.md)
- [A process that had a store open did not notice that it had been replaced, and acknowledged a batch that the store lacked](open_store_misses_its_replacement.md)
- [Opening an embedded store heeded neither `--timeout` nor Ctrl-C, and `verify` ran past its timeout](opening_a_store_ignores_timeout_and_ctrl_c.md)
- [A call heeded neither its timeout nor Ctrl-C while it opened its files](opening_files_ignores_timeout_and_ctrl_c.md)
- [An ORDER BY could not name a table's column if an alias had that name](order_by_a_hidden_column_refused.md)
- [An ORDER BY of a place was refused for a value computed from groups](order_by_position_of_a_grouped_value.md)
- [`ORDER BY RAND()` gave a sample of the empty parts of the sky](order_by_rand_gives_a_biased_sample.md)
- [ORDER BY sorted by a subquery's column, and not by the selected column of that name](order_by_takes_a_subquerys_column.md)
- [An ORDER BY took a subquery that has no AS for the table's column of the same name](order_takes_a_subquery_for_a_column.md)
- [An ORDER BY sorted by a key that is a subquery, in place of the query's own aggregate](order_takes_a_subquery_for_an_aggregate.md)
- [Ordinary spellings were refused](ordinary_spellings_are_refused.md)
- [The sound originals of a damaged file were deleted](originals_are_deleted_though_their_merge_is_damaged.md)
- [A file at another epoch was taken for a rerun](other_epoch_is_taken_for_a_rerun.md)
- [Another part's success hid a DuckDB stream that had been used up](other_part_hides_a_used_up_duckdb_stream.md)
- [An outage in the middle of a result that was being ingested was called `InvalidInput`](outage_in_a_result_is_invalid_input.md)
- [A subquery could not use an outer column whose type had been widened](outer_column_of_a_settled_type_refused.md)
- [A subquery could not use a column that the outer query's join shares](outer_shared_column_refused.md)
- [FITS, VOTable and ECSV output dropped the mark of another frame](output_drops_other_frame.md)
- [Two runs that overlap store a growing folder twice](overlapping_runs_store_a_folder_twice.md)
- [Padded numbers of one width could not always be sorted](padded_numbers_of_one_width_cannot_be_sorted.md)
- [Padded numbers were compared letter by letter](padded_numbers_sort_by_letters.md)
- [The footers of all a folder's Parquet files were held at once](parquet_footers_fill_memory.md)
- [An interval in a Parquet file lost its months](parquet_interval_loses_months.md)
- [A part of a load that a drop had overtaken waited for a slow gateway until its timeout](part_beside_a_drop_waits_for_a_slow_gateway.md)
- [A part got the receipt of another load](part_gets_the_receipt_of_other_rows.md)
- [A partial match of a batch could never be read](partial_match_of_a_batch_fails_for_good.md)
- [A partition carried a token that can write](partition_carries_a_token_that_can_write.md)
- [Parts under other names were misread](parts_under_other_names_are_misread.md)
- [The parts of a load timed out at gateways that hardly ran, though others were sound](parts_wait_for_a_gateway_that_hardly_runs.md)
- [Anyone who had ever been a sender could fill a node's memory](pass_fills_node_memory.md)
- [A pattern panicked beside a file whose name was not UTF-8](pattern_panics_on_latin1_name.md)
- [A pattern leaves out the files behind a broken link to a folder](pattern_passes_over_a_broken_link.md)
- [A pattern left out the files behind a link that it was not allowed to follow](pattern_passes_over_a_forbidden_link.md)
- [A pattern over a HATS collection read the margin's copies too](pattern_reads_hats_margins.md)
- [A pattern went into hidden folders, such as Spark's `_temporary`](pattern_reads_hidden_folders.md)
- [A gateway that had been paused answered at an expired version](paused_gateway_answers_at_an_expired_version.md)
- [A period was a bare count over HTTP](period_over_http_is_a_count.md)
- [A later batch's periods came back as other dates](periods_of_another_frequency_change.md)
- [A place refused its store once damage had lost the ledger's writers](place_refuses_its_store_after_a_mending.md)
- [A place accepted a copy of its cluster that had gone its own way](place_takes_a_diverged_cluster.md)
- [Writing grpc:// for grpc+tls:// sent the token in the clear](plain_url_leaks_the_token.md)
- [A wide VALUES was planned for minutes, and nobody else's SQL, uploads or loads ran meanwhile](planning_blocks_everyone.md)
- [A Polars column of objects was stored as memory addresses](polars_objects_stored_as_addresses.md)
- [A Polars series of times lost its nanoseconds in a dict of columns](polars_series_loses_nanoseconds.md)
- [Polars' own to_arrow() handed over the addresses of objects, which were stored](polars_to_arrow_gives_addresses.md)
- [A polygon of many vertices could not be stopped, and held up other users of a gateway](polygon_outlives_its_call.md)
- [A prepared statement declared other types than its rows had](prepared_statement_declares_the_wrong_types.md)
- [Three names that were left in `--presume-lost` lost acknowledged batches at the next loss of power](presume_lost_left_on_loses_writes.md)
- [A printed catalog could not be sent again](printed_catalog_cannot_be_sent_again.md)
- [A prior was too sure in a tiny field](prior_of_a_tiny_field_is_too_sure.md)
- [Python never exited after a pyarrow scanner had read only part of a result](python_never_exits_after_a_scanner.md)
- [Running `sky.ingest` of a file again doubled the catalog](python_rerun_doubles_every_row.md)
- [A spreadsheet's empty rows were refused if their cells had quotes](quoted_empty_rows_are_refused.md)
- [An integer quotient in an angle escaped its refusal by way of a name](quotient_in_an_angle_not_refused.md)
- [A quotient, a mean or a median of decimals lost digits](quotients_of_decimals_lose_digits.md)
- [A named RA with no twin went with the declination of another pair](ra_alone_takes_another_pairs_dec.md)
- [A quota that had been raised still refused a batch](raised_quota_still_refuses.md)
- [A RANGE frame that ends in n PRECEDING gave equal keys different frames](range_frame_splits_null_keys.md)
- [A rare sort key beside a GROUP BY was refused, and another disagreed with the reference](rare_sort_keys_beside_groups.md)
- [A few rare statements got another order, or another default of lag](rare_sql_forms_answered_wrongly.md)
- [A few honest statements in which two things have one name were refused](rare_sql_forms_refused.md)
- [One read-only disk failed calls that other machines could have answered](read_only_disk_fails_calls.md)
- [A member of the ledger on a read-only disk could stop a cold start, and kept the others busy](read_only_member_stops_a_cold_start.md)
- [One query on a linked copy ruined the original](reading_a_linked_copy_ruins_the_store.md)
- [Ten messages with a polygon in them stopped a gateway's visits for half a minute](reading_a_polygon_stops_visits.md)
- [Reading one old row took a node past 4 GiB](reading_an_old_long_list_fills_a_node.md)
- [Whether a receipt could be read depended on how rows were stored](receipt_changes_after_a_flush.md)
- [A held receipt gave another batch's objects](receipt_gives_objects_of_a_restored_store.md)
- [A refused relation of DuckDB could keep its connection busy for a moment](refused_relation_holds_connection.md)
- [A refused batch whose future nobody read left no trace](refused_submit_is_lost_without_a_word.md)
- [A relation of DuckDB that hid a stream was acknowledged with no rows when it was sent again](relation_over_a_stream_is_sent_empty.md)
- [The last release misread a new back-up](release_misreads_a_new_back_up.md)
- [Replacing a batch gave other ids to unrelated groups](replaced_batch_renumbers_unrelated_groups.md)
- [The disk of a replaced clone completed a quorum in a cold start](replaced_clone_completes_a_cold_quorum.md)
- [A cold start counted a replaced machine, and lost a batch](replaced_machine_votes_again_after_a_catch_up.md)
- [A replaced machine of the ledger booted again, and voted](replaced_member_boots_again.md)
- [A replaced machine of the ledger could still vote, if its own `/etc/hosts` gave it the member's name](replaced_member_knows_its_own_name.md)
- [Replacing a node before the first batch stopped a cluster](replaced_node_stops_a_new_cluster.md)
- [A resend stayed in doubt for ever once its catalog had been loaded anew](resend_after_a_drop_is_in_doubt_for_ever.md)
- [A resend was told `NotFound`, though its batch was stored](resend_is_told_not_found.md)
- [A resent visit got no tables if one was hidden](resent_receipt_loses_its_public_tables.md)
- [One node that kept restarting could stop a bulk load or a restore](restarting_node_stops_a_load.md)
- [A late part of a retracted load was accepted after a restore](restore_forgets_retracted_loads.md)
- [A restore could put a space over its quota](restore_puts_a_space_over_its_quota.md)
- [`restore` said "restored" to a target whose rows were gone](restore_says_restored_and_does_nothing.md)
- [Restoring a few megabytes of a catalog with very many columns took gigabytes](restoring_a_wide_catalog_takes_gigabytes.md)
- [A restore into an embedded store read up to 768 MiB ahead of its disk](restoring_reads_far_ahead.md)
- [A held result changed when a copy with other motions or names was served](result_changes_on_an_older_copy.md)
- [A result can differ from a save that came before its first reading](result_differs_from_its_earlier_save.md)
- [A result could differ when it was read again](result_differs_when_read_again.md)
- [A result gave other rows if the store that was served to it was replaced by an older copy of its folder](result_outlives_an_older_copy.md)
- [A result with a very large row could not be saved once it had been read](result_with_a_large_row_cannot_be_saved_once_read.md)
- [Retracting wide rows freed almost none of their room](retraction_frees_no_room.md)
- [A retraction that lost a race with a drop was acknowledged with the drop's version](retraction_given_a_drops_version.md)
- [A retraction ended as `OutcomeUnknown`, with nearly all of its timeout left](retraction_is_left_in_doubt.md)
- [A retraction said that there was no such batch, and left its rows, if the load had just become whole](retraction_misses_a_load_that_becomes_whole.md)
- [Retractions and dropped names stayed in every gateway's memory without a limit](retractions_grow_for_ever.md)
- [A stream of Polars that was sent again was acknowledged with only the rows that were left](retry_of_a_polars_stream_stores_the_rest.md)
- [A returning member deleted its log before it had a copy](returning_member_deletes_its_log_before_it_has_a_copy.md)
- [On a slow disk, a node that came back kept the cluster unhealthy for many minutes](returning_node_checks_its_files_one_by_one.md)
- [A match with an uploaded field on the right killed the gateway, or always failed](right_upload_kills_gateways.md)
- [A rotten record of writers, and then a new entry, stopped a store](rotten_writer_and_a_new_entry_stop_a_store.md)
- [Planning the route of a visit that was matched with many wide catalogs took gigabytes](routes_for_wide_matches_fill_a_gateway.md)
- [A first row of words became the header if one of them was a usual name](row_with_a_usual_name_becomes_the_header.md)
- [Rubin's alerts were refused](rubin_alerts_are_refused.md)
- [Two lone quotes swallow rows if a rule lies between them](rule_between_lone_quotes_hides_rows.md)
- [A running maximum of a chosen declared time was refused](running_max_of_a_chosen_declared_time_is_refused.md)
- [A running node emptied another cluster's disk that was mounted in its folder](running_node_sweeps_a_strangers_disk.md)
- [One S3 key with two slashes failed a whole listing](s3_key_with_two_slashes_fails_a_listing.md)
- [A save waited a whole minute for one node whose disk stood still](save_waits_for_one_stuck_disk.md)
- [A save that made its table said that it had not](saved_table_is_told_it_was_not.md)
- [Large saves timed out while some nodes could reach the gateways, but not the other nodes](saves_fail_when_nodes_cannot_reach_each_other.md)
- [While some nodes could not call the others, saves took longer the more of them there were](saves_queue_behind_fetches_that_must_fail.md)
- [A scanner gave a computed column the old unit](scanner_gives_a_computed_column_the_old_unit.md)
- [A pyarrow scanner could still lose a mask or a frame](scanner_renames_onto_a_column.md)
- [Positions in radians were stored as degrees if a pyarrow scanner had renamed them](scanner_renames_radians.md)
- [Batches that were scattered over the sky made a segment in every cell, until a gateway or a node ran out of memory](scattered_batches_fill_memory.md)
- [A pack that was written to during its scrub counted as checked](scrub_passes_a_file_that_changed_under_it.md)
- [Every user of a node's machine could read its segments](segments_readable_by_everyone.md)
- [A sort key that was also selected had its subquery taken for something else](selected_sort_key_loses_its_subquery.md)
- [A self-match with a prior had each pair twice](self_match_with_a_prior_has_each_pair_twice.md)
- [A sender could make the copies of a segment differ, so that other batches lost and repeated pairs for good](sender_corrupts_other_batches.md)
- [A dishonest sender could make the pairs of its own batch false](sender_makes_its_own_pairs_false.md)
- [A sender that may not read stores a grown folder of CSV twice](sender_that_cannot_read_doubles_a_grown_csv.md)
- [`sep_arcsec` in a condition was an earlier match's](sep_arcsec_in_a_condition_is_the_earlier_matchs.md)
- [`serve` never started again after it had met a full disk](serve_never_starts_after_a_full_disk.md)
- [A served store with a rotten ledger was healthy, and took batches that were then lost](served_store_is_healthy_with_a_rotten_ledger.md)
- [A gateway and a node that shared a machine of 4 GiB could together outgrow it](servers_on_one_machine_outgrow_it.md)
- [A catalog forgets that its second batch was in sexagesimal degrees](sexagesimal_degrees_of_a_second_batch_are_forgotten.md)
- [A column that a join shares could be the second table's in a HAVING, or be called ambiguous](shared_column_in_rare_places.md)
- [A file with two coordinates in FK5 J2000 was refused](shared_equinox_refused.md)
- [A store that two processes kept open freed nothing](shared_store_frees_nothing.md)
- [`1 << 64` was 1](shift_wraps_round.md)
- [A catalog's name meant an upload of the same name, once the catalog had an AS](short_name_means_the_upload.md)
- [690 bytes of SQL took a gateway past 4 GiB while they were planned](short_statement_kills_gateway.md)
- [A short table passed its own count of rows](short_table_passes_its_own_row_count.md)
- [A short timeout could decide the outcome of some tests](short_timeouts_decide_some_tests.md)
- [A condition on `right.mag` also filtered a left table with a struct called `right`](side_taken_for_a_struct.md)
- [An id lost its plus sign](signed_id_loses_its_plus.md)
- [`skip_invalid` skipped sound rows](skip_invalid_skips_sound_rows.md)
- [A slow gateway held up everyone's objects](slow_gateway_holds_up_everyones_objects.md)
- [Slow readers could take a gateway of many cores past 4 GiB](slow_readers_eat_the_last_half_gibibyte.md)
- [A few users' slowly read statements took a gateway past 4 GiB](slow_readers_kill_gateway.md)
- [A very slow upload is ended as idle](slow_upload_is_ended_as_idle.md)
- [A table in small batches, each with a large dictionary, killed the gateway](small_batches_keep_their_messages.md)
- [A small batch's matches outlived their call](small_batchs_matches_outlive_their_call.md)
- [Catalogs of four batches each got round both limits on small segments, and others were refused for their debt](small_catalogs_pass_between_the_limits.md)
- [A small field got probabilities that were far too high](small_field_inflates_p_match.md)
- [Small Parquet files took gigabytes of memory](small_parquet_files_fill_memory.md)
- [A hand-made schema of a few kilobytes decoded to gigabytes](small_schemas_fill_memory.md)
- [A sort key was refused if a part of it was a group's key with a subquery](sort_beside_group_key_with_subquery.md)
- [An ORDER BY that computed with an aggregate could sort by the group instead](sort_by_an_aggregate_takes_the_group.md)
- [One user's sorts and windows, which cannot pause, held up everybody's statements on a gateway](sort_holds_up_other_users.md)
- [One rare sort key beside a GROUP BY was refused](sort_key_beside_a_place_after_a_star.md)
- [Two kinds of sound Avro file were called damaged](sound_avro_files_are_called_damaged.md)
- [Sound web servers were refused](sound_web_servers_are_refused.md)
- [A southern declination was read as a northern one](southern_declination_is_read_as_north.md)
- [SQL ignored the unit of a radius](sql_radius_ignores_its_columns_unit.md)
- [A node that was started on another node's disk could delete packs there](staging_settled_on_a_strangers_disk.md)
- [A server wrote to a mirror that had been replaced under it](stale_server_spoils_a_refreshed_mirror.md)
- [Connections that sent one byte took all of a server's files, for ever](stalled_handshakes_never_end.md)
- [One paused sender held up every other user's receipts](stalled_sender_stops_others_receipts.md)
- [The place of a shared column in a * depended on the tables' names](star_moves_a_shared_column.md)
- [`cluster start` could return before the cluster was healthy again](start_returns_before_the_disk_is_checked.md)
- [Stated hours were ignored](stated_hours_are_ignored.md)
- [A slow but steady reader was ended as if it were idle](steady_reader_is_ended.md)
- [A call over a slow but steady link was cut off](steady_slow_link_is_cut_off.md)
- [A steward that was cut off from the last copies of some segments stayed in office](steward_cut_from_half_stays.md)
- [A steward that reached three nodes of ten stayed in office](steward_cut_from_most_nodes_stays.md)
- [A steward whose errands all failed kept the office](steward_whose_errands_all_fail_never_gives_way.md)
- [Over HTTP/1.0, a gateway that was stopped in mid-answer gave a short table that looked whole](stopped_gateway_cuts_csv_short_silently.md)
- [A store of 5aa71dc is later refused to its owner, if root was the first to open it with this build](store_first_opened_by_root_is_refused.md)
- [A store that was full of its own garbage never took another batch](store_full_of_its_own_garbage_never_resumes.md)
- [A store on an old copy of its segments took batches](store_on_its_stale_segments_takes_batches.md)
- [A store took batches while its folder of segments was not mounted](store_without_its_segments_takes_batches.md)
- [An ingest that stored its batch raised `NotFound`](stored_batch_is_told_not_found.md)
- [One connection with no credentials could take a node or a gateway past 4 GiB](stranger_fills_memory.md)
- [One TLS handshake with no credentials killed a member of the ledger](stranger_kills_ledger.md)
- [A relation that sampled a stream was acknowledged with no rows when it was sent again](stream_hidden_by_plan.md)
- [A stream that filled the same arrays again was stored with the wrong rows](stream_that_refills_its_arrays_loses_rows.md)
- [An integer inside a struct could not become a float](struct_field_cannot_become_float.md)
- [One stuck disk, the leader's, stopped every write](stuck_disk_of_the_leader_stops_all_writes.md)
- [A query waited for a node whose reads hung, as long as that node stored batches](stuck_reads_hold_queries.md)
- [`submit` of a file without a key waited for the gateway](submit_of_a_keyless_file_waits_for_the_gateway.md)
- [A daemon that called `submit` kept Python from exiting](submitting_daemon_keeps_python_alive.md)
- [Two rare uses of a subquery beside a GROUP BY were refused](subquery_beside_groups_refused.md)
- [A sum of decimals wrapped round silently](sum_of_decimals_wraps_round.md)
- [A process whose embedded store was swapped for another could delete or spoil that other](swapped_store_is_harmed.md)
- [A table with no header lost its first row](table_with_no_header_loses_its_first_row.md)
- [The tail's metrics never fell after a drop](tail_metric_never_falls_after_a_drop.md)
- [Queries of TAP_SCHEMA took gigabytes when columns had long descriptions](tap_schema_fills_memory.md)
- [TAP read the wrong file when two parts had like names](tap_takes_the_wrong_upload.md)
- [The tests of earlier builds' stores failed on another processor](tests_of_old_stores_depend_on_the_processor.md)
- [Text that was compared with a decimal was rounded to the decimal's places](text_is_rounded_to_a_decimals_places.md)
- [With three of the ledger's disks lost, it waited for ever though two current copies ran](three_lost_disks_end_the_ledger.md)
- [Three rare kinds of statement were refused](three_sql_forms_refused.md)
- [`to_astropy` cut a time of day inside a structure to microseconds](time_in_a_structure_loses_nanoseconds.md)
- [Times were changed on their way](times_are_changed_on_their_way.md)
- [Some times in a list or a NumPy array were changed on their way in](times_in_memory_are_changed.md)
- [Frames of one byte filled a server's memory, with no credentials](tiny_frames_fill_memory.md)
- [`to_astropy` raised pyarrow's error for a time of day](to_astropy_raises_on_a_time_of_day.md)
- [`to_pandas` raised on some nested types](to_pandas_raises_on_nested_types.md)
- [Touching a store's files during a query stopped all collection](touched_file_stops_all_collection.md)
- [`trunc`, `floor` and `ceil` rounded long ids in SQL](trunc_rounds_a_long_id.md)
- [A TAP job's TSV result, uploaded again, became one column](tsv_result_uploaded_as_one_column.md)
- [A copy with other units answered a held match](twin_with_other_units_answers_a_held_match.md)
- [Two drains at once could leave a cluster with too few racks](two_drains_pass_the_rack_check.md)
- [Two relations of one DuckDB connection raised DuckDB's own error](two_duckdb_relations_refused.md)
- [Of two nested subqueries that read alike and had no names, one was left out](two_like_subqueries_count_once.md)
- [Two Rust tests could hang or fail by chance](two_rust_tests_fail_by_chance.md)
- [Two stores could make their first back-ups in one place, and then neither could be restored](two_stores_back_up_to_one_place.md)
- [A union of many medians was refused for want of memory](union_of_medians_is_refused.md)
- [The columns of a union's side were matched by name, and so exchanged](union_swaps_columns.md)
- [A unit that stood before its column gave that column the next one](unit_before_its_column_gives_it_the_next_one.md)
- [The systemd unit never restarted a member of the ledger that had crashed](unit_never_restarts_a_crashed_ledger.md)
- [The unit of other rows rescaled motions](unit_of_other_rows_rescales_motions.md)
- [Units slid to other columns](units_slide_to_other_columns.md)
- [Units slid to other columns if the first was not called `id`](units_slide_under_any_first_column.md)
- [A table inside a subquery with no name was taken for the outer table of that name](unnamed_subquery_hides_outer_table.md)
- [The floor of an integer was divided as an integer once it had been in a list](unnested_floor_drops_the_fraction.md)
- [The pairs of a very large receipt could not always be read afterwards](unread_pairs_cannot_be_read.md)
- [A disk that gave nothing back was filled again and again, and passed for healthy](unreadable_disk_passes_for_healthy.md)
- [The null of an unsigned FITS column from astropy was read as a number](unsigned_fits_null_becomes_a_value.md)
- [A loss of power just after etcd's snapshot could make all five members count as damaged](unsynced_snapshot_name_stops_the_ledger.md)
- [An upload's format was guessed wrongly](upload_in_the_wrong_format.md)
- [After the `margin` setting was raised, each row of an upload was copied into every cell nearby](upload_margin_multiplies_rows.md)
- [A TAP upload with the name of a catalog was confused with it](upload_named_like_a_catalog.md)
- [TAP compared an upload's times as text](uploaded_times_are_compared_as_text.md)
- [A USING in a subquery took a column out of another query's *](using_in_a_subquery_drops_a_column.md)
- [`verify` could call a right answer wrong](verify_calls_right_groups_wrong.md)
- [`verify` failed right answers on a region's edge, and passed files that it could not read](verify_misjudges.md)
- [`skyweave verify` rejected our own CSV when an id was `NA`](verify_rejects_an_id_of_na.md)
- [A commit counted staged copies that their nodes had since lost, so a batch could be acknowledged with no copy left](visit_acknowledged_with_no_copy_left.md)
- [A visit was refused for a column that had just been added](visit_refused_for_a_column_that_exists.md)
- [The units of a VOParquet file were ignored](voparquet_units_ignored.md)
- [A VOTable that reported an error or a truncation was stored as whole](votable_error_or_truncation_ignored.md)
- [A condition on one side's column also filtered the other side](where_for_one_side_filters_the_other.md)
- [A condition on a struct's field also filtered the other side](where_on_a_struct_filters_both_sides.md)
- [A whole sky in hours passed in parts](whole_sky_in_hours_passes_in_parts.md)
- [Wide rows were turned into XML all at once, so a test of memory failed when it was run alone](wide_rows_are_encoded_all_at_once.md)
- [Wide rows that were fetched together killed nodes](wide_rows_fetched_together_kill_nodes.md)
- [Checking a question about a very wide table kept a gateway from everybody else](wide_tables_block_a_gateway.md)
- [A save or a part that overlapped a drop of its name was tried in vain until its timeout](write_beside_a_drop_spins_until_its_timeout.md)
- [Writing FITS went on after its timeout and after Ctrl-C](writing_fits_ignores_timeout_and_ctrl_c.md)

## Fixed or looked into, and not yet checked independently

- [The log stayed long after the state had shrunk](a_shrunken_state_is_folded_late.md)
- [A statement's text lifted the limits on an upload](a_statements_text_lifts_the_limit_on_a_row.md)
- [An alert in two partitions is stored twice](alert_in_two_partitions_is_stored_twice.md)
- [An alias that was also a band broke a subquery](alias_that_is_also_a_band_breaks_a_subquery.md)
- [`as_text` did not settle a column that a later file filled with digits](as_text_does_not_settle_a_column_of_two_files.md)
- [A comment's list of units was ignored if it had `arcsec / yr`](astropys_spelling_of_arcsec_per_year_is_ignored.md)
- [A back-up lacked a catalog that was dropped and expired while it ran](back_up_loses_a_catalog_dropped_while_it_runs.md)
- [A back-up began again silently, without what had expired meanwhile](back_up_moves_to_a_later_version_after_a_restart.md)
- [A batch for a linked copy ruined a store of an earlier release](batch_for_a_linked_copy_ruins_an_old_store.md)
- [A batch spoiled the store's hard-linked snapshots](batch_spoils_a_hard_linked_snapshot.md)
- [Booleans that an older astropy wrote became nulls](booleans_as_bytes_become_nulls.md)
- [A bound number chose other rows than its value](bound_number_is_not_the_number_that_was_bound.md)
- [A broker's fault at a rebalance kills the consumer](broker_fault_at_rebalance_kills_consumer.md)
- [A burst of small upserts held a plain batch up, and timed out itself](burst_of_upserts_holds_up_other_batches.md)
- [A burst of large visits was relayed through the gateways](burst_of_visits_is_relayed.md)
- [A cancelled batch's matches go on beside those of its group](cancelled_match_goes_on_under_its_neighbours_name.md)
- [One user's changing set of regions left another's receipts without their tables](changing_set_holds_up_other_users_receipts.md)
- [A copy that had been read answered lost times when it was put back](checked_copy_that_is_put_back_answers_lost_times.md)
- [A child can hang if it is forked just as the first store is opened](child_forked_as_the_first_store_opens_hangs.md)
- [A nearest match could have gained rows beyond the nearest](chosen_neighbour_gains_farther_rows.md)
- [An old disk counted as sound if 5727d02d had written its label](clone_replaced_before_the_upgrade_completes_a_quorum.md)
- [Closing did not let go of a store after a batch with objects](close_leaves_a_store_open_after_associate.md)
- [Kafka's consumer hangs while it begins again](closing_consumer_waits_for_ever.md)
- [`cluster status` could miss a member's vote](cluster_status_misses_a_vote.md)
- [`cluster up` deleted a cluster that had taken batches](cluster_up_discards_a_cluster_with_rows.md)
- [A colleague's query took the ledger from a store's owner](colleagues_query_takes_the_ledger.md)
- [A column that began without a unit took janskys and then millijanskys](column_without_a_unit_takes_any.md)
- [A comment that ended in a carriage return swallowed the rest of a statement](comment_swallows_the_next_line.md)
- [A header in a comment was refused for its H band](commented_header_with_h_is_refused.md)
- [A confirmed frame was doubted again](confirmed_icrs_is_doubted_again.md)
- [A pledge made an old disk count as sound](confirmed_loss_with_an_old_disk_never_starts.md)
- [The console signed the next user in at the first address](console_signs_the_next_user_in_at_the_first_address.md)
- [A VOTable's frame was ignored if it was defined after the rows](coosys_after_its_table.md)
- [Some copies and expressions lose a position's unit or frame](copies_lose_what_a_position_means.md)
- [A copy forgets the remark on whole errors](copy_forgets_the_remark_on_whole_errors.md)
- [A copy of a cluster's folder could start members for the original](copy_starts_members_for_the_original.md)
- [A copy that was put back used lost versions and ids again](copy_that_is_put_back_reuses_versions_and_ids.md)
- [A corrected error loses its declared unit](corrected_error_loses_its_declared_unit.md)
- [`health` passed though a corrupt file system refused every new file](corrupt_file_system_passes_health.md)
- [A count could differ from a later reading of its result](count_differs_from_a_later_reading.md)
- [`count(DISTINCT)` beside `count(*)` was still refused for a large join](count_distinct_of_a_large_join_is_refused.md)
- [With 19 nights on one disk, two did not heal within 120 s, and a save timed out](crowded_machine_heals_too_slowly.md)
- [A CSV copy drops the unit of a motion](csv_copy_drops_the_unit_of_a_motion.md)
- [Two kinds of CSV with no text in their ids were refused](csv_ids_that_are_empty.md)
- [A CSV without positions starts with a comment](csv_without_positions_starts_with_a_comment.md)
- [A cut against a constant NaN lost every row](cut_against_nan_loses_every_row.md)
- [A machine with a wrong clock emptied a catalog after it was cut off](cut_off_machine_with_a_wrong_clock_empties_a_catalog.md)
- [A steward that was cut off stayed for ten minutes, if the other gateways had lately given way](cut_off_steward_stays_after_another_gave_way.md)
- [Damage to five bytes of the ledger's header was believed, and not mended](damaged_header_of_a_ledger_is_believed.md)
- [A dataset with two epochs is refused in SQL](dataset_with_two_epochs_is_refused_in_sql.md)
- [Other frames passed for ICRS](declared_other_frames_pass_for_icrs.md)
- [Alerts that Kafka has deleted go unreported](deleted_alerts_go_unreported.md)
- [A ledger's file that was deleted under an open store was not made again by that process](deleted_ledger_is_not_made_again_while_open.md)
- [A deposed leader kept a backlog that could never be committed](deposed_leader_keeps_a_backlog.md)
- [A DISTINCT with a star could not be sorted by its count](distinct_star_cannot_sort_by_a_count.md)
- [`cluster down` left a moved cluster running](down_leaves_a_moved_cluster_running.md)
- [A drop never succeeded while loads kept beginning](drop_starves_beside_loads_in_parts.md)
- [A reader of DuckDB 1 was stored in part](duckdb_1_reader_is_stored_in_part.md)
- [An embedded batch was refused beside a drop](embedded_batch_fails_beside_a_drop.md)
- [A sound stream was refused when another batch declared the epochs](embedded_stream_fails_beside_a_first_epoch.md)
- [A served store could not mend two kinds of damage to its ledger](emptied_ledger_is_not_mended.md)
- [A topic that was emptied and is made again loses its first alerts](emptied_topic_made_again_loses_alerts.md)
- [The HATS export of an empty catalog was refused](empty_hats_export_is_refused.md)
- [An empty catalog of SExtractor's stopped its folder](empty_sextractor_catalog_stops_its_folder.md)
- [An epoch in days is taken for years](epoch_in_days_is_taken_for_years.md)
- [An equinox in other words is missed](equinox_in_other_words_is_missed.md)
- [An error took a unit that a remark meant for another column](error_takes_the_first_unit_of_a_list.md)
- [A map that was even inside an error circle held no alert](even_sky_map_holds_no_alert.md)
- [An expiry lets repeated alerts in](expire_lets_repeated_alerts_in.md)
- [An expired batch was given short, and with other objects](expired_batch_is_followed_short.md)
- [The bytes of an expired retraction could stay in a pack](expired_retraction_stays_on_the_disk.md)
- [Expiry beside many retractions stopped all visits](expiry_beside_many_retractions_stops_all_visits.md)
- [Every relation of DuckDB was refused after `SET explain_output='all'`](explain_output_refuses_relations.md)
- [An export forgot the declared columns](export_forgets_the_declared_columns.md)
- [An export that LSDB had worked on was refused](export_that_lsdb_has_worked_on_is_refused.md)
- [An export's mark outlived a statement](exports_mark_outlives_a_statement.md)
- [A mending that failed stopped the back-up that would have saved the store](failed_mending_stops_the_rescuing_back_up.md)
- [A failed restore multiplied the next one's copies in margins](failed_restore_blows_up_the_next_ones_margins.md)
- [A restore with swapped paths turned the place into a store](failed_restore_makes_the_place_a_store.md)
- [Two messages blamed the wrong thing for a failing disk](failing_disk_is_blamed_on_the_caller.md)
- [A far date beside a time, and a time with no seconds, were refused](far_date_beside_a_time_is_refused.md)
- [A far date could not be compared with a column in nanoseconds](far_date_beside_nanoseconds_is_refused.md)
- [On a fast machine, the audit's flood might have met no refusal](fast_machine_serves_the_whole_flood.md)
- [A struct's field was taken for a column of a table that had the struct's name](field_taken_for_a_tables_column.md)
- [A file without a key could not replace its own batch](file_cannot_replace_its_own_batch.md)
- [Files that began with the same numbers held each other up](files_with_one_common_row_starve_each_other.md)
- [A filter cannot leave out a row with no error](filter_cannot_leave_out_a_row_with_no_error.md)
- [A finished TAP job could be fetched after an unshare](finished_job_outlives_an_unshare.md)
- [The first process to open a store was believed, however fast its clock](first_opener_with_a_fast_clock_retracts_fresh_batches.md)
- [The first process to open a store could backdate its batch](first_opener_with_a_slow_clock_backdates_its_batch.md)
- [The first row of a CSV can be taken for its header](first_row_taken_for_a_header.md)
- [Some comparisons still took a VOTable's times for text](first_time_of_a_votable_is_compared_as_text.md)
- [A float that a CASE gives was taken for a constant in a list](float_case_in_a_list_is_taken_for_a_constant.md)
- [A follower was advised to skip a batch](follower_is_advised_to_skip_a_batch.md)
- [A consumer was sent back to a version that it never had](follower_sent_back_to_a_version_it_never_had.md)
- [A cold start never ended if its founder's disk failed](founders_disk_fails_and_the_cold_start_never_ends.md)
- [A full cluster never got back the space of retracted rows](full_cluster_cannot_free_retracted_rows.md)
- [A full cluster was not freed by retracting most of its batches](full_cluster_is_not_freed_by_retracting.md)
- [A renamed store on a full disk could not make room](full_linked_store_cannot_drop.md)
- [A full store was not freed by retracting its batches](full_store_is_not_freed_by_retracting.md)
- [Galactic extinction refuses a table](galactic_extinction_refuses_a_table.md)
- [A galactic sky map passes for equatorial](galactic_sky_map_passes_for_equatorial.md)
- [A gateway with a stale name undoes a node's replacement](gateway_with_a_stale_name_undoes_a_replacement.md)
- [One gateway's stuck disk stopped the collection of garbage on every node](gateways_stuck_disk_stops_all_collection.md)
- [Small batches that fitted their quota were denied if they were sent at once](grouped_batches_that_fit_are_denied.md)
- [A file that had grown was stored again whole](grown_file_is_stored_twice.md)
- [A sorted file was stored twice once it had more than doubled](grown_sorted_file_is_stored_twice.md)
- [A match of two HATS catalogs in a region fetched every partition](hats_pair_in_region_reads_every_partition.md)
- [A search of a HATS catalog was refused as being in hours](hats_search_is_refused_as_hours.md)
- [`join` and `health` vouched for the old machine for five seconds](health_vouches_for_the_old_machine_for_five_seconds.md)
- [A new object got an id that a history's first part had](history_in_parts_shares_an_object_id_with_a_new_star.md)
- [Hours in capitals, or as a quotient, are missed](hours_in_capitals_or_as_a_quotient_are_missed.md)
- [A hundred cones in one query were refused](hundred_cones_in_one_query_are_refused.md)
- [A broker that hangs is taken for a wrong password](hung_broker_is_taken_for_wrong_password.md)
- [An idle sender's bad batch was `OutcomeUnknown`](idle_senders_refusal_becomes_outcome_unknown.md)
- [An idle server could not mend another process's entries](idle_server_cannot_mend_anothers_entries.md)
- [An idle server took a retired token for its first calls](idle_server_takes_a_retired_token.md)
- [An ingest in doubt beside a drop is not stored twice](ingest_in_doubt_beside_a_drop.md)
- [Parquet files with INT96 times clashed as batches of one catalog](int96_files_of_one_writer_clash.md)
- [An interrupted withdrawal shut hasty senders out](interrupted_withdrawal_shuts_out_hasty_senders.md)
- [A junk schema number stops the consumer](junk_schema_number_stops_consumer.md)
- [Smaller faults of Kafka's commands](kafka_leads_of_release_0_6.md)
- [A file without a key was told that nothing was added, though it had committed](keyless_file_is_told_nothing_was_added.md)
- [Killed processes left drafts in a store for good](killed_openings_leave_drafts.md)
- [A killed `cluster up` left a process that `down` did not stop](killed_up_leaves_an_unknown_process.md)
- [A large upsert never committed beside small ones](large_upsert_never_commits_beside_small_ones.md)
- [A large withdrawal was kept out by small upserts](large_withdrawal_is_kept_out_by_small_upserts.md)
- [A withdrawal of a million ids starved, and held small upserts up](large_withdrawal_starves_beside_small_upserts.md)
- [An epoch that only a later batch declared moved nothing in its receipt](late_epoch_moves_nothing.md)
- [A late attempt at a join undid a later drain](late_join_undoes_a_confirmed_drain.md)
- [A comment in a later file stopped every visit](later_comment_stops_every_visit.md)
- [A later CSV lost the words of a column of text](later_csv_loses_words_of_a_text_column.md)
- [A later CSV with the name 1.10 was refused](later_csv_with_name_1_10_is_refused.md)
- [A later dataset gives all its rows its first file's epoch](later_dataset_lends_its_first_epoch.md)
- [A later folder of files with different epochs was refused](later_folder_loses_its_files_epochs.md)
- [A line of both sums and means was read as a row](line_of_sums_and_means_becomes_a_star.md)
- [A linked copy still ruined an original that had been renamed](linked_copy_still_ruins_a_renamed_store.md)
- [A listing printed another user's control characters](listing_prints_another_users_control_characters.md)
- [A load that release 0.5 began hid its objects' ids](load_across_the_upgrade_gives_one_id_to_two_stars.md)
- [A load that began before epochs were declared was not checked for null epochs](load_is_not_checked_for_null_epochs.md)
- [A local cluster whose nodes all had new disks never came up](local_cluster_with_new_disks_never_comes_up.md)
- [The ledger's log was not folded for hours if garbage was kept long](log_is_not_folded_while_garbage_is_kept_long.md)
- [The time of a lost batch gave other rows after a restore](lost_time_gives_other_rows_after_a_restore.md)
- [A token that had lost a character was said to be revoked](mangled_token_is_said_to_be_revoked.md)
- [The console's map by cell counted retracted rows](map_by_cell_counts_retracted_rows.md)
- [A match with the files of a HATS margin lost its pairs](margin_files_match_nothing.md)
- [What a batch was charged, what it counted for and what its retraction freed all differed](margins_of_small_batches_pass_the_quota.md)
- [A column that was converted from hours was still refused in SQL](mark_of_hours_outlives_its_conversion.md)
- [The masked elements of an array came back through pandas](masked_array_elements_come_back_through_pandas.md)
- [A member that answered could become overdue](member_is_overdue_though_it_answers.md)
- [A member's log grew for as long as nobody made a checkpoint](members_log_grows_while_nobody_folds.md)
- [A mended ledger could never finish a checkpoint](mended_ledger_never_folds_again.md)
- [A merge beside a seed froze the seed's new column](merge_beside_a_seed_freezes_its_new_column.md)
- [A visit whose attempt took most of a turn was never stored](middling_visit_never_wins_its_turn.md)
- [Millions of keys were tried, and nothing broke](millions_of_keys.md)
- [The millionth merge ended merging for good](millionth_merge_ends_merging_for_good.md)
- [A query by time spoilt a mirror's next refresh](mirror_is_refused_after_a_query_by_time.md)
- [A mirror of a store of commit 5aa71dc could be refused when it was refreshed](mirror_of_an_old_store_refused.md)
- [A mirror that was opened during its refresh was spoilt](mirror_opened_in_mid_refresh_is_spoilt.md)
- [Reading a mirror ran its retention](mirror_with_a_retention_goes_its_own_way.md)
- [Some misread batches could not be mended as the changelog said](misread_batch_cannot_be_mended_as_the_changelog_says.md)
- [A misspelt name in `keep` or `columns` is ignored](misspelt_keep_or_columns_is_ignored.md)
- [The move from etcd trusted damage that two members shared, and deleted the sound copies](move_trusts_damage_that_two_members_share.md)
- [A moved store never retracted from a quiet catalog](moved_store_never_retracts_a_quiet_catalog.md)
- [A column of names accounted for VizieR's frame](name_accounts_for_a_frame.md)
- [A named choice lost its column's precision](named_choice_loses_its_columns_precision.md)
- [A name or a remark does not stop a limit on a separation](names_and_remarks_do_not_stop_a_limit.md)
- [A NaN was not missing under `power` or a cast to text](nan_is_not_missing_under_power_or_a_cast.md)
- [A MOC with narrow ranges was read as a speck of sky](narrow_range_moc_is_misread.md)
- [A match with no radius kept a gateway from answering anybody](nearest_in_a_coarse_catalog_wedges_the_gateway.md)
- [A match for the nearest with no radius was slow after a few withdrawals](nearest_is_slow_after_a_few_withdrawals.md)
- [A match with no radius counted rows that had been replaced](nearest_with_no_radius_counts_replaced_rows.md)
- [The root of a negative variance paired a row with its neighbours only](negative_variance_loses_far_pairs.md)
- [A new id repeats a distant seed](new_id_repeats_a_distant_seed.md)
- [A cluster that had shrunk to fewer racks passed for healthy](new_racks_pass_the_five_rack_check.md)
- [A new topic that is written in transactions loses its first alerts](new_topic_with_transactions_loses_alerts.md)
- [A node whose disk failed its syncs exited when it was started](node_whose_syncs_fail_exits_at_its_start.md)
- [A null was not found in a scaled FITS column](null_misses_a_scaled_fits_column.md)
- [A column `object_id` of nulls crashes the publisher](null_object_column_crashes_publisher.md)
- [Numbers that came after a file of nothing but `NA` sorted by their letters](numbers_after_a_night_of_na_sort_by_letters.md)
- [A catalog has no `@objects` until one of its batches has a row](objects_are_missing_until_a_row_comes.md)
- [A batch's new objects can be read one version before the batch](objects_come_a_version_early.md)
- [An object's name is taken for an equinox](objects_name_is_taken_for_an_equinox.md)
- [A catalog's objects ran ahead of its batches](objects_run_ahead_of_their_batches.md)
- [A catalog that commit 5aa71dc began from a pyarrow table refused the next such table](old_catalog_refuses_astropys_notes.md)
- [The old machine of a moved node took its name back](old_copy_of_a_moved_node_takes_over.md)
- [An old pack that had another's bytes was signed as sound](old_pack_with_anothers_bytes_is_signed.md)
- [A receipt of release 0.5 had other pairs after the upgrade](old_receipt_has_other_pairs_after_the_upgrade.md)
- [A receipt with a prior became unreadable after a merge](old_receipt_with_a_prior_becomes_unreadable.md)
- [An embedded store could keep the rows of an old retraction for good](old_retractions_are_never_purged_from_a_store.md)
- [A store of commit 5aa71dc took a diverged copy's ledger, and could delete its own batches](old_store_takes_a_copys_ledger.md)
- [One changed row let a grown file in twice](one_changed_row_lets_a_grown_file_in_twice.md)
- [One comma between semicolons refused a whole catalog](one_comma_refuses_a_whole_catalog.md)
- [One failed request makes Kafka's consumer skip its backlog](one_failed_request_skips_the_backlog.md)
- [One batch from a fast clock hid later batches from `at=`](one_fast_clock_hides_later_batches.md)
- [With one file on both sides, the right side's unit was ignored](one_file_on_both_sides_ignores_the_right_unit.md)
- [One machine's clock retracted a whole catalog](one_machines_clock_retracts_a_whole_catalog.md)
- [One batch of 32-bit floats blurred cuts on real doubles](one_narrow_batch_blurs_cuts_on_real_doubles.md)
- [A batch that a sound gateway called outdated went on to a useless one](one_refusal_leaves_a_batch_at_a_useless_gateway.md)
- [One stall put off the next check of a ledger for hours](one_stall_puts_off_the_ledgers_check.md)
- [One member's stuck disk stopped a cold start](one_stuck_disk_stops_a_cold_start.md)
- [A store that was opened on a full disk later wrote into its snapshot](opening_on_a_full_disk_ruins_the_snapshot.md)
- [The owner's first opening locked a store's group out](owners_read_locks_the_group_out.md)
- [pandas rounded long ids in a folder of answers](pandas_rounds_long_ids_in_a_folder_of_answers.md)
- [A parameter in `ORDER BY` was taken for a column's position](parameter_in_order_by_is_a_position.md)
- [A join whose radius is a column gave no partial answer](partial_join_with_a_radius_from_a_column_is_refused.md)
- [A partial match with no radius outlived its call](partial_match_with_no_radius_outlives_its_call.md)
- [A partial result passed for a whole table](partial_result_passes_for_a_whole_table.md)
- [Two partitions' names became one number](partition_names_become_one_number.md)
- [The partitions of a result had other rows than it had given](partitions_of_a_result_have_other_rows.md)
- [A consumer that is paused during a restore counts a detection twice](paused_consumer_counts_detection_twice.md)
- [A consumer that is paused during a restore leaves alerts stored twice](paused_consumer_leaves_alerts_stored_twice.md)
- [A paused reader on a slow line keeps its place for too long](paused_reader_on_a_slow_line_keeps_its_place.md)
- [Pickling the receipt of a stored batch raised `Denied` or `NotFound`](pickling_a_receipt_raises.md)
- [A pile of rows costs the square of their number, but is bounded](piles_cost_the_square_of_their_rows.md)
- [The recipe for sharing a place worked only before its first back-up](place_cannot_be_shared_as_the_changelog_says.md)
- [A place took the back-up of a copy with another retention](place_takes_the_back_up_of_a_diverged_copy.md)
- [A place whose newest back-up had no mark could take a diverged copy](place_with_no_mark_goes_by_names.md)
- [A sky function took a table's RA of -999 for 81 degrees](placeholder_ra_in_a_sky_function.md)
- [The point of an abbreviation hid a unit](point_of_an_abbreviation_hides_a_unit.md)
- [A Polars series of 32-bit floats became doubles](polars_columns_in_a_dict_lose_their_type.md)
- [A position is moved from another's epoch](position_is_moved_from_anothers_epoch.md)
- [A prior misjudged a cluster over a rich field, and a field of a few rows](prior_misjudges_clusters_and_tiny_fields.md)
- [A prior's density left out the partitions of a HATS catalog that were far from the region](prior_misses_far_hats_partitions.md)
- [The publisher stalls at an expired batch](publisher_stalls_at_an_expired_batch.md)
- [A query converted a store of release 0.5](query_converts_an_old_store.md)
- [Two runs at once stored the middle of a file twice](racing_runs_store_the_middle_of_a_file_twice.md)
- [A column of radii ignores the unit in its name](radius_column_ignores_the_unit_in_its_name.md)
- [A read token could fetch the TAP jobs of its user's admin token](read_token_fetches_an_admin_tokens_job.md)
- [One search with a fast clock retracted every batch](read_with_a_fast_clock_retracts_every_batch.md)
- [A reader of the published topic drops rows that share an id](reader_drops_rows_that_share_an_id.md)
- [A store spoiled its newest snapshot while an older one was open](reading_one_snapshot_ruins_the_next.md)
- [A receipt by a column of radii lacked pairs after a merge](receipt_by_own_radii_misses_pairs_after_a_merge.md)
- [A receipt says nothing of a table that was unshared as its batch was stored](receipt_is_silent_on_an_unshared_table.md)
- [A receipt that read its pairs later could give those of a restored store](receipt_outlives_a_restore.md)
- [A large receipt never crossed a slow line](receipt_over_a_slow_line_is_cut_off.md)
- [A refusal told a guest how full the owner's space was](refusal_tells_a_guest_how_full_the_owners_space_is.md)
- [A message that the broker refuses is overtaken](refused_message_is_overtaken.md)
- [A rename that raised `Conflict` took effect later](refused_rename_lands_later.md)
- [The refusal of a rerun no longer named the earlier key](refused_rerun_names_no_key.md)
- [A save that was settled as `Denied` made its table later](refused_save_lands_later.md)
- [Settings that are refused leave an empty store](refused_settings_leave_a_store.md)
- [A forked worker's refused `submit` was never logged](refused_submit_in_a_forked_worker_is_silent.md)
- [Two stars that were each seen twice passed for a small field](repeated_detections_pass_for_a_small_field.md)
- [A repeated sort key hid the next one](repeated_sort_key_picks_the_wrong_row.md)
- [`replaces` accepted the key of a withdrawal](replaces_accepts_a_withdrawals_key.md)
- [Replacing many batches at once holds up all visits](replacing_many_batches_holds_up_all_visits.md)
- [A rerun after the upgrade stored its rows again](rerun_after_the_upgrade_doubles_rows.md)
- [A share whose answer was lost undid a later unshare](resent_share_undoes_an_unshare.md)
- [A store that was only read never retracted if its machine restarted daily](restarts_never_confirm_a_retention.md)
- [A restore brought a revoked token back](restore_brings_a_revoked_token_back.md)
- [A restore gives a lost object's id to another star](restore_gives_an_objects_id_to_another_star.md)
- [A restore passed over a damaged back-up in silence](restore_passes_over_damage_in_silence.md)
- [A repeated restore said "restored" after one of its results had been renamed](restore_says_restored_after_a_rename.md)
- [A restore lets repeated alerts in](restore_stores_repeated_alerts_twice.md)
- [`restore --at` took no time](restore_takes_no_time.md)
- [A restored catalog at once retracted what had come of age](restored_catalog_retracts_at_once.md)
- [A restored cluster kept the space of aged rows](restored_cluster_keeps_the_space_of_aged_rows.md)
- [A result that was held while an older back-up was restored gave other rows](result_outlives_a_restore.md)
- [A retention stopped on a full disk while `health` passed](retention_stops_on_a_full_disk_unnoticed.md)
- [Retiring secrets cut an operator's own chain of certificates](retire_cuts_an_operators_own_chain.md)
- [The version at which a batch came of age changed after an expiry](retracted_at_changes_after_an_expiry.md)
- [A retraction counted withdrawn rows again](retraction_counts_withdrawn_rows_again.md)
- [A retry over a used DuckDB stream can lose rows](retry_over_a_used_duckdb_stream_loses_rows.md)
- [A returning member keeps to a slow source](returning_member_clings_to_a_slow_source.md)
- [A revoked token went on reading](revoked_token_reads_on.md)
- [A revoked token took a back-up from a second server of a store](revoked_token_takes_a_back_up.md)
- [Revoking the printed token locked a local cluster for good](revoking_the_printed_token_locks_a_local_cluster.md)
- [Other senders can wait longer than one attempt of a slow gateway](rivals_wait_past_one_slow_attempt.md)
- [One back-up by root locked a place's owner out of it](roots_back_up_locks_the_owner_out_of_the_place.md)
- [Rot in the ledger's table of writers passed for healthy](rotten_table_of_writers_passes_health.md)
- [Rubin's errors are taken for arcseconds](rubins_errors_are_taken_for_arcseconds.md)
- [An S3 key with brackets read another object](s3_key_with_brackets.md)
- [A saved result could not be followed with its rows](saved_result_cannot_be_followed_with_rows.md)
- [A match at an epoch left the rows of a saved result where they were](saved_result_is_not_moved.md)
- [A saved search forgets which columns were its catalog's position](saved_search_forgets_its_roles.md)
- [A saved segment stays off a cell that is placed later](saved_segment_stays_off_a_cell_that_is_placed_later.md)
- [One user's table took the place of TAP_SCHEMA for everybody](saved_table_takes_the_place_of_tap_schema.md)
- [The scale of a unit was cut to six digits](scale_of_a_unit_is_cut_to_six_digits.md)
- [A scanner that renamed a column lost its mask or its frame](scanner_rename_loses_mask_and_frame.md)
- [SDSS's errors were doubted once they were stored](sdss_errors_are_doubted_once_stored.md)
- [Seconds under an unknown name were left out of a position](seconds_under_an_unknown_name_are_left_out.md)
- [Seconds under other names are dropped](seconds_under_other_names_are_dropped.md)
- [Secrets that root replaced left the old token good](secrets_that_root_replaces_leave_the_old_token_good.md)
- [A visit between the parts of a seed spoiled its tallies](seed_in_parts_is_refused_when_resent_after_a_first_visit.md)
- [The rows that are selected from a catalog stop moving](selection_of_a_catalog_stops_moving.md)
- [A self-match at the epoch of its left or right rows lost pairs](self_match_at_a_rows_epoch_loses_pairs.md)
- [Drops did not fence a sender that had stayed connected while an older back-up was restored](sender_outlives_a_restore.md)
- [A sender stayed with a cluster that had been replaced](sender_stays_with_the_cluster_that_was_replaced.md)
- [A sender that may not read lost words, and stored a grown folder twice](sender_that_cannot_read_loses_words.md)
- [A store that root had served first could not be served by its owner](serve_by_root_locks_the_owner_out.md)
- [A match with a served HATS catalog gave two stars one id](served_hats_gives_two_stars_one_id.md)
- [A served HATS catalog that lacked partitions answered short](served_hats_that_lacks_partitions_answers_short.md)
- [A served store stayed open to the machine's other users](served_private_table_is_open_to_local_users.md)
- [A served store was unhealthy while another process ingested](server_is_unhealthy_beside_a_writer.md)
- [A server that is behind cannot mend its ledger](server_that_is_behind_cannot_mend_its_ledger.md)
- [A folder's sexagesimal file was skipped as invalid](sexagesimal_file_of_a_folder_is_skipped.md)
- [A shared seed refused its sender's first visit](shared_seed_refuses_its_senders_first_visit.md)
- [An all-sky table in order of RA was refused as being in hours](sky_in_order_of_ra_is_refused_as_hours.md)
- [A slash between remarks hid their units](slash_between_remarks_hides_their_units.md)
- [A slice of a catalog was doubted again for its RA's description](slice_of_a_described_catalog_is_doubted_again.md)
- [A slow gateway dated batches before they were sent](slow_clock_dates_batches_before_they_were_sent.md)
- [An election can be slow just after a slow spell](slow_election_after_a_slow_spell.md)
- [A large visit with `associate` is never stored through a slow gateway](slow_gateways_visit_is_never_stored.md)
- [A slow line with a long queue was taken for a cut one](slow_line_with_a_queue_is_taken_for_cut.md)
- [Where every sync was slow, repair fell to about one segment a second](slow_syncs_shrink_repairs.md)
- [Small batches to a large private table held up everybody's visits](small_batches_of_a_private_table_hold_up_all_visits.md)
- [Small batches of unlike widths passed a quota many times over](small_batches_pass_the_quota_manyfold.md)
- [A small load that fitted its quota was denied halfway](small_load_that_fits_is_denied_halfway.md)
- [After narrow batches had been retracted, a space of 10 MiB held 40](small_wide_batches_count_as_narrow.md)
- [A snapshot was refused after its store had been opened on a full disk](snapshot_is_refused_after_a_full_disk.md)
- [Some declared units are compared without a check](some_units_are_compared_unchecked.md)
- [Some units in names are still ignored](some_units_in_names_are_still_ignored.md)
- [A sort of a union of many catalogs was refused for want of memory](sort_of_a_union_is_refused.md)
- [A sound conversion is refused with a wrong remedy](sound_conversion_is_refused_with_a_wrong_remedy.md)
- [Some sound inputs were refused](sound_input_is_refused.md)
- [Spare copies go while two machines contest a name](spare_copies_go_while_two_machines_contest_a_name.md)
- [A gateway that was behind took a match on a column that its catalog no longer had](stale_gateway_takes_a_match_on_a_lost_column.md)
- [A member's stale label was never mended](stale_label_is_never_mended.md)
- [A bucket that kept an earlier edition's partitions doubled rows](stale_partitions_in_bucket_double_rows.md)
- [A late roll call undid a confirmed join](stale_roll_undoes_a_confirmed_join.md)
- [Stalled save holds up every look at the ledger](stalled_save_holds_up_every_look_at_the_ledger.md)
- [`SELECT t.* FROM TAP_UPLOAD.t` was refused](star_of_an_upload_refused.md)
- [A stated unit was ignored beside the parts of a position](stated_unit_is_ignored_beside_parts.md)
- [Which steps refuse a statement that has very little memory](statements_refused_with_little_memory.md)
- [A stored code lost its zeros](stored_code_loses_its_zeros.md)
- [A stored or matched table forgets its remarks](stored_or_matched_table_forgets_its_remarks.md)
- [A stored seed was refused when it was sent again](stored_seed_is_refused_when_sent_again.md)
- [`submit` raised a timeout itself, where its future should](submit_raises_a_timeout.md)
- [A table that a scanner made keeps a computed column's old unit](table_from_a_scanner_keeps_the_old_unit.md)
- [A table in memory that is ingested twice without a key is stored twice](table_in_memory_is_stored_twice.md)
- [ADBC could miss a table whose name has an underscore](table_with_an_underscore_has_no_schema.md)
- [A CSV from TAP hides that an RA is in hours](tap_csv_hides_that_ra_is_in_hours.md)
- [TAP jobs failed where they should have queued](tap_jobs_fail_where_they_should_queue.md)
- [The audit that failed on 30 real machines failed on one that was crowded, and passed on an idle one](the_audit_of_thirty_machines.md)
- [Ellipses that are as thin as lines lost their pairs](thin_ellipses_lose_their_pairs.md)
- [Three more decisions were made on a stale state](three_more_decisions_on_a_stale_state.md)
- [A time gave two versions beside a writer of release 0.6](time_changes_beside_a_writer_of_06.md)
- [A time gave another version after a slightly slow writer had come](time_gives_another_version_later.md)
- [pandas got a bare integer for a time inside a structure](time_in_a_structure_becomes_an_integer.md)
- [The time of a store of release 0.5 kept moving](time_of_an_upgraded_store_keeps_moving.md)
- [A time of day could not be compared with a constant](time_of_day_cannot_be_compared.md)
- [Times met constants in the wrong unit](times_meet_constants_in_the_wrong_unit.md)
- [An expired tombstone was kept for ever](tombstone_outlives_a_distant_log.md)
- [Tombstones kept the positions of rows that had expired](tombstones_keep_the_positions_of_expired_rows.md)
- [TOPCAT's escapes were read as characters](topcats_ascii_keeps_its_backslashes.md)
- [A condition that every row passed lowered the probabilities](true_condition_lowers_the_probabilities.md)
- [`TRUNCATE(16.06, 2)` was 16.05](truncate_changes_a_value_that_has_no_more_places.md)
- [A node confirmed copies for its dead twin](twin_confirms_a_copy_for_a_dead_node.md)
- [A copy with other positions shared its store's place, and was restored instead of it](twins_back_up_displaces_the_stores_own.md)
- [One of two processes that began a store together was refused](two_first_batches_refuse_each_other.md)
- [A batch that waited was told `Unavailable` after its key had been stored](unavailable_though_the_key_is_stored.md)
- [A union mixes declared units](union_mixes_declared_units.md)
- [A remark that gave two columns one unit reached only the last](unit_of_two_columns_reaches_only_the_last.md)
- [Units slid to other columns when one of them had two words](unit_of_two_words_slides_the_units.md)
- [Units between names shift the position](units_between_names_shift_the_position.md)
- [Units in comments were passed over](units_in_comments_are_passed_over.md)
- [A rename whose call could not be closed raised `Conflict`, and then landed](unsettled_conflict_still_lands.md)
- [A private table was saved under a public name](unshared_table_is_saved_for_everyone.md)
- [`r / 3600` cut an unsigned radius to four places](unsigned_radius_over_3600_loses_pairs.md)
- [A catalog of an earlier release takes no INT96 times with nanoseconds](upgraded_catalog_takes_no_more_int96_times.md)
- [An upsert of an object wiped its tallies](upsert_of_an_object_wipes_its_tallies.md)
- [Upserts with ids of text shut plain batches out](upserts_of_text_ids_shut_out_plain_batches.md)
- [Counting a join on a declared time could be an internal error](using_of_a_declared_time_is_an_internal_error.md)
- [Usual remarks on hours and radians were ignored](usual_remarks_on_hours_and_radians_are_ignored.md)
- [`skyweave verify --at` could call a right answer wrong](verify_at_uses_newer_columns.md)
- [Versions expired up to a second early](versions_expire_a_part_of_a_second_early.md)
- [A visit to wide objects was refused for pairs that it did not have](visit_to_wide_objects_is_refused_for_pairs_it_lacks.md)
- [Visits to other fields defeated a slow batch's objects](visits_to_other_fields_defeat_a_slow_batch.md)
- [A VOTable refused an array that held -32768](votable_refuses_an_array_of_shorts.md)
- [A `where` could not add whole days to a date](where_cannot_add_whole_days_to_a_date.md)
- [A whole name gained a point when its column became text](whole_name_gains_a_point_when_its_column_becomes_text.md)
- [A widened column dropped the star at the cut](widened_column_drops_the_star_at_the_cut.md)
- [The widest batch with objects was refused when it was sent again](widest_batch_with_objects_is_refused_when_resent.md)
- [A window in the order of bytes was an internal error](window_ordered_by_bytes_is_an_internal_error.md)
- [A withdrawal skipped the first name of a list](withdrawal_skips_the_first_name_of_a_list.md)
- [A withdrawn alert returns at a plain restart](withdrawn_alert_returns_at_a_plain_restart.md)
- [Withdrawn and retracted alerts return from a mirror](withdrawn_alerts_return_from_a_mirror.md)
- [A withdrawn object's id went to another star](withdrawn_objects_id_goes_to_another_star.md)
- [A withdrawn row hid the true nearest neighbour](withdrawn_row_hides_the_true_nearest.md)
- [A later withdrawal kept an expired one on the disk](withdrawn_row_stays_on_the_disk_after_it_expires.md)
- [Words passed for a key's nulls](words_pass_for_a_keys_nulls.md)
- [A writer that ran into a damaged ledger did not mend it](writer_that_meets_the_damage_does_not_mend_it.md)
- [A large entry waits on one slow link to the leader](writes_wait_on_one_slow_link_to_the_leader.md)
- [A wrong setting sends every alert to the topic for bad messages](wrong_setting_sends_all_alerts_to_bad_topic.md)
- [xMatch ignored the position that was named for a catalog](xmatch_ignores_named_positions.md)
