//! What can go wrong with the log.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("the log does not hold that entry")]
    Gone,
    #[error("the entry is damaged on disk; the replica will fetch it again from its peers")]
    Damaged,
}
