# A link kept addresses, and gave every call ten seconds

**Found by** the independent testers of outside services and of links.

| how it showed | cause | fix | test |
|---|---|---|---|
| A link stopped for good when brokers came back at new addresses. One name that did not resolve stopped every command. | Names were looked up once. | The client keeps names, and tries all their addresses at each connection. | `test_a_link_follows_its_sources_name_to_a_new_address` |
| A link copied a third cluster that had got its source's address. | It believed whoever answered. | It checks the cluster's id on each new connection, and takes another for a broker that is down. | `test_a_link_copies_nothing_from_another_cluster_at_its_sources_address` |
| Behind 32 Mbit/s a link copied nothing. | A call had 10 s, however many bytes were arriving. | The 10 s count from the last byte that moved. | `test_a_link_copies_over_a_network_on_which_one_fetch_takes_long` |
| Under a quota at the source, a link stood still. | Kafka answers a throttled fetch with no partitions. That counted as a failure, and the survey that followed used the quota up. | It waits for the throttle's time, and asks again. | `test_a_link_goes_on_under_a_quota_at_its_source` |

**Cost.** Each connection of a link begins with one more request. A link must be restarted if a cluster gets another id.
