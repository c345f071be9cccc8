# A damaged disk of another cluster was let in

**How it showed.** A broker was started on another cluster's volume, whose catalog's checkpoint had one bit flipped. Its registry superseded the two healthy brokers, and the logs lost their majority for good.

**Cause.** A broker knew its cluster only from its catalog. Without one it passed for empty, and took the first peer's lineage while its own logs ran.

**Fix.** The manifest that ends every write names the cluster, its generation and the restore that began that. The broker greets its peers with this, whatever has become of its catalog.

**Test.** `test_a_volume_of_another_cluster_harms_no_other_broker`.

**Cost.** 11 to 26 bytes in each write, mostly in the place of padding. A disk whose last write is from before cluster version 4 does not have them.
