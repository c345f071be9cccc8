# Revoked certificates went on working

**Who found it.** The independent tester of security, on 9356b53c.

**How it showed.** A revoked certificate kept its connection, and mostly logged in anew, in three ways.

1. The broker's own certificate and key did not match, as in the middle of a renewal. The reverse held too: an empty list stopped a renewal.
2. The root revoked an intermediate, and `client_certificates.ca` held the whole chain.
3. The operator also removed the authority.

Reading showed three more. A listed certificate whose issuer was not listed could not be revoked. An intermediate without `keyCertSign` could sign. A list with a wrong issuer revoked nothing, in silence.

**Cause.** The four files were reloaded together or not at all. The library checks no trust anchor against a list, and no intermediate's key usage. And an open connection was closed only by the verdict "revoked".

**Fix.** The pair, the authorities and the lists are each reloaded by themselves. Weir looks listed authorities and clients' own certificates up in the lists, and leaves out an authority that is revoked or descends from one.
An open connection ends if its chain would no longer have been let in. The one exception is a list with a bad signature, which stops new logins only, so that one slip does not cut off a fleet.
A list whose issuer is not listed is reported. It cannot be refused, since it may be an intermediate's.

Expiry still closes no connection. The manual says so, Kafka does the same, and a client that cannot reload its files would be stopped by it.

**Tests.** Seven in `tests/security/test_client_certificates.py`, from `test_a_revocation_holds_though_another_file_cannot_be_used` on.

**Cost.** A `ca` file that is caught half written, with only its first authorities, closes the others' connections once. The lists are kept in memory three times.
