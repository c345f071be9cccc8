# Files and memory held by unauthenticated clients and abandoned fetches

We read the protocol's code, the broker and the command once more, asking what one client, one stranger or one wrong
address could do. The findings have tests, and all but the turns of a search were seen to fail first. The alternatives were reasoned about, and not measured.

## Descriptors

Kafka connections were limited so that the log could always open a file. The admin and peer ports were not, and need no secret
to connect to. With a limit of 256 files, 300 idle sockets on the admin port took all 256.

Refusing the newest connection would have let a few idle sockets lock out `/healthz` or a peer, and a timeout bounds only how long
each stays. So each port keeps a fixed number of strangers and closes the oldest. A real handshake or scrape is over long before it is that.

## Fetches whose clients have gone

A connection's budget ends with the connection, but the node holds its fetch for the whole wait. 3,000 fetches of 2,000
partitions, each followed by a hang-up, grew a broker from 41 to 299 MB.

Withdrawing a request would take a new event and a search in the node. Keeping the dead connection's budget would let it starve the
living. The desk already knows which requests nobody waits for, so it weighs them, and above a limit shortens new waits to 50 ms.
Consumers then poll more often for up to 30 s, and nothing is refused.

## A cold partition behind a busy one

A batch over its partition's limit is served only as the first of a response, and clients rotate their partitions so that each gets
to be first. We served warm partitions before cold ones whatever the order, so a busy one was always first. First now means first in the request.

## Addresses that lead elsewhere

- `weir vouch --broker 2` went to broker 2's advertised admin address. By default that is loopback, so on another machine it vouched
  for the local disk, and said that it had worked. A vouch now names its broker, and any other refuses it.
- An empty broker takes the lineage of the first peer that has one. Two empty ones stayed connected meanwhile, so after a restore one
  could follow a survivor and the other the new cluster, with a connection between them that no greeting would check again. They now
  trade addresses and hang up. The test shows the hang-up; we did not stage the race itself.

## Searches by time

A search by time inflates a batch on the node's thread, and one request could ask for 65,000 in one turn: long enough to cost
elections (reasoned, not timed). A request may now search a partition only once, and the node finds four records in a turn. Batches that are
made to inflate to the 64 MiB limit could still slow it, and did cost elections, until [the node stopped opening batches](what-a-client-can-cost.md).
