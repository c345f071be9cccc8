# A link refused certificates and properties that Kafka's tools take

**Found by** the independent tester of outside services.

| how it showed | cause | fix |
|---|---|---|
| A Windows path in a comment was an error, and a backslash after the last line dropped that setting. | The library decoded escapes in comments, and forgot an unfinished line. | The link reads the format itself, which also drops two dependencies. |
| It logged in as a user that was commented out of the JAAS entry. | The first match of a search won. | Comments are matched too, and the last option counts. |
| `SASL_PLAINTEXT://host:9092` was refused. | It used the broker's strict parser. | It passes over the protocol. |
| A certificate with `CA:TRUE`, or one that is itself in the trust store, had an "unknown issuer". | The Web's rules allow neither. | The first is accepted if a trusted certificate without name constraints has signed it directly. The second needs no issuer. |
| The common name did not count beside an IP address. | Java looks only for names of the DNS kind. | So does Weir. |

**Not cured.** SHA-1, P-521, a chain above a `CA:TRUE` certificate, and the choice among several keys of one store.

**Tests.** `a_login_is_read_in_each_of_the_ways_that_people_write_it`, `a_protocol_before_an_address_is_passed_over` and `certificates_are_accepted_as_java_accepts_them`.

**Cost.** About 70 lines of our own.
