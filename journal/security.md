# Logins and ACLs, with one secret for the cluster

The task was to close three ports without slowing the main job. The options below were reasoned
about and not measured, unless a number is given.

Some of this was later undone. [Peers now always use TLS, and the admin port has logins](ports.md), and
[a whole login runs off the client threads](what-a-client-can-cost.md).

## Logging in is a phase, not a state

The request loop could have carried a "logged in yet?" state, with a second frame limit and a timer
in it. Instead `log_in` is a plain async function that runs first and reads exactly one frame at a
time. No request can reach the loop without a pass, so there is no check to forget, and an open
cluster pays an untaken branch for each request and batch. Reading exactly also lets a client send
requests right behind its login, which is how `weir bench` logs in without a state machine of its
own. The price is no re-authentication (KIP-368). What that is mostly wanted for, cutting off a
deleted user, is done directly: the pass notices the version of the ACLs change.

SCRAM is written here on `ring`, in about a hundred lines, and not taken from `rsasl` (which was not
tried). Older librdkafka is known to repeat its nonce, which a strict server refuses; kcat on 2.0.2
is in the tests for that reason. DescribeClientQuotas is served, empty, because Kafka's `configs`
tool asks for a user's quotas when it describes one.

## SCRAM's keys and the bucket

The catalog is archived to the bucket, and users must survive a restore. Kafka keeps SCRAM's stored
key and server key in its metadata log as they are. With them a reader of the bucket could guess
passwords offline and pose as a broker. Leaving them out of the archive would mean resetting 40,000
vans after a disaster. So the broker that takes the request encrypts them with the cluster's secret,
bound to the user's name, and the catalog only carries the result. The cost: the secret must be
backed up, and cannot yet be rotated without setting the passwords again.

## The first user

A password given to `weir found` would be lost with its owner, and would need another way in after
a restore with the wrong secret. `admin` is instead read from a file at each start, and is never in
the catalog.

## Between brokers

Mutual TLS with certificates needs a CA and renewals, and would put encryption on the node's one
thread for everybody. A shared secret needs neither. Brokers sign each other's nonces; encryption is
an option on top, as TLS 1.3 with a raw public key derived from that secret. Running the TLS
handshake always and then dropping to plain TCP would have been one mechanism and not two, but
rustls reads ahead, so the switch needs a further round trip to be safe.

The admin port stays plain HTTP, for probes and scrapers, so a bearer token would cross the network
in the clear. Calls sign a one-time challenge instead.

## Keeping it off the acknowledgement path

TLS handshakes and PLAIN's PBKDF2 run on a pool of lower priority. The socket stays registered with
its client thread, and only the handshake's future moves. SCRAM itself costs the broker a few HMACs.

A fleet has a user for each van, and the catalog is copied for each command, so users and ACLs are
in 256 shared pages. ACLs are kept by user: a check reads that user's and `*`'s, and its verdict on
a topic is remembered by the connection.

## What went wrong

- The first encrypted cluster never formed: a `BufReader` of capacity 0, meant as "no buffer", panics.
- confluent-kafka for Python segfaults after it has reported a refused DescribeUserScramCredentials,
  and shows a refused DescribeAcls as an empty list. It was not tried against Kafka. The tests of
  those two refusals use Kafka's own tools, which report them properly.

## What it costs

`scripts/bench --secure peak` measures it, against the same command without `--secure`. The first
runs, at a tenth of `peak` on three brokers, were on a machine with four times more runnable threads
than cores, so their timings say nothing. They did show that every record is read back with TLS on
both ports, through a rolling restart too.

## Logins and secrets in full

Until it has logged in, a connection may send only four ApiVersions and SASL's requests, in frames of
4 KiB at most, or 64 KiB for a token. It has 10 s for TLS and 10 s more for SASL. Anything else closes it.

A wrong password is answered after 100 ms. One address may try ten passwords a second for one user at each broker, after a burst of 50. Beyond that each attempt is answered only after 3 s, whether the password is right or wrong.
Nobody is ever locked out, and the delay does not hold for an address from which that user has logged in since the broker started. A guesser behind the same proxy is thus not limited.

SCRAM shows a user's salt and iterations before any proof. For a name that does not exist, Weir makes up a salt with the
length, alphabet and iterations of some real user's. A user whose salt is unlike nearly all the others' still stands out, so
set every password with the same tool. A made-up salt outlives a change of the secret, except the first one in a cluster that had users before cluster version 6.

A producer id belongs to the user that asked for it. A batch that another user sends under it is stored under an id of that user's own,
so it can neither take up the first one's sequence numbers nor fence it. That holds for ids from before cluster version 4 too.

Passwords are never stored. SCRAM's stored key and server key would let a thief guess passwords
offline and pose as a broker, so they are encrypted with the cluster's secret (ChaCha20-Poly1305)
before they enter the catalog. The brokers' disks and the bucket hold only that, with user names,
salts and ACLs in the clear. A failed login is logged with its address and no user name.

While the secret is being changed, a broker accepts both, from peers and from commands, and encrypts every stored password under both. The archive keeps passwords under the old secret until its next snapshots replace it. Space around the contents of the secret's and `admin`'s files is ignored. `weir dev` remembers the settings that secure it until `.weir` is removed.
