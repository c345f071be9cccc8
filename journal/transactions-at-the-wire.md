# Transactions at the wire

[The design](../docs/design/transactions.md) has the protocol inside the cluster. This entry is about what surrounds it.

## What is missing

`producers.transactions` stays off until the shards serve transactions, and the simulator and stock clients have checked them.
