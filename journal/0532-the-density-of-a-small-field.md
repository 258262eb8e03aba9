# A prior leaves out the sky that was not observed

**The problem.** The density of the right rows was their number over the area of a 14' pixel. A field of 3' then seemed twenty times sparser than it is, and chance pairs seemed sure.

Only the last option was built and measured.

| option | verdict |
|---|---|
| Ask for a `density` whenever a pixel looks uneven | Every survey has an edge, so nearly every match would be refused |
| The smallest pixel around the left row that has enough rows | At an edge that pixel is partly empty too, at every size |
| The distance to the 30th neighbour | It is half the truth along an edge, and it has no bounded reach |
| **The gaps between keys, without those that are far too long for chance** | Chosen |

All keys have equal areas, so n rows cut a pixel into n + 1 gaps, and the old (n + 1) / area is one over the mean gap. Unobserved sky is a few huge gaps, and the median ignores those.
So an evenly covered pixel mostly keeps its old answer. One gap in 65,000 passes for a hole by chance, so a crowded pixel may get the local estimate, which scatters by about an eighth.

Square fields at random places had a counterpart for half their left rows. These are means over the best pairs of 20 fields, or of 4 for the last three rows.

| field | right rows | share that is true | `p_match` before | with holes at 16 medians | with holes at 8 medians (chosen) |
|---|--:|--:|--:|--:|--:|
| 3' | 750 | 0.475 | 0.725 | 0.493 | 0.485 |
| 1' | 83 | 0.496 | 0.796 | 0.520 | 0.500 |
| 3' | 50 | 0.495 | 0.724 | 0.526 | 0.501 |
| 0.5' | 20 | 0.513 | 0.852 | 0.581 | 0.567 |
| 3' | 12 | 0.493 | 0.731 | 0.597 | 0.563 |
| 20' | 11,111 | 0.438 | 0.516 | 0.444 | 0.440 |
| 2' | 11,111 | 0.438 | 0.739 | 0.488 | 0.477 |
| 1' | 27,777 | 0.452 | 0.780 | 0.527 | 0.514 |

**What is left.** A pixel with fewer than 8 rows cannot be told from sparse sky. In the most crowded fields nearly every gap is under 16 square arcseconds, and the density is up to
half too low. That floor is there so that repeated detections of one star do not pass for a crowd. Pixels of an order below 8 may have billions of rows, and are still only counted.

**A wrong guess.** We took the 64 gaps around a row to be local. For a lone star beside a cluster, most of them are the cluster's. So a row must now also have neighbours on the sky.
The table was made before that change.
