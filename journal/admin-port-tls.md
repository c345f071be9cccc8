# TLS on the admin port

The status page and `curl -u` send a user's password, and the port spoke only plain HTTP. Four kinds of caller use it: browsers, `weir`'s commands, other brokers, and probes or scrapers.
The options were reasoned about, and only the last was built.

| option | what speaks against it |
|---|---|
| The port speaks only TLS once there is a certificate. | Every probe, scraper and script of a secured cluster breaks at the upgrade, and so do the calls of brokers that are not yet upgraded. |
| A second port speaks TLS. | Its address must go into the catalog, which is a new format, and into every firewall. |
| Commands and brokers verify `tls.certificate`. | Brokers have no setting for an authority. The certificate names the Kafka listener's host, which is often not the admin port's, and never that of a forwarded port. |
| **One port speaks both, and holders of the secret use a key that is derived from it.** | Plain HTTP stays open until `admin_requires_tls` is set. |

The first byte tells TLS from HTTP. A ClientHello that asks for a raw public key gets the secret's key, by the code that [peers use](ports.md#peers-always-use-tls), and any other gets the certificate.
The key has another label than the peers', so a command's connection cannot be led to a peer port.

With `admin_requires_tls`, a plain request gets 426, and a command or broker repeats it over TLS. So no URL in `cluster.json`, the status or a script had to change.
More important, `weir restore` still finds a running cluster whatever its own settings say. Had the scheme come from the caller's settings, that check would have failed in silence.

A command that is given `http://` can be kept on plain HTTP by whoever can rewrite its traffic. That shows them the status, but gives them no credential, since the secret only signs. `--admin https://` closes that too.

Probes and `/metrics` stay open over plain HTTP. They need no login, so TLS would hide nothing from anybody who can reach the port.
