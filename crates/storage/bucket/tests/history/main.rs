//! The promises of sealed history, held against a plain list of what was sealed.

mod answers;
mod clients;
mod damage;
mod deletion;
mod formats;
mod retention;
mod sealing;
mod throttling;
mod world;
