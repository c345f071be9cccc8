//! Settles the users' accounts.

use weir_kafka::Accounts;

pub(crate) async fn run(accounts: Accounts) {
    loop {
        tokio::time::sleep(Accounts::SETTLE_EVERY).await;
        accounts.settle();
    }
}
