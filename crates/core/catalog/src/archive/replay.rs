//! Applies the archive's next segment to a catalog that is being rebuilt from it.

use std::sync::Arc;

use weir_types::format;

use super::{ArchiveError, ArchiveSegment, Body, check_is_known};
use crate::backlog::Applied;
use crate::command::Accepted;
use crate::{Catalog, Command};

impl Catalog {
    pub fn replay(&mut self, segment: ArchiveSegment) -> Result<(), ArchiveError> {
        let (number, through) = (segment.number, segment.through());
        let inconsistent = |why: String| ArchiveError::Inconsistent { segment: number, why };
        // Only the snapshot that follows such a claim says what became of the catalog.
        if matches!(segment.body, Body::Claim { from_a_copy: true, .. }) {
            return Err(ArchiveError::UnfinishedRestore { segment: number });
        }
        if segment != self.next_segment(segment.body.clone()) {
            return Err(inconsistent("it is of another cluster, generation or place".to_owned()));
        }
        match segment.body {
            Body::Founding => {}
            Body::Commands(commands) | Body::CarriedOver { commands, .. } => {
                for applied in commands {
                    self.replay_command(applied).map_err(inconsistent)?;
                    check_is_known(self.cluster_version)?;
                }
            }
            Body::Claim { brokers, by, .. } => {
                self.begin_generation(brokers, by);
                return Ok(());
            }
            Body::Growth { brokers, by } => {
                self.grow(brokers, by);
                return Ok(());
            }
            Body::Revival { up, .. } => {
                self.begin_incarnation(&up);
                return Ok(());
            }
        }
        let archived = Command::Archived { segment: number, through };
        let result = self.execute(archived, self.version);
        result.map(drop).map_err(|rejection| inconsistent(rejection.to_string()))
    }

    fn replay_command(&mut self, applied: Applied) -> Result<(), String> {
        if applied.version <= self.version {
            return Ok(()); // The snapshot was taken while this waited to be archived.
        }
        let command = format::decode(&applied.command).map_err(|error| error.to_string())?;
        let accepted = self.execute(command, applied.version).map_err(|why| why.to_string())?;
        let Accepted::Changed(_, reveals) = accepted else {
            return Err(format!("command {} changes nothing", applied.version));
        };
        self.version = applied.version;
        Arc::make_mut(&mut self.backlog).push(applied, reveals, None);
        Ok(())
    }
}
