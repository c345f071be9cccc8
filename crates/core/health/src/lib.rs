//! Finds the brokers that limp: they live, but a log would be clearly quicker under another leader.
//!
//! A broker cannot tell that of itself, since it looks the same to it as when all are slow. So its
//! peers judge it, by how long it takes over what an entry needs: a round trip and a write.
//!
//! | step | module |
//! |---|---|
//! | Each broker measures its own work. | `vitals` |
//! | It times probes to the brokers that it shares a log with, which answer with their vitals. | `probe` |
//! | It compares each with the others, and with itself. | `detector` |
//! | One that has done enough harm by being late becomes a *suspect*, and every broker is told. | `harm` |
//! | A broker that a majority of some log's voters suspects *limps*. | `verdict` |
//! | Once it is well again, it must stay so for a while before it is given a lead back. | `quarantine` |
//!
//! Invariant: nothing here can cost a right answer. It only decides when to hold an election.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod detector;
mod harm;
mod peak;
mod probe;
mod quarantine;
mod symptom;
mod verdict;
mod vitals;

pub use detector::{Detector, Hearsay};
pub use probe::{Probe, ProbeAnswer, ProbeSize};
pub use quarantine::{Condition, Quarantines};
pub use symptom::Symptom;
pub use verdict::{Suspects, limping_among};
pub use vitals::{Activity, TICK, Vitals};
