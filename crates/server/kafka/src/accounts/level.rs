//! The rate above which a user is heavy.
//!
//! Nobody knows what a broker can carry. But whenever something is short, what all users get is all that
//! there is. So the level is the max-min fair share of half of that: those below it fit twice over, and can
//! go first without waiting for each other.

/// In weight a second. So little is light even if nobody uses more.
const LEAST: f64 = 1e6;

pub fn of(rates: impl Iterator<Item = f64>) -> f64 {
    let (mut small, mut large) = (0.0, Vec::new());
    rates.for_each(|rate| if rate <= LEAST { small += rate } else { large.push(rate) });
    large.sort_by(f64::total_cmp);
    let mut left = (small + large.iter().sum::<f64>()) / 2.0 - small;
    for (place, rate) in large.iter().enumerate() {
        let share = left / (large.len() - place) as f64;
        if *rate > share {
            return share.max(LEAST);
        }
        left -= rate;
    }
    LEAST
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
        assert_eq!(heavy(&[0.9]), 0);
        assert_eq!(heavy(&[500.0]), 1);
        assert_eq!(heavy(&[500.0, 50.0, 0.1]), 1);
        assert_eq!(heavy(&[500.0, 300.0, 50.0]), 2);
        assert_eq!(heavy(&[[40.0; 20].as_slice(), &[5.0]].concat()), 20);
    }
}
