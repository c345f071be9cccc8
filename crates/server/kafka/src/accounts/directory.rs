//! Finds a client's account, and the quotas that it shares with others.
//!
//! Invariant (I5): there are at most [`MOST_ACCOUNTS`], and one more for each user.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use weir_catalog::{ClientQuotas, QuotaKey, QuotaKind};

use super::quota::Quota;
use super::{Account, Name};

/// Client ids that come after so many are counted together.
const MOST_ACCOUNTS: usize = 100_000;
const OTHER_CLIENTS: &str = "(others)";
/// Whom quotas take a client for that has not logged in, as in Kafka.
pub const ANONYMOUS: &str = "ANONYMOUS";

/// By the name that shares go by, whether each is heavy in each direction.
pub type HeavyUsers = HashMap<String, [bool; 2]>;

#[derive(Debug, Default)]
pub struct Directory {
    accounts: HashMap<Name, Arc<Account>>,
    /// Since the accounts were last settled.
    pub opened: Vec<Arc<Account>>,
    pub heavy: Arc<HeavyUsers>,
    pub limits: Arc<ClientQuotas>,
    quotas: HashMap<QuotaKey, Weak<Quota>>,
}

impl Directory {
    pub fn open(&mut self, mut name: Name) -> Arc<Account> {
        if self.accounts.len() >= MOST_ACCOUNTS && !self.accounts.contains_key(&name) {
            name.client_id = OTHER_CLIENTS.into();
        }
        if let Some(account) = self.accounts.get(&name) {
            return account.clone();
        }
        let account = Arc::new(Account::new(name.clone()));
        account.set_standing(&self.heavy);
        self.apply_limits(&account);
        self.accounts.insert(name, account.clone());
        self.opened.push(account.clone());
        account
    }

    /// Closes it unless somebody besides the caller has it.
    pub fn close(&mut self, account: &Arc<Account>) -> bool {
        Arc::strong_count(account) == 2 && self.accounts.remove(&account.name).is_some()
    }

    /// A quota that the account had already keeps its debt.
    pub fn apply_limits(&mut self, account: &Account) {
        let Name { user, client_id, .. } = &account.name;
        account.set_quotas(QuotaKind::ALL.map(|kind| {
            let (key, rate) =
                self.limits.find(kind, user.as_deref().unwrap_or(ANONYMOUS), client_id)?;
            Some(self.quota(key, rate))
        }));
    }

    /// The quota that another broker has reported on, unless this one's catalog has none like it.
    pub fn reported_quota(&mut self, key: &QuotaKey) -> Option<Arc<Quota>> {
        let [user, client_id] = [&key.user, &key.client_id].map(|it| it.as_deref().unwrap_or(""));
        let (key, rate) = self.limits.find(key.kind, user, client_id).filter(|it| it.0 == *key)?;
        Some(self.quota(key, rate))
    }

    fn quota(&mut self, key: QuotaKey, rate: f64) -> Arc<Quota> {
        if let Some(shared) = self.quotas.get(&key).and_then(Weak::upgrade) {
            shared.set_rate(rate);
            return shared;
        }
        if self.quotas.len() == self.quotas.capacity() {
            self.quotas.retain(|_, quota| quota.strong_count() > 0);
        }
        let quota = Arc::new(Quota::new(key.clone(), rate));
        self.quotas.insert(key, Arc::downgrade(&quota));
        quota
    }
}
