//! The catalog's commands and checkpoints. The result is then read, and changed further.

use weir_catalog::{Catalog, Command};
use weir_types::format::{decode, encode};
use weir_types::{Incarnation, Offset};

use crate::Target;
use crate::samples::samples;
use crate::sealed::{SHARD, Sealed};

/// Each command with the catalog that it is applied to.
struct Catalogs(Vec<(Catalog, Command)>);

pub fn start(round: u64) -> Box<dyn Target> {
    let Sealed { mut past, catalog, .. } = crate::runtime().block_on(Sealed::of_round(round));
    // The samples have every field and command, but no life that led to them.
    if round % 2 == 1 {
        let commands = samples("catalog/commands", |_| true);
        let commands = Vec::from_iter(commands.iter().flat_map(|it| decode::<Command>(it)));
        past = Vec::from_iter(commands.iter().map(|it| (catalog.clone(), it.clone())));
        let catalogs =
            samples("catalog", |_| true).into_iter().flat_map(|it| decode::<Catalog>(&it));
        past.extend(catalogs.zip(commands.into_iter().cycle().skip(round as usize / 2 % 1000)));
    }
    Box::new(Catalogs(past))
}

impl Target for Catalogs {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let both = |(catalog, command): &(Catalog, Command)| [encode(command), catalog.encode()];
        self.0.iter().flat_map(both).map(Vec::from).collect()
    }

    fn feed(&mut self, seed: usize, input: Vec<u8>) -> bool {
        let (catalog, command) = &self.0[seed / 2];
        let decoded = match seed % 2 {
            0 => decode(&input).map(|command| (catalog.clone(), command)),
            _ => Catalog::decode(&input).map(|catalog| (catalog, command.clone())),
        };
        let Ok((mut catalog, command)) = decoded else { return false };
        let revive = Command::Revive {
            shard: SHARD,
            incarnation: Incarnation(0),
            among: [].into(),
            salvage: Box::default(),
        };
        let later = self.0[seed / 2..].iter().skip(1).take(2).map(|(_, command)| command.clone());
        for command in [command].into_iter().chain(later).chain([revive]) {
            let _ = catalog.apply(command);
        }
        for partition in catalog.assignment(SHARD).partitions {
            catalog.past_holes(partition.id, Offset(0));
        }
        let _ = (catalog.voters(), catalog.shard_of_group("g"));
        let _ = catalog.apply(Command::DeleteTopic { name: "scans".into() });
        true
    }
}
