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

## What the chart relies on, and what was tried

The chart's pods meet the `restricted` standard.

| it relies on | so that |
|---|---|
| `weir found --if-unused` before each start of `weir-0` | The first start founds the cluster. With a new volume, `weir-0` joins it like any other broker. |
| pods that start in parallel | None is ready until its peers run, so one at a time they would wait for ever. |
| [`/readyz?cluster`](../docs/operations.md#a-rolling-restart), until a new pod is first ready | A rollout stops the next broker only when every replica is in sync. It halts while any other broker is down. |
| `/readyz` from then on, and a budget of one disruption | An eviction stops a broker only when all the others are in sync. |

The front asks each broker twice a second whether it runs. TLS and logins pass through untouched. If a front crashes, its machine's clients lose their connections, and retry until it is started again. If it freezes, they wait.

`scripts/release` makes a Debian package, a tarball, an image and a Helm chart, which a tagged release has ready made.

A test reads the commands out of this guide and runs them, from the first to the last, with TLS and logins (`tests/operating/test_guide.py`). Its machines are
folders and loopback addresses, with small logs. `weir bucket` stands in for S3, and short scripts for `scripts/release`, `apt-get`, `runuser` and `systemctl`.
Other tests install the real package, and run a load from it, from the tarball and from the image's files. A real API server and scheduler of Kubernetes 1.34 take the chart and place its pods.
One more test starts processes as the chart says, rolls them, and replaces the volume of `weir-0`.

An earlier version of the guide was also run on nine namespaces of one machine, each with its own network, `/etc` and `/dev/shm`, and a stand-in for an instance's role.

**Not tried:**
- Amazon S3 itself, and so the bucket policy; the only store not ours that the tests use is moto. Nor credentials from a web identity, ECS or EKS.
- systemd. `systemd-analyze verify` has read the unit, but it has never run.
- Docker, a Kubernetes node that runs the pods, and the Prometheus operator. The workflow that publishes a release has not run.
- Versioning, replication and VPC endpoints. What is said of them is from what we know of S3.
- Grafana. The dashboard's queries run in a real Prometheus, and `promtool` tests the alert rules on made-up series.
- Real zones and cloud disks. The sizes and costs above are arithmetic.
