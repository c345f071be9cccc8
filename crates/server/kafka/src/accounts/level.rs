//! The rate above which a user is heavy.
//!
//! Nobody knows what a broker can carry. But whenever something is short, what all users get is all that
//! there is. So the level is the max-min fair share of half of that: those below it fit twice over, and can
//! go first without waiting for each other.

/// In weight a second. Users who together send no more are light, even if nobody else sends anything.
const LEAST_FOR_ALL: f64 = 1e5;

pub fn of(rates: impl Iterator<Item = f64>) -> f64 {
    let mut rates = Vec::from_iter(rates);
    rates.sort_unstable_by(f64::total_cmp);
    let mut left = (rates.iter().sum::<f64>() / 2.0).max(LEAST_FOR_ALL);
    for (place, rate) in rates.iter().enumerate() {
        let share = left / (rates.len() - place) as f64;
        if *rate > share {
            return share;
        }
        left -= rate;
    }
    f64::INFINITY
}

#[cfg(test)]
mod tests {
    use super::*;

    fn heavy(megabytes: &[f64]) -> usize {
        let level = of(megabytes.iter().map(|it| it * 1e6));
        megabytes.iter().filter(|&it| it * 1e6 > level).count()
    }

    #[test]
    fn a_user_is_heavy_above_its_fair_share_of_half_the_traffic() {
        assert_eq!(heavy(&[0.05, 0.04]), 0);
        assert_eq!(heavy(&[500.0]), 1);
        assert_eq!(heavy(&[500.0, 50.0, 0.1]), 1);
        assert_eq!(heavy(&[500.0, 300.0, 50.0]), 2);
        assert_eq!(heavy(&[[40.0; 20].as_slice(), &[5.0]].concat()), 20);
    }

    #[test]
    fn many_small_users_are_heavy_beside_a_tiny_one_however_narrow_the_bucket_is() {
        for each in [0.33, 0.08, 0.01] {
            assert_eq!(heavy(&[[each; 60].as_slice(), &[each / 20.0]].concat()), 60);
        }
    }
}
