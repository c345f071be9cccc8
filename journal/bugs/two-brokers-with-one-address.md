# Two brokers with one address

**Found by** the independent tester of upgrades.

**How it showed.** The status said "All is well" while two brokers advertised one Kafka address, and a third of the partitions took no record.

**Cause.** Nothing compared the addresses.

**Fix.** It is a trouble if two brokers that are up have the same one. Only their main listeners are compared.

**Cost.** None.

**Test.** `test_the_status_names_two_brokers_that_advertise_one_address`.
