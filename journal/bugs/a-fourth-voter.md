# A cluster that shrank kept a fourth voter

**How it showed.** Seven brokers in three zones were drained to four. All four voted in the catalog, two of them in one zone, and the loss of that zone stopped all sealing and repair.

**Cause.** The planner dropped a surplus voter only if it was gone or draining.

**Fix.** While the catalog has too many voters and all are in sync, it gives up one of the most crowded rack. [Later](voters-dropped-one-by-one.md) it came to choose them all at once.

**Cost.** None.

**Tests.** `test_a_cluster_that_has_shrunk_still_survives_the_loss_of_a_zone`, `the_catalog_goes_back_to_three_voters_in_three_racks_whichever_brokers_leave`.
