# Securing the peer port and the admin port, and the limit on open files

A review of the secured cluster found that its peers' handshake could be relayed, that its admin port trusted anybody, and that a full
broker kept the wrong connections. Each cure has a test on real processes that failed first. Alternatives were reasoned about, and
not measured, unless a number is given.

## Peers always use TLS

Brokers signed each other's nonces, and then spoke plain TCP unless `auth.encrypt_peers` was on. A comment said that no signature could
be relayed. That was true of a stranger who *dials* two brokers, and we had tested just that. But one who *listens* on a stopped
broker's port is dialled, passes both signatures on, and then owns a socket that each side trusts.

| option | |
|---|---|
| sign the two brokers' ids as well | Stops that relay, but not one on the path between the two brokers that were meant. |
| a MAC on every frame, from a key that the handshake makes | Sound, and cheaper than encrypting. It is a second home-made protocol. |
| **TLS always, with the key that was already derived from the secret** | Deletes a protocol. The proof is bound to the connection's own keys. |

The cost falls on the node's thread, which has the peers' sockets. These are its processor seconds on three brokers together, in runs
of 8 s, taken in pairs with the setting off and on. The machine had nearly three runnable threads for each core, so latency said nothing.

| load | plain | TLS |
|---|---|---|
| a tenth of `peak`, 30 MB/s | 3.4, 3.4, 3.9 | 3.4, 4.1, 4.6 |
| a tenth of `bulk`, 20 MB/s | 2.2, 2.0, 2.4 | 2.4, 2.4, 3.1 |

So about a fifth more, and the guide's configuration had it on already. A stranger can now make a broker sign, which a nonce did not, so the
accepting and the handshake moved to a thread of their own. A flood of handshakes had been 99% the node's work, and is now 1%.

## The admin port

**Host and Origin.** On loopback, a page on any site could post to the port, or read it by DNS rebinding. Scripts must keep working through
port forwarding, so the port number is ignored and any IP address will do: rebinding needs a name. Looking a name up to see whether it is
ours would be exactly the attack. Accepting any name that begins with the machine's would admit `weir-0.evil.example`. So the names
are listed: the machine's own from `/etc/hosts`, the advertised ones, and `admin_hosts`.

**A login.** Commands already signed a one-time challenge to change something. Many look at once, and each would spoil the others'
challenge, so the one for looking changes by the minute instead. Whoever could replay it has already seen the answer. Brokers
sign their requests for each other's figures in the same way.

A browser cannot sign. Over plain HTTP it has no WebCrypto, and the secret should not be typed into one anyway.

| option | |
|---|---|
| a link with a token, printed by a command | No password on the network, but only somebody with the secret could open the page. |
| TLS on the port, with the clients' certificate | The right end. Every probe, scraper and script would have to change. |
| **HTTP Basic, with a Kafka user's password, for looking only** | Every browser and `curl` has it, and ACLs say who may. The password is in the clear, so the guide makes a user for it. |

**Memory.** Each `GET` made its own copy of a page, and kept it for as long as the client did not read: 100 of them took 684 MB in the test.
A budget that refuses would let a stranger take the metrics away. So those who ask together share a copy, and when too many are unread,
the latest is served again. The worst that a stranger can do is make a very large page 20 s old.

## Who leaves a full broker

At the limit of open files we closed each newcomer. Stock clients hold several connections for each that they use, so 40,000 vans
filled nine brokers with idle ones, and those with records to send were reset.

An idle timeout, like Kafka's ten minutes, frees nothing in the minute that matters. So the idlest connection now makes way. An exact
list in order of use would take a lock at each read. Instead a connection stores a time, and whoever needs a place re-files
the entries that have been heard from since, until the first has not.

A newcomer needs a descriptor before anybody knows who it is. So strangers have a share of their own, in which the oldest makes way, and a
client is put out only for one that has logged in. A user who opens connections without end does put out other users' idle ones, which then
reconnect. A limit for each user would stop that, but a whole fleet may be one user.

## A salt that gave users away

For an unknown name we made up 32 bytes of salt. Java's tools make 25 or 26 letters and digits, and librdkafka 64 bytes. The broker cannot choose or
pad a salt, since the client hashes the password with it before Weir sees anything. So a decoy now copies the length, alphabet and
iterations of a real user, who is picked by a keyed hash of the name. Writing it showed a second leak: a decoy had the same salt for both
mechanisms, which no real user has. A decoy can change when its model comes or goes, as a real salt does with its password.

## A certificate's expiry

Fourteen days' warning would make a certificate that lives for a day a trouble for ever, and `weir status --wait` would never return. So
it is fourteen days or a quarter of its life, whichever is less.

## The rules in full

With a secret, every connection between brokers is TLS 1.3. Both ends prove that they hold a key that is derived from the secret,
so there is no certificate to manage. Then they check each other's cluster id. Whoever relays the handshake can neither read nor
add a byte. An unauthenticated caller sees the public half of that key, which is one more reason for a random secret, and is cut off within a second.

On the admin port, the secret never crosses the network. A request is answered with 401 and a challenge, and is sent again with an HMAC of the challenge and itself. That is good for one change, once, or for
looking at one page for up to two minutes.

A broker whose users and ACLs may be old takes no password but `admin`'s. It answers a scrape that has a login as if it had none.

The admin port's certificate is that of `[tls]`, or else of the first listener that has one. It refuses with 403 what another site's page could make an operator's browser send:

- `Host` must be an IP address, `localhost`, the machine's name or its aliases in `/etc/hosts`, a name that the broker advertises,
  or one in the setting `admin_hosts`. Any port will do, so forwarding works. Only the two probes take any host.
- `Origin`, if there is one, must be that same host and port. So a proxy must pass `Host` on unchanged.

A client is told only of addresses on the listener by which it came. Through a listener that its leader lacks, a partition reports LISTENER_NOT_FOUND.
