//! What is asked of a batch that is opened.

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reading {
    /// It has just arrived, and must be of a kind that every stock consumer reads whole.
    Strict,
    /// It is stored, perhaps by a version that asked less, and must still be searched.
    Lenient,
}
