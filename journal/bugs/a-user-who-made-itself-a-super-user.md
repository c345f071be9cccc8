# A user with Alter made itself a super user

**Who found it.** The independent tester of security, on 9356b53c.

**How it showed.** A user with Alter on the cluster set the password of a name in `auth.super_users`, and logged in as that. The manual's denial to `User:*` did not stop it, and it deleted that denial.

**Cause.** Only `admin` was reserved.

**Fix.** Only a super user sets or deletes a super user's password. The broker that takes the request decides, since the list is a broker's setting.

**Test.** `test_only_a_super_user_sets_or_deletes_a_super_users_password`.

**What remains.** A password that such a user set *before* the name was added to the list is still good. Set it when you add the name.
