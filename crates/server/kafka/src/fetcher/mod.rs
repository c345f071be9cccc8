//! What a consumer asks for in a fetch, and what its connection remembers from one to the next.
//! `fetch` answers it.

mod backlog;
mod crowd;
mod part;
mod position;
mod quiet;
mod redirects;
mod request;
mod room;
mod session;

pub use backlog::{Backlog, ReadAhead};
pub use crowd::Crowd;
pub use part::{Part, Served, end_of};
pub use position::{Position, Positions, Wanted};
pub use quiet::Quiet;
pub use redirects::Redirects;
pub use request::FetchRequest;
pub use session::{Session, Sessions};
