# Client certificates and OAUTHBEARER

**The problem.** A company that moves from Kafka has its own certificate authority or OpenID Connect provider, and ACLs that are written for the names which those give out. Weir had only passwords.
Nothing was to be added to the cost of a produce.

## Ending a connection with its token

| option | cost to a produce | |
|---|---|---|
| Compare the time at each request, as Kafka does. | a comparison | Chosen in the end. Only connections with a token pay it. An idle connection outlives its token, but can do nothing. |
| A timer in each connection's task. | a timer polled at each wake | Not built. |
| Go through all connections twice a second, on the threads for logins. | none | Built first, and deleted. |

The sweep closed connections with requests under way, and we took that for a small price. It was a duplicate: an outside check found that aiokafka, which never renews a token and is not idempotent by default, stored 10 of 45,954 records twice in a minute, where Kafka stored none.
The runs below had the sweep, and missed it because their clients were idempotent.
A producer and a consumer of each client ran for 45 s with tokens of 12 s, on three debug brokers on a crowded machine:

| client | records sent, acknowledged and read once | re-authentications | connections closed at expiry |
|---|---|---|---|
| Java | all 40,540 | 26 | 6 |
| librdkafka | all 41,900 | 28 | 0 |
| franz-go | all 42,740 | 24 | 9 |

There, a whole login from Python with TLS took 7.6 ms with RS256, 7.7 ms with a token of 27 kB, and 8.7 ms with PLAIN. Each is the median of 300.

## Names

Prefixes such as `oauth:ops` would keep the authorities apart, but no ACL from Kafka would then fit, and an application could not move from a password to a token. So there is one space of names, as in Kafka.
Kafka also has one list of super users. Weir has one for each method, because a provider's first user is often called `admin`.

The catalog judges a change by whether its requester is still the same user. A flag for external users in that command would have needed a cluster version.
Instead the broker fills in whichever user has the name at that moment, or none. No stored or sent format changed.

`x509-cert` prints RFC 4514's form, where Java writes an e-mail address as `1.2.840.113549.1.9.1=#16…`. So Weir spells subjects itself.
Five subjects with escapes, multi-valued parts and unusual attributes came out as in Java 17, when their strings were UTF-8. Java 17 garbles BMPString and non-ASCII TeletexString, and Weir decodes them.

## Libraries

`jsonwebtoken` 12 comes with aws-lc or RustCrypto, and Weir keeps to ring. ring takes RSA keys as a JWK has them, so what is left is to split a token and compare five claims.
`regex-lite` reads the mapping rules. The workspace's `regex-automata` is built without capture groups.

## Keys

A common design fetches keys for an unknown `kid` at most every so often, and refuses tokens in between. A forged token could then get a good one refused just after a rotation, and a Java client takes a refusal as final.
So a login waits for a fetch that began after it came, and fetches are a second apart. If that fetch fails, the client is hung up on and not refused.

Keys are not stored on disk. While the provider is down, clients get no new tokens either, so stored keys would help only for the rest of a token's life. `oauth.jwks_url` takes a file for those who need more.

## What went wrong

- `--set listeners.vans.methods=certificate` was refused: no listener had had a list before, and lists were recognised only under fixed names.
- `--set client_certificates.super_users=CN=ops,O=Example` would have been split at its comma, and made `CN=ops` a super user. It is refused.
- rustls does not verify a client's certificate again when it resumes a session, so listeners that take certificates resume none.
- A revoked certificate's open connections stayed, and the advice to deny its user by an ACL does nothing to a super user. Now each open connection's chain is verified again when the files change, on the threads for logins. Closing all connections instead would have been simpler, but a list that is published hourly would then cause a storm of handshakes.
- webpki consults only the first list that covers a certificate, so a list that was appended to the file revoked nothing. The lists are now sorted, the newest first.
- A set of keys with none that Weir can use counted as an outage, so the keys that the provider had withdrawn stayed in use. Now they are dropped, and clients are hung up on.

## What a comparison with Kafka found

| find | cause | cure |
|---|---|---|
| A revoked certificate got in if its file of lists began with a byte order mark. | The PEM library passes over what it does not recognise. | The items that were read must be as many as the file's `BEGIN` and `END` marks, and it must be all text. Repairing each way of saving was rejected, since the next would again be silent. |
| A partner's listed certificate signed a super user's name. | A trust anchor keeps no basic constraints. | Only an authority becomes an anchor. Any listed certificate is accepted by its exact bytes. A root of version 1 says nothing of itself, and so is no authority, though Java takes it for one. |
| One rotation of a P-256 key in 128 shut out every client. | The provider dropped a leading zero. | Coordinates are padded. A token that names a key which Weir cannot use is told so. |
| P-521, and ECDSA with SHA-512, were refused. | ring lacks them. | RustCrypto's curves verify only those. aws-lc has them too, but needs CMake and would replace ring everywhere. |
| A subject of 262 bytes was refused. | ACLs took names of 255. | An ACL's user has up to 1,024, from cluster version 7, since the catalog judges that. |
| `RULE:(.*)/$1@fleet/` gave another name. | Java also replaces the empty match at the end. | Weir loops as Java does, and refuses syntax that the library would read otherwise. Look-around is still refused: `fancy-regex` has it, but its `\w` is not Java's, which would again be silent. |

## One wrong clock

The independent tester of logins found that a broker judged tokens and certificates by its own clock. One that was ten minutes ahead refused every token of five minutes as expired, and a Java client takes a refusal as final. One that was behind refused new tokens, and took expired ones.
Such a broker now goes by the agreed time. Hanging up on its clients instead would have cut them off from the shards that it leads. The time for records would not do either, since it is held ahead after a step back.
A session's end is kept on the monotonic clock, so a request reads no time of day.

## The finer rules

A broker whose clock is a minute or more from [the time that most brokers show](bugs/date-by-the-clock-and-expire-late.md) judges certificates and tokens by that time.

A subject is written as in RFC 2253. An ACL can name a user of over 255 bytes from cluster version 7. A broker does not start with a mapping rule that it cannot honour. A certificate in `ca` signs for others only if it says `CA:TRUE`, and its key usage allows signing certificates. A file of which any item cannot be read is refused whole. Revocation lists are matched to their authority by name, and the newest counts.

A token's `nbf` may be 30 s ahead. A client whose token is refused is told why. While the provider is unreachable, a client whose key is unknown is disconnected, and tries again.

Brokers find the provider's keys by OpenID Connect discovery, or at `oauth.jwks_url`. They fetch them every five minutes, and also when a token fits no known key, so the provider may rotate keys at any time.
