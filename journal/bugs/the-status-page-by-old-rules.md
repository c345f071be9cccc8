# A deleted user read the status page of a broker that lagged

**How it showed.** A broker was cut off from the catalog's leader, and had heard from a third that there were newer rules. A user who had been deleted still opened its status page, with every topic, group and member.

**Cause.** Only the Kafka port [waited for newer rules](old-access-rules-at-a-start.md). The admin port checked passwords against whatever catalog it had.

**Fix.** It takes no password from the catalog while the broker serves no client, or knows its rules to be old.

**Test.** `test_a_deleted_user_cannot_read_the_status_page_of_a_lagging_broker`.

**Cost.** To look at such a broker takes the secret, or the password of `admin`.
