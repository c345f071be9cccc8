# Changing the cluster's secret

The secret proves peers to each other, signs admin calls, and encrypts the stored passwords. Changing it stopped every broker and voided
40,000 passwords, so in practice nobody would have changed it, even after it leaked.

## How many restarts

| option | restarts of each broker | against |
|---|---|---|
| Accept the new, then use the new, then drop the old. | 3 | Swapping too early cuts a broker off. |
| **Hold both, then drop the old.** | 2 | A broker with both must suit neighbours that have only the old, and later only the new. |
| Hold both, and let the catalog retire the old. | 1 | A peer is let in before anybody has a catalog. And a connection that the old secret opened must end, which a restart does anyway. |

With two restarts, brokers that have only the old secret never meet brokers that have only the new one.

**Peers.** Dialling again with the other key would work, but each first try would log "does not hold this cluster's secret". TLS already has a list
in each direction: ALPN from the client, and certificate authorities from the server. Each side puts its public keys there, so one handshake is enough.

## The passwords

| option | against |
|---|---|
| Encrypt them under one data key, and wrap only that under each secret. | One small command. But whoever had the old secret has the data key for good, and with it every password that is set later. |
| Encrypt each again at its next login. | A van that is parked for a month loses its password. |
| **Encrypt each under both secrets, and later remove the old copy.** | 64 to a command, so 1,250 commands for 40,000 users with two mechanisms. |

A relock names the bytes that it replaces. Without that it could overtake a change of password and bring back the one that was stolen.
That also lets any broker do the work, with no leader and no command for the operator to forget.

The first rule was "make each password's locks match my secrets". A broker that had not yet been restarted would then have removed
the new lock as fast as the others added it. So the locks are ordered, and a broker removes only those that are older than its own secret.

## What it costs

The salt that is made up for an unknown user comes from the secret, and a real user's does not. Somebody who asks about one name before and after
a change learns whether it exists.
