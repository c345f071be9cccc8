//! What the catalog decides by itself. Whatever involves the archive is tested in `weir-archive`.

mod commands;
mod early_builds;
mod late_commands;
mod placement;
mod revocations;
mod topics;
