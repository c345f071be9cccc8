# Packages, a chart, and where the front runs

**The problem.** There was nothing to install, and a silent machine held Java's clients for 30 s. [HAProxy cures that](bugs/a-silent-machine.md), but it had not been shipped.

## The image

| option | verdict |
|---|---|
| A Dockerfile | It needs a daemon, so no test had ever built it. Deleted. |
| A static binary in an empty image | musl's allocator and resolver differ from what every test and benchmark runs on. Not built. |
| **The binary, dash and their libraries, packed by umoci** | It is 22 MB, needs no root, and has the very binary of the package. The chart needs the shell to found the cluster from pod 0 alone. |

The package never restarts a broker, since unattended upgrades would restart all of them at once.

## The chart

Helm's `toToml` writes whole numbers as floats, so the chart writes each setting as a line with a JSON value. The number of brokers lies in the ConfigMap and not in the pods' template, or adding one would restart the rest.
A real API server let `helm install --take-ownership` adopt the older manifest's objects only with `--force-conflicts`. That was tried once, by hand.

## The front

| where it runs | verdict |
|---|---|
| Beside each broker | It goes silent with that machine. |
| On machines of its own | One of those can go silent too, with the connections to every broker. It adds a hop, perhaps across zones, and brokers see all clients at one address. |
| **On each client's machine** | It fails only with its clients. Each front asks each broker four times a second, so a thousand of them cost a broker 4,000 small requests a second. That was not measured. |

By default HAProxy takes a server out once its name has not resolved for 30 s. An outage of DNS would then end every connection, so the configuration keeps the last address. That rests on HAProxy's manual, and has no test.

**What it does not cure.** A front accepts a connection and then closes it, where a dead broker would refuse it. KafkaJS's consumer then used up its five retries at its frozen coordinator, started again, and waited for its own old member to expire.
That took 51 s in the one run that we traced. franz-go still reads Metadata only once in 5 s.
