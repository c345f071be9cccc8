# A lease on users and ACLs

**The problem.** A broker that was cut off kept its old users and ACLs for as long as the cut lasted. A deleted user could log in there, and go on writing to a shard whose majority was in the same corner.
`test_a_broker_that_hears_no_other_tells_a_deleted_user_nothing` was expected to fail. A secured broker's `/metrics` also named topics and groups to anybody, and its admin port took passwords in the clear if it had no certificate.

## Options

| option | outcome |
|---|---|
| Deny requests at a broker that is alone. | [Built earlier, and undone](bugs/old-rules-at-a-broker-that-is-alone.md). Streams and KafkaJS end when they are denied. It also misses two brokers that are cut off together. |
| Deny only the requests that describe rules. | It was the guard until now. Logins, Metadata and whole shards stayed open. It is deleted. |
| Close the port whenever the catalog's leader is not heard. | Only reasoned about. Losing two of the catalog's voters would stop every shard. |
| Read the rules from the archive, and close the port only if that fails too. | Chosen. |

The bucket is a second way to hear of a revocation, and a cut between brokers rarely takes it too. The code that reads it existed, for a broker that knows that it has missed a wide revocation.
It now runs whenever a broker is out of touch with the catalog, and each success renews a lease of 30 s from the read's start. Without a lease the socket stops listening, so clients are refused at once and try another broker.

- **A broker starts without a lease.** Otherwise each restart would give a revoked user 30 s more.
- **The lease counts looks, and not time.** With a clock, every pause of 30 s would reset all the connections of a healthy broker, and each request would have to read that clock.
- **Passwords go by the newest rules, and rights by both.** If a changed password had to satisfy both, the new one would be refused as wrong, and that ends a Java client. Rights still cannot come from the archive alone, since they may be meant for a newer topic of that name.
- **A revocation waits for the archive, or else for every broker.** A broker that is cut off may reach a bucket that the others do not, and would renew its lease by an archive that lacks the revocation. So that case is answered with a timeout.
- **The socket stays bound.** `shutdown` ends its listening, and `listen` begins it again, so no other process can take the address meanwhile.

## What it meets

- **A slow bucket.** A read is two round trips, and only of the segments since the last read. The test runs at a steady 2 s too.
- **A restore or a revival.** An archive of a later generation or incarnation renews nothing, so a broker that has missed either closes its ports until it hears a leader.
- **An upgrade.** Nothing new is stored or sent, so it holds at version 6 too.

## What the independent tester of logins found

- **A revocation succeeded by being repeated.** With the bucket and a broker down, `weir user delete` gave up on its request after 10 s, sent it again, found the user gone, and reported success.
  A deletion of ACLs that names no user also sent no removal the second time. Such repeats now wait as the first try does. Without the bucket that wait is 9 s and not 25 s, so that the command hears the reason.
- **`weir_ready` stayed 1 while the ports were closed,** so the alert for a broker that serves no clients was silent.

Nine stock clients each ran a producer and a consumer. All went on while one broker of three closed its port and opened it again. When all three closed for 11 s, none missed an acknowledged record while it ran, but kcat and the consumers of KafkaJS and kafka-python ended on refused connections.

## Costs

A secured cluster stops while both its catalog and its bucket are down. A broker that is out of touch makes up to 34 requests to the bucket every four seconds, and keeps a second catalog meanwhile.
A scrape whose login a broker cannot judge gets the series that name nobody, and not a 401, because that is when the metrics are most needed.

## The rules in full

- Once it is acknowledged, a change is on a majority's disks. It holds on the broker that
  acknowledged it at once, and on each other as soon as that one hears from the catalog's leader:
  normally within milliseconds. A broker that hears of newer rules lets nobody log in or delete a group until it has them, and hangs up on open connections after 3 s if others reach the catalog.
  It also hears whose rights were taken away, and holds those users' connections back at once, for 2 s, and then closes them. If it has missed over 4,096 revocations, or one of something that `User:*` or over 1,024 users were allowed, that is everybody but `admin`.
  It then reads the users and ACLs from the bucket, and its open connections go on with what both its own rules and those allow. They wait up to 20 s for that, and are closed if the bucket is down.
- A broker that does not hear the catalog's leader reads the users and ACLs from the bucket every few seconds. Passwords go by those, and a client may do what both those and the broker's own allow.
  Such a broker can change no topic, user or ACL, since the catalog judges each change again as it applies it.
- **A broker that has reached neither the catalog's leader nor the bucket for 30 s closes its Kafka ports,** and a broker that starts opens them only once it has reached one. Clients take it for down, and go to another. If every broker closes, kcat exits, and consumers of KafkaJS and kafka-python can end with an error.
  So a revocation that has succeeded holds at every broker within 35 s, whatever is cut. Time for which a broker is paused does not count.
- A revocation succeeds only once the bucket has it, or every broker has. While the bucket and a broker are both down, it gets REQUEST_TIMED_OUT, and so does a repeat of it, although it is in force at the brokers that are up.
- It holds for open connections, from their next request. A fetch that is already waiting is authorized again before it is answered.
- Deleting a user's last password closes its connections at their next request, or within about two seconds. Changing a
  password leaves them open. The user's ACLs stay until they are removed.
- A restore brings back users and ACLs as of the archive's end. If the bucket was failing before the
  disaster, check that your last revocations are there.
