//! Shares out memory that clients can make a broker keep between their fetches.
//!
//! Invariant: no user takes more than [`SHARE`] times what all of them leave, so one alone gets seven eighths.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

const SHARE: usize = 7;

#[derive(Clone)]
pub struct Room(Arc<Mutex<Shares>>);

struct Shares {
    free_bytes: usize,
    /// Only of the users who hold something.
    held: HashMap<String, usize>,
}

/// Some of one user's bytes. They are free again when this is dropped.
pub struct Charge {
    room: Room,
    user: String,
    bytes: usize,
}

impl Room {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(Shares { free_bytes: bytes, held: HashMap::new() })))
    }

    /// It begins at no bytes.
    pub fn charge(&self, user: String) -> Charge {
        Charge { room: self.clone(), user, bytes: 0 }
    }
}

impl Charge {
    /// False if its user has no room for that.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let mut room = self.room.0.lock().expect("nothing panics while it is locked");
        let held = room.held.get(&self.user).unwrap_or(&0) - self.bytes + bytes;
        let left = (room.free_bytes + self.bytes).checked_sub(bytes);
        let Some(left) = left.filter(|left| bytes <= self.bytes || held <= SHARE * left) else {
            return false;
        };
        (room.free_bytes, self.bytes) = (left, bytes);
        match held {
            0 => room.held.remove(&self.user),
            _ => room.held.insert(self.user.clone(), held),
        };
        true
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.resize(0);
    }
}
