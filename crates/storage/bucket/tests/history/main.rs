//! The tier's promises, held against a plain list of what was sealed.

mod clients;
mod damage;
mod deletion;
mod retention;
mod sealing;
mod throttling;
mod world;
