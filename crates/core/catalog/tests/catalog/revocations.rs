//! No user can put off a revocation, or take all the room for changes while the bucket is down.

use weir_access::{
    AccessChange, Acl, Filter, Gate, Mechanism, Operation, Pattern, Permission, Requester,
    ResourceKind, Secret, Verifier,
};
use weir_catalog::{Catalog, Command, Outcome, Rejection};

use crate::commands::create;
use crate::placement::placed;

struct Stage {
    catalog: Catalog,
    gate: Gate,
    password: weir_access::Credential,
}

impl Stage {
    /// The users `thief` and `ops` may do anything, and nothing is ever archived.
    fn new() -> Self {
        let gate = Gate::new(Secret::new(&"s".repeat(32)).unwrap(), None, &[]);
        let verifier = Verifier::of_password(Mechanism::Sha256, b"pencil", b"salt", 4096);
        let password = gate.credential("any", verifier, [0; 12]);
        let mut stage = Self { catalog: placed(3, 1, 1), gate, password };
        stage.ask("admin", create("scans", 1, &[])).unwrap();
        for user in ["thief", "ops"] {
            stage.ask("admin", stage.set_password(user)).unwrap();
            for kind in [ResourceKind::Topic, ResourceKind::Cluster] {
                stage.ask("admin", add(user, kind, Permission::Allow)).unwrap();
            }
        }
        stage
    }

    fn decided_by(&self, user: &str, command: Command) -> Command {
        let (principal, _) = self.gate.claim(self.catalog.access(), user, &Mechanism::ALL);
        let by = Requester { principal, host: [127, 0, 0, 1].into() };
        self.catalog.requested_by(Some(by), command, self.catalog.version())
    }

    fn ask(&mut self, user: &str, command: Command) -> Result<Outcome, Rejection> {
        self.catalog.apply(self.decided_by(user, command))
    }

    /// Returns how many it made before there was no more room.
    fn flood(&mut self, user: &str, command: impl Fn(usize) -> Command) -> usize {
        let mut outcomes = (0..).map(|number| (number, self.ask(user, command(number))));
        let (made, refusal) = outcomes.find(|(_, outcome)| outcome.is_err()).unwrap();
        assert_eq!(refusal, Err(Rejection::BacklogFull));
        made
    }

    fn fill(&mut self, user: &str) {
        for padding in [3900, 0] {
            self.flood(user, |number| alter("scans", number, padding));
        }
    }

    /// Returns how many blocks there was room for.
    fn reserve_all_producer_ids(&mut self) -> usize {
        (0..).take_while(|_| self.catalog.apply(Command::ReserveProducerIds).is_ok()).count()
    }

    fn set_password(&self, user: &str) -> Command {
        let credentials = [(Mechanism::Sha256, Some(self.password.clone()))].into();
        Command::Access(AccessChange::Passwords { user: user.into(), credentials })
    }
}

fn alter(name: &str, number: usize, padding: usize) -> Command {
    let changes = vec![("flush.ms".into(), Some(format!("{number}{}", " ".repeat(padding))))];
    Command::AlterTopic { name: name.into(), changes, replace: false, validate_only: false }
}

fn add(user: &str, kind: ResourceKind, permission: Permission) -> Command {
    let (pattern, operation) = (Pattern::Literal, Operation::All);
    let (name, user) = ("*".into(), user.into());
    let acl = Acl { kind, pattern, name, user, host: None, operation, permission };
    Command::Access(AccessChange::AddAcl(acl))
}

fn remove_acls(user: &str) -> Command {
    let filter = Filter { user: Some(user.into()), ..Filter::default() };
    Command::Access(AccessChange::RemoveAcls(filter))
}

fn delete(user: &str) -> Command {
    let credentials = [(Mechanism::Sha256, None)].into();
    Command::Access(AccessChange::Passwords { user: user.into(), credentials })
}

#[test]
fn one_user_leaves_room_for_the_changes_of_others_also_after_a_restart() {
    let mut stage = Stage::new();
    stage.fill("thief");
    stage.catalog = Catalog::decode(&stage.catalog.encode()).unwrap();
    assert_eq!(stage.ask("thief", create("own", 1, &[])), Err(Rejection::BacklogFull));
    stage.ask("ops", create("parcels", 1, &[])).unwrap();
}

