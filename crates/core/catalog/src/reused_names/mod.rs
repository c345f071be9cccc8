//! What keeps a topic apart from an earlier one of the same name.
//!
//! Clients know a topic by its name, and keep what they have learnt of it when it is deleted and created again.
//!
//! Invariant: a name is free only once no shard takes the deleted topic for live (`deleted_names`). Its next topic
//! goes on above the old one's offsets (`floors`), and at no lower leader epochs (`namesakes`).

pub mod deleted_names;
pub mod floors;
pub mod namesakes;
