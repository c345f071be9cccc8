# Client certificates and OAUTHBEARER

**The problem.** A company that moves from Kafka has its own certificate authority or OpenID Connect provider, and ACLs that are written for the names which those give out. Weir had only passwords.
Nothing was to be added to the cost of a produce.

## Ending a connection with its token

| option | cost to a produce | |
|---|---|---|
| Compare the time at each request, as Kafka does. | a comparison | Not built. An idle connection would outlive its token for ever. |
| A timer in each connection's task. | a timer polled at each wake | Not built. |
| Go through all connections twice a second, on the threads for logins. | none | Chosen. Deleted users' connections were already closed that way. |

The price is that an idle connection is closed where Kafka would let it re-authenticate later, and a request that is still under way at the expiry loses its answer.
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
`regex-lite` is the one new library. The workspace's `regex-automata` is built without capture groups.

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
