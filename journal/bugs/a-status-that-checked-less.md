# A link's status and promotion passed what they had not checked

**Found by** the independent testers of links, of outside services and of applications.

**Cause.** The status, the dry run and the promotion each had checks of their own, and what could not be compared was at most a note. They now share `link/differences.rs`, in which every failure to compare is a difference.

| how it showed | fix | test |
|---|---|---|
| An empty topic in the place of a deleted copy was "open already", since it begins at its name's old end. | From cluster version 8 a promoted topic remembers its source, in a setting that is described only by name. Any other must have the source's end, and its last record or else its start. The first form demanded both, and so advised deleting a trimmed topic that was promoted at version 7. | `test_a_topic_of_the_same_name_and_length_is_not_taken_for_a_promoted_copy` |
| Groups whose coordinator was down at Kafka were left out. | A list of groups is whole only if each partition of `__consumer_offsets` has a leader that was asked. A user who may not describe that topic asks for the coordinators of Kafka's usual 50. | `test_no_topic_is_promoted_while_kafka_cannot_list_some_groups` |
| A batch that Weir refuses stopped a partition, which was called "behind". | The status validates the next batch by the broker's own rules, and a dry run all that are uncopied. | `test_what_weir_cannot_take_from_kafka_is_told` |
| Partitions that the source had added were not counted. | They count as empty. | `test_the_status_counts_the_records_of_partitions_that_weir_lacks` |
| Giving up one source ended the links of all others. | It refuses if the topics, promoted ones included, come from several clusters. The question names the topics. | `test_giving_up_one_source_leaves_the_topics_of_another_linked` |
| A topic that had ceased to be compacted stopped for a truncation that never was. | An offset with no record counts as compacted, unless it is in a hole. An aborted record there shows a truncation, now in a compacted topic too. | `a_truncated_source_stops_its_partition_even_if_it_has_grown_again` |
| A setting that Weir refuses took the operator's own value away. | The copy keeps its value, and `max.message.bytes` begins at the most that Weir allows. | `test_what_weir_cannot_take_from_kafka_is_told` |
| A topic whose name begins with `__` was left behind in silence. | A note names it. | `test_the_status_names_a_topic_that_is_left_out_for_its_name` |
| A Weir that was restored from a copy was "behind" for ever, and a promotion never ended. | A partition whose source has reached offset 2⁵² stops. | `a_source_that_was_restored_from_a_copy_stops_its_partition` |
| A dry run passed a group whose id is too long for Weir. | Ids and metadata are held against the broker's limits. | `test_what_weir_cannot_take_from_kafka_is_told` |
| From a source without topic ids, a namesake's retention emptied the copy. | A linked topic does not expire. Before a change or a trim of such a topic, all its partitions must agree with the source's. | `test_a_source_without_topic_ids_changes_no_copy_of_a_deleted_namesake` |

A partition that was empty when it was linked was [cured later](a-loss-before-the-first-copy.md).
Without topic ids, a namesake whose start has passed the copy's end in every partition, with all groups past it, is still taken for the original. Noting a deletion on the copy was rejected, since a Kafka that has only just started calls every topic unknown.

**Cost.** The status lists the groups of both clusters, and fetches from each partition that is behind. A dry run reads all that is uncopied. `status --check` fails for more than it did.