#[test]
fn a_full_backlog_takes_every_kind_of_revocation_and_no_grant() {
    let mut stage = Stage::new();
    stage.fill("admin");
    let on_topics = |permission| add("thief", ResourceKind::Topic, permission);
    for grant in [on_topics(Permission::Allow), stage.set_password("new")] {
        assert_eq!(stage.ask("ops", grant), Err(Rejection::BacklogFull));
    }
    let new_password = stage.set_password("thief");
    for revocation in [on_topics(Permission::Deny), remove_acls("thief"), new_password] {
        stage.ask("ops", revocation).unwrap();
    }
    stage.ask("ops", delete("thief")).unwrap();
}

#[test]
fn revocations_that_are_made_up_leave_room_for_those_of_others() {
    let mut stage = Stage::new();
    stage.fill("admin");
    let made_up = |_| remove_acls(&"x".repeat(4000));
    stage.flood("thief", made_up);
    stage.ask("ops", remove_acls("van")).unwrap();
    stage.flood("ops", made_up);
    stage.ask("admin", delete("thief")).unwrap();
}

#[test]
fn a_wide_topic_counts_against_its_user_as_each_shard_has_to_log_it() {
    let mut stage = Stage::new();
    stage.ask("thief", create("wide", 10_000, &[])).unwrap();
    assert!(stage.flood("thief", |number| alter("wide", number, 0)) < 400);
}

#[test]
fn no_flood_of_other_changes_outdates_a_revocation() {
    let mut stage = Stage::new();
    let deletion = stage.decided_by("admin", delete("thief"));
    (0..5000).for_each(|number| drop(stage.ask("thief", alter("scans", number, 0)).unwrap()));
    stage.catalog.apply(deletion).unwrap();
}

#[test]
fn a_users_own_new_password_outdates_an_older_one_but_not_its_deletion() {
    let mut stage = Stage::new();
    let late = [stage.set_password("thief"), delete("thief")];
    let [own_password, own_deletion] = late.clone().map(|it| stage.decided_by("thief", it));
    let [password, deletion] = late.map(|it| stage.decided_by("admin", it));
    stage.ask("thief", stage.set_password("thief")).unwrap();
    for late in [own_password, own_deletion, password] {
        assert_eq!(stage.catalog.apply(late), Err(Rejection::Outdated));
    }
    stage.catalog.apply(deletion).unwrap();
}

#[test]
fn a_broker_that_lags_is_told_whose_rights_it_must_doubt() {
    let mut stage = Stage::new();
    let had = stage.catalog.version();
    let doubted = |stage: &Stage| {
        let copy = Catalog::decode(&stage.catalog.encode()).unwrap();
        ["thief", "ops"].map(|user| copy.revocations().may_touch(user, had))
    };
    let vans = || (0..100).map(|number| format!("van-{number}"));
    vans().for_each(|van| drop(stage.ask("admin", stage.set_password(&van)).unwrap()));
    stage.ask("admin", remove_acls("*")).unwrap();
    assert_eq!(doubted(&stage), [false, false]);
    stage.ask("admin", remove_acls("thief")).unwrap();
    assert_eq!(doubted(&stage), [true, false]);

    let before = stage.catalog.clone();
    stage.ask("admin", add("*", ResourceKind::Topic, Permission::Deny)).unwrap();
    assert_eq!(doubted(&stage), [true, true]);
    stage.catalog = before;
    vans().for_each(|van| drop(stage.ask("admin", delete(&van)).unwrap()));
    assert_eq!(doubted(&stage), [true, false]);
    let told = |stage: &Stage, heard_at| {
        let told = stage.catalog.revocations().for_a_broker_at(heard_at);
        ["thief", "van-0", "van-99", "ops"].map(|user| told.may_touch(user, had))
    };
    assert_eq!(told(&stage, Some(had)), [true, true, true, false]);
    for wrongly in [None, Some(stage.catalog.version())] {
        assert_eq!(told(&stage, wrongly), [true; 4]);
    }

    let denial = |number| add(&format!("u{number}"), ResourceKind::Topic, Permission::Deny);
    (0..4096).for_each(|number| drop(stage.ask("admin", denial(number)).unwrap()));
    assert_eq!((doubted(&stage), told(&stage, Some(had))), ([true; 2], [true; 4]));
    assert!(!stage.catalog.revocations().may_touch("thief", stage.catalog.version()));
}

