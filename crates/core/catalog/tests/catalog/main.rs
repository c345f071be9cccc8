//! What the catalog decides by itself. Whatever involves the archive is tested in `weir-archive`.

mod commands;
mod counts;
mod late_commands;
mod links;
mod placement;
mod revocations;
mod size;
mod topics;
mod undelete;
mod used_names;
