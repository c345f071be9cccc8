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
    assert_eq!(doubted(&stage), [true, true]);
    assert!(!stage.catalog.revocations().may_touch("thief", stage.catalog.version()));
}