#[test]
fn a_change_for_everybody_names_only_those_whose_acls_it_meets() {
    use {Operation::*, Pattern::*, Permission::*};
    let acl = |user: &str, permission, operation, pattern, name: &str| {
        let (user, name, kind) = (user.into(), name.into(), ResourceKind::Topic);
        AccessChange::AddAcl(Acl { kind, pattern, name, user, host: None, operation, permission })
    };
    let mut catalog = placed(3, 1, 1);
    for allowance in [
        acl("van", Allow, Write, Literal, "scans"),
        acl("clerk", Allow, Read, Prefixed, "pay"),
        acl("*", Allow, Read, Literal, "news"),
    ] {
        catalog.apply(Command::Access(allowance)).unwrap();
    }
    let of_scans = Filter { name: Some("scans".into()), ..Filter::default() };
    for (change, expected) in [
        (acl("*", Deny, Write, Literal, "routes"), [false, false]),
        (acl("*", Deny, Read, Literal, "scans"), [false, false]),
        (acl("*", Deny, Describe, Prefixed, "sc"), [true, false]),
        (acl("*", Deny, Write, Literal, "*"), [true, false]),
        (acl("*", Deny, All, Literal, "payroll"), [false, true]),
        (acl("*", Deny, Read, Prefixed, "p"), [false, true]),
        (acl("*", Deny, Read, Literal, "news"), [true, true]),
        (AccessChange::RemoveAcls(of_scans), [true, false]),
    ] {
        let mut next = catalog.clone();
        next.apply(Command::Access(change.clone())).unwrap();
        let doubted =
            ["van", "clerk"].map(|it| next.revocations().may_touch(it, catalog.version()));
        assert_eq!(doubted, expected, "{change:?}");
    }
}

#[test]
fn new_passwords_for_a_whole_fleet_leave_room_for_producers_to_start() {
    let mut stage = Stage::new();
    stage.fill("admin");
    let new_password = stage.set_password("ops");
    stage.flood("admin", |_| new_password.clone());
    stage.catalog = Catalog::decode(&stage.catalog.encode()).unwrap();
    assert!(stage.reserve_all_producer_ids() > 15_000);
}

#[test]
fn producers_do_not_take_the_room_for_revocations() {
    let mut stage = Stage::new();
    stage.reserve_all_producer_ids();
    stage.ask("ops", delete("thief")).unwrap();
}

/// Denies Alter on the cluster to everybody, which leaves it to the super users.
fn lockout() -> Command {
    let Command::Access(AccessChange::AddAcl(acl)) =
        add("*", ResourceKind::Cluster, Permission::Deny)
    else {
        unreachable!()
    };
    let name = "kafka-cluster".into();
    Command::Access(AccessChange::AddAcl(Acl { name, operation: Operation::Alter, ..acl }))
}

#[test]
fn only_a_super_users_removal_outdates_a_super_users_lockout() {
    let mut stage = Stage::new();
    let [by_admin, by_ops] = ["admin", "ops"].map(|user| stage.decided_by(user, lockout()));
    let other = stage.decided_by("admin", add("*", ResourceKind::Topic, Permission::Deny));
    stage.ask("thief", remove_acls("*")).unwrap();
    for late in [by_ops, other] {
        assert_eq!(stage.catalog.apply(late), Err(Rejection::Outdated));
    }
    stage.catalog.apply(by_admin.clone()).unwrap();
    assert_eq!(stage.ask("thief", stage.set_password("accomplice")), Err(Rejection::Outdated));

    stage.ask("admin", remove_acls("*")).unwrap();
    assert_eq!(stage.catalog.apply(by_admin), Err(Rejection::Outdated));
}

#[test]
fn a_lockout_needs_no_room_among_the_acls() {
    let mut stage = Stage::new();
    let Command::Access(AccessChange::AddAcl(acl)) =
        add("*", ResourceKind::Group, Permission::Allow)
    else {
        unreachable!()
    };
    let named = |name| Command::Access(AccessChange::AddAcl(Acl { name, ..acl.clone() }));
    let made = (0..).take_while(|it| stage.ask("thief", named(format!("g{it}"))).is_ok()).count();
    assert_eq!(made, 4096);
    let rules = stage.catalog.access().version();
    stage.ask("admin", lockout()).unwrap();
    stage.catalog = Catalog::decode(&stage.catalog.encode()).unwrap();
    assert!(stage.catalog.access().version() > rules);
    assert_eq!(stage.ask("thief", stage.set_password("accomplice")), Err(Rejection::Outdated));
}
