# Secured brokers sent the names of groups in the clear

**Who found it.** The independent tester of security, on 9356b53c.

**How it showed.** A relay before an admin port read the names of groups while somebody looked at another broker's status page. It also sent the signed request again, and was answered.

**Cause.** Brokers asked each other over plain HTTP, with a signature that is good for two minutes.

**Fix.** They now use the TLS of the peer port, which the admin port recognises by the client's first message. That proves the secret in both directions, so no signature is sent. A broker of an earlier build is still asked in the old way, until it is upgraded.

**Test.** `test_what_brokers_ask_each_other_on_the_admin_port_cannot_be_overheard`.

**What remains.** The `weir` command uses plain HTTP unless it is given `https://`, as docs/security.md says.
