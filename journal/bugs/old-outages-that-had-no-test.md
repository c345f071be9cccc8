# Old outages that had no test

Earlier entries admitted these. Each was tried again.

| what was admitted | verdict |
|---|---|
| [A voter of the catalog never catches up](../limping-brokers.md), since the catalog is checkpointed again before each copy has arrived. | Cured. `a_voter_catches_up_with_a_catalog_that_is_truncated_more_often_than_a_download_takes` tells that story, and passes. The first seed was not kept. |
| [Acknowledgements took over 25 s](../handing-back-over-a-full-link.md) after hiccups on full links. | Not reproduced. Two more runs of that entry's command, with logs of 512 MiB on a very busy machine, had slowest waits of 2.4 and 4.3 s. |
| [A log lacked a replica for 90 s](../faults-that-do-not-end.md) after reboots in turn. | Not reproduced. Nine real brokers were killed in turn under light load and started without their marks, in three rounds, each after one had stuttered. The slowest of the 27 had its shards in sync after 1.0 s. |
| [A long run had an end-to-end p99.9 of 21 s](../long-runs-that-failed.md). | Not tried. It took 23 machines, and nothing says when it happened. |
| [Two of three that limp hide each other](../limping-brokers.md). | Reproduced, and open. |
| [One that limps from the moment it takes the greatest load passes for overloaded](../limping-brokers.md). | Reproduced, and open. |
| [A network that only clients use is not probed](../limping-brokers.md). | True by reading, and not run. A broker cannot tell it from clients that are slow. |
| Deleting a topic holds up its shard's other retention. | [Reproduced, and fixed](a-deleted-topic-held-up-retention.md). |

## Why the limping brokers stay open

A verdict takes a majority of the voters, so that one mistaken broker moves nothing. With two that limp, only one is a witness. Every commit would also wait for one of the two, whoever leads.

To name a broker that is slow under the greatest load was the first rule. It [passed three shards from one full link to the next](../long-runs-that-failed.md), with 239 elections in 11 minutes. No other cure was tried.

Both cost time, and stop nothing. `two_brokers_of_three_that_limp_do_not_hide_each_other` and `a_broker_is_named_though_it_has_limped_since_it_took_the_greatest_load` are expected to fail.
