//! `weir user`.

use std::convert::Infallible;
use std::io::{IsTerminal, stdin};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use rpassword::prompt_password;

use super::{Args, note_if_none, report};
use crate::table::{commas, counted, print_json, print_table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a user. Its password is asked for, or read from standard input
    #[command(after_help = "Example:\n  weir user create van-17 < password")]
    Create {
        #[arg(value_parser = new_name)]
        name: String,
    },
    /// Change a user's password, likewise. Its open connections stay open
    #[command(after_help = "Example:\n  weir user set-password van-17 < password")]
    SetPassword { name: String },
    /// List the users. `admin` is not among them: its password is in the brokers' file
    #[command(after_help = "Example:\n  weir user list")]
    List,
    /// Delete a user, and close its connections. Its ACLs stay
    #[command(after_help = "Example:\n  weir user delete van-17")]
    Delete { name: String },
}

pub async fn run(Args { command, json, client }: Args<Command>) -> Result<()> {
    let client = client.connect().await?;
    let existing = async |name: &str| {
        let user = client.users(Some(name)).await?.pop();
        user.with_context(|| format!("there is no user {name}; see `weir user list`"))
    };
    // It is asked for only once, however often the command begins anew.
    let mut password = None;
    let mut set_password = async |name: &str| {
        let given = password.take().map_or_else(new_password, Ok)?;
        client.set_password(name, password.insert(given)).await
    };
    match command {
        Command::Create { name } => {
            let create = async || {
                let is_new = client.users(Some(&name)).await?.is_empty();
                ensure!(is_new, "{name} exists; change it with `weir user set-password`");
                set_password(&name).await
            };
            client.decide(create).await?;
            report(json, "User", &name, "created")
        }
        Command::SetPassword { name } => {
            let replace = async || {
                existing(&name).await?;
                set_password(&name).await
            };
            client.decide(replace).await?;
            report(json, "User", &name, "given a new password")
        }
        Command::List if json => print_json(&client.users(None).await?),
        Command::List => {
            let users = client.users(None).await?;
            note_if_none(&users, "users");
            let rows = users.into_iter().map(|user| [user.name, commas(user.mechanisms)]);
            print_table(["USER", "MECHANISMS"], rows);
            Ok(())
        }
        Command::Delete { name } => {
            let delete = async || {
                let (user, acls) = (existing(&name).await?, client.acls(Some(&name)).await?);
                client.delete_user(&user).await.map(|()| acls)
            };
            let acls = client.decide(delete).await?;
            if !acls.is_empty() {
                let left = counted(acls.len(), "ACL");
                eprintln!(
                    "A new user of that name would have its {left}: `weir acl delete {name}`."
                );
            }
            report(json, "User", &name, "deleted")
        }
    }
}

/// ACLs and logins take `User:ops` for `ops`, so a user with the longer name would be of no use.
fn new_name(text: &str) -> Result<String, Infallible> {
    Ok(weir_input::user_name(text.trim()).into())
}

fn new_password() -> Result<String> {
    let password = if stdin().is_terminal() {
        let password = prompt_password("New password: ")?;
        ensure!(password == prompt_password("Again: ")?, "the two differ; try again");
        password
    } else {
        weir_input::text::read(stdin())?
    };
    let password = password.trim();
    ensure!(!password.is_empty(), "the password is empty; give one on standard input");
    Ok(password.into())
}
