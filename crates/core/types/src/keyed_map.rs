//! The hash table for keys that a client chooses.
//!
//! With a hash that it can predict, a client can put all its keys in one bucket, and each insertion
//! then walks them all. `FxHashMap` is only for keys that Weir itself gives out.

/// Its hash has a secret key, so its order differs from run to run. Nothing that is stored, sent or
/// decided may depend on that order (I1). Where order matters, use a `BTreeMap`.
#[expect(
    clippy::disallowed_types,
    reason = "only its order is random, and nothing depends on that"
)]
pub type KeyedMap<K, V> = std::collections::HashMap<K, V>;
