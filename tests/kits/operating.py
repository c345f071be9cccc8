"""What the tests of repairs, drains and restarts share."""

import json
import time

from cluster import WEIR, Broker, weir


def operate(broker, *arguments, **options):
    return weir(*arguments, f"--admin={broker.admin}", **options)


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.25)
    return True


def add_broker(cluster, **settings):
    """Installs and starts one more broker, with a new id."""
    new, first = len(cluster.brokers), cluster.port
    kafka, peer, admin = (f"127.0.0.1:{first + block + new}" for block in (0, 25, 50))
    data_dir = cluster.dir / f"broker-{new}"
    peers = [f"127.0.0.1:{first + 25 + other}" for other in range(new)]
    settings = {"id": new, "data_dir": data_dir, "join": json.dumps(peers)} | settings
    settings |= {"kafka.listen": kafka, "peer.listen": peer, "admin.listen": admin}
    command = [WEIR, "broker", f"--config={cluster.dir / 'broker-0.toml'}"]
    command += [f"--set={key}={value}" for key, value in settings.items()]
    described = {"id": new, "pid": None, "command": command, "data_dir": data_dir}
    described |= {"kafka": kafka, "admin": f"http://{admin}"}
    cluster.brokers.append(Broker(described, cluster.dir / f"joined-{new}.log"))
    cluster.brokers[-1].restart()
    return cluster.brokers[-1]
