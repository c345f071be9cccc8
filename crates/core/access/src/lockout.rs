//! The one ACL that stops a user with Alter on the cluster, however many accomplices it has made.

use crate::{Access, Acl, EVERY, Operation, Pattern, Permission, ResourceKind};

impl Acl {
    /// Whether it leaves Alter on the cluster, and so all changes to access, to the super users.
    pub fn is_lockout(&self) -> bool {
        (self.kind, self.pattern, self.permission)
            == (ResourceKind::Cluster, Pattern::Literal, Permission::Deny)
            && (self.user.as_str(), self.host, self.operation) == (EVERY, None, Operation::Alter)
    }
}

impl Access {
    /// Adds it even if there is no room for more ACLs, which those whom it stops could see to.
    pub fn lock_out(&mut self, lockout: Acl) {
        assert!(lockout.is_lockout());
        self.insert(lockout);
        self.version += 1;
    }
}
