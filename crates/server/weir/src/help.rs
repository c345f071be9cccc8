//! The first help page, which sorts the commands by who needs them, and shell completions.

use std::fmt::Write;

use anstream::print;
use clap::Command;
use clap_complete::Shell;

const GROUPS: &[(&str, &[&str])] = &[
    ("Try it", &["dev"]),
    (
        "Records, topics and clients",
        &["produce", "consume", "topic", "group", "user", "acl", "quota"],
    ),
    ("Run a cluster", &["found", "broker", "status", "top", "settings", "upgrade"]),
    ("Move in from Kafka", &["link"]),
    ("Change its shape", &["grow", "drain", "add-shards", "move"]),
    ("Check and recover", &["verify", "vouch", "revive", "restore", "read-out", "resume"]),
    ("Test and measure", &["bench", "null-broker", "bucket", "bucket-gateway"]),
];

/// clap can only list commands in one block.
pub fn with_grouped_commands(weir: Command) -> Command {
    let names = || weir.get_subcommands().map(Command::get_name);
    let is_grouped = |name: &&str| GROUPS.iter().any(|(_, names)| names.contains(name));
    let others = Vec::from_iter(names().filter(|name| !is_grouped(name)));
    let width = names().map(str::len).max().unwrap_or(0);
    let (header, literal) = (weir.get_styles().get_header(), weir.get_styles().get_literal());

    let mut page = "{about}\n\n{usage-heading} {usage}\n".to_owned();
    for (title, names) in GROUPS.iter().copied().chain([("Other", &others[..])]) {
        let _ = writeln!(page, "\n{header}{title}:{header:#}");
        for name in names {
            let command = weir.find_subcommand(name).expect("a group names only commands");
            let about = command.get_about().unwrap_or_default();
            let _ = writeln!(page, "  {literal}{name:width$}{literal:#}  {about}");
        }
    }
    let page = format!("{page}\n{header}Options:{header:#}\n{{options}}{{after-help}}");
    weir.help_template(page)
}

pub fn print_completions(shell: Shell, mut weir: Command) {
    // Given standard output, clap would panic at a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut weir, "weir", &mut script);
    print!("{}", String::from_utf8_lossy(&script));
}
