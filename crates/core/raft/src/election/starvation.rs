//! How much longer to wait for peers, because this replica itself keeps waiting for a processor.
//!
//! Overload comes to all brokers together, so a replica that is often late has peers that are late too. To elect
//! another leader would only add work. This is the local health of Lifeguard (Dadgar et al., 2018).
//!
//! Invariant: a replica that runs on time waits no longer, and so does one that has stood still only once.

use std::time::Duration;

use weir_types::Moment;

/// A busy machine that copes is this late now and then.
const HARMLESS: Duration = Duration::from_millis(25);
/// Two delays count if the replica ran on time for less than this between them.
const IN_A_ROW: Duration = Duration::from_secs(1);
/// A message waits for several turns at each end, and the peer's worst are longer than our usual ones.
const PATIENCE_PER_DELAY: u32 = 16;
const MOST_PATIENCE: Duration = Duration::from_secs(2);
/// Patience takes so many times its own length to wear off.
const FADES_OVER: u32 = 8;

#[derive(Default)]
pub(crate) struct Starvation {
    /// Each with the moment at which it was so.
    last_delay: (Duration, Moment),
    patience: (Duration, Moment),
}

impl Starvation {
    /// The replica has its turn, and was due at `wake`.
    pub fn note_turn(&mut self, now: Moment, wake: Moment) {
        let Some(delay) = (now - wake).checked_sub(HARMLESS) else { return };
        let (before, ended) = std::mem::replace(&mut self.last_delay, (delay, now));
        if wake - ended < IN_A_ROW {
            let patience = (delay.min(before) * PATIENCE_PER_DELAY).min(MOST_PATIENCE);
            self.patience = (patience.max(self.patience(now)), now);
        }
    }

    pub fn patience(&self, now: Moment) -> Duration {
        let (patience, as_of) = self.patience;
        patience.saturating_sub((now - as_of) / FADES_OVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each turn is given by when it was due and when it came, in milliseconds.
    fn patience_at(millis: u64, turns: &[(u64, u64)]) -> u128 {
        let at = |millis| Moment::START + Duration::from_millis(millis);
        let mut starvation = Starvation::default();
        turns.iter().for_each(|&(due, came)| starvation.note_turn(at(came), at(due)));
        starvation.patience(at(millis)).as_millis()
    }

    #[test]
    fn only_delays_in_a_row_make_a_replica_patient_and_that_wears_off() {
        assert_eq!(patience_at(200, &[(50, 70), (100, 120), (150, 170)]), 0);
        assert_eq!(patience_at(5000, &[(50, 5000)]), 0);
        assert_eq!(patience_at(9000, &[(50, 5000), (7000, 9000)]), 0);
        assert_eq!(patience_at(300, &[(50, 150), (200, 300)]), 1200);
        assert_eq!(patience_at(10_000, &[(50, 150), (200, 300)]), 0);
        assert_eq!(patience_at(9000, &[(50, 5000), (5050, 9000)]), 2000);
    }
}
