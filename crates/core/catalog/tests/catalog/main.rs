//! The catalog's promises, shown on a bucket in memory with time paused.

mod archive;
mod cluster;
mod deletion;
mod disaster;
mod formats;
mod moves;
mod ownership;
mod placement;
mod revival;
mod storm;
mod topics;
mod verify;
