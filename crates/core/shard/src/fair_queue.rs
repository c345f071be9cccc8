//! A queue in which light users go first, and heavy ones take turns (deficit round robin).
//!
//! Invariant: the items of one line leave in the order in which they came, but for those that are inserted.

use std::collections::VecDeque;

use weir_types::Flow;

/// The weight that a heavy line may take in one turn.
const QUANTUM: isize = 64 << 10;

pub(crate) trait Queued {
    fn flow(&self) -> Flow;
    /// What it costs the shard, in bytes.
    fn weight(&self) -> usize;
}

pub(crate) struct FairQueue<T> {
    light: VecDeque<T>,
    /// None is empty. It is the first one's turn, and that has credit.
    heavy: VecDeque<Line<T>>,
    /// Of the line that was last emptied, since one heavy user empties its line with every entry.
    spare: VecDeque<T>,
}

struct Line<T> {
    number: u8,
    credit: isize,
    items: VecDeque<T>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { light: VecDeque::new(), heavy: VecDeque::new(), spare: VecDeque::new() }
    }
}

impl<T: Queued> FairQueue<T> {
    #[inline]
    pub fn push_back(&mut self, item: T) {
        self.line_of(item.flow()).push_back(item);
    }

    /// Puts it in its line, behind the first items, which are those that `stay_ahead`.
    pub fn insert(&mut self, item: T, stay_ahead: impl Fn(&T) -> bool) {
        let line = self.line_of(item.flow());
        line.insert(line.partition_point(stay_ahead), item);
    }

    pub fn push_front(&mut self, item: T) {
        self.line_of(item.flow()).push_front(item);
    }

    pub fn len(&self) -> usize {
        self.light.len() + self.heavy.iter().map(|line| line.items.len()).sum::<usize>()
    }

    /// The item whose turn it is.
    #[inline]
    pub fn next(&self) -> Option<&T> {
        self.upcoming(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.light.iter().chain(self.heavy.iter().flat_map(|line| &line.items))
    }

    /// The item that is so many behind the next, in the same line.
    #[inline]
    pub fn upcoming(&self, place: usize) -> Option<&T> {
        if self.light.is_empty() { &self.heavy.front()?.items } else { &self.light }.get(place)
    }

    /// The oldest item of each line.
    pub fn heads(&self) -> impl Iterator<Item = &T> {
        self.light.front().into_iter().chain(self.heavy.iter().map(|line| &line.items[0]))
    }

    #[inline]
    pub fn pop_next_if(&mut self, fits: impl FnOnce(&mut T) -> bool) -> Option<T> {
        if !self.light.is_empty() {
            return self.light.pop_front_if(fits);
        }
        let line = self.heavy.front_mut()?;
        let item = line.items.pop_front_if(fits)?;
        line.credit -= item.weight() as isize;
        if line.credit <= 0 || line.items.is_empty() {
            self.drop_if_empty(0);
            self.pass_the_turn();
        }
        Some(item)
    }

    /// Takes the oldest item of any line, out of turn.
    pub fn pop_head_if(&mut self, is_due: impl Fn(&T) -> bool) -> Option<T> {
        if let Some(item) = self.light.pop_front_if(|it| is_due(it)) {
            return Some(item);
        }
        let place = self.heavy.iter().position(|line| is_due(&line.items[0]))?;
        let item = self.heavy[place].items.pop_front();
        self.drop_if_empty(place);
        self.pass_the_turn();
        item
    }

    /// Takes these items from wherever they wait, those of each line in their order.
    pub fn take_all(&mut self, is_taken: impl Fn(&T) -> bool) -> Vec<T> {
        let mut taken = Vec::new();
        for line in self.heavy.iter_mut().map(|it| &mut it.items).chain([&mut self.light]) {
            let first = line.iter().position(&is_taken).unwrap_or(line.len());
            for item in line.split_off(first) {
                if is_taken(&item) { taken.push(item) } else { line.push_back(item) }
            }
        }
        (0..self.heavy.len()).rev().for_each(|place| self.drop_if_empty(place));
        self.pass_the_turn();
        taken
    }

    #[inline]
    fn line_of(&mut self, flow: Flow) -> &mut VecDeque<T> {
        if flow.is_light() {
            return &mut self.light;
        }
        let number = flow.line();
        let place = self.heavy.iter().position(|line| line.number == number).unwrap_or_else(|| {
            let items = std::mem::take(&mut self.spare);
            self.heavy.push_back(Line { number, credit: QUANTUM, items });
            self.heavy.len() - 1
        });
        &mut self.heavy[place].items
    }

    fn drop_if_empty(&mut self, place: usize) {
        if self.heavy[place].items.is_empty() {
            self.spare = self.heavy.remove(place).expect("it was just looked at").items;
        }
    }

    /// To the first line that has credit.
    fn pass_the_turn(&mut self) {
        while let Some(spent) = self.heavy.front_mut().filter(|line| line.credit <= 0) {
            spent.credit += QUANTUM;
            self.heavy.rotate_left(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_types::UserKey;

    use super::*;

    /// A user, of whom 0 is light, a weight and a serial number.
    type Item = (u32, usize, usize);

    impl Queued for Item {
        fn flow(&self) -> Flow {
            if self.0 == 0 { Flow::LIGHT } else { Flow::heavy(UserKey::from_bits(self.0), false) }
        }

        fn weight(&self) -> usize {
            self.1
        }
    }

    #[test]
    fn light_items_go_first_and_heavy_lines_get_equal_weight_whatever_their_items_size() {
        let mut queue = FairQueue::default();
        for (user, weight) in [(1, 1 << 20), (2, 500), (0, 100)] {
            (0..50_000).for_each(|serial| queue.push_back((user, weight, serial)));
        }
        let (mut counts, mut weights) = ([0; 3], [0; 3]);
        while weights[2] < 20 << 20 {
            let (user, weight, serial) = queue.pop_next_if(|_| true).unwrap();
            assert!(user == 0 || counts[0] == 50_000);
            assert_eq!(serial, counts[user as usize]);
            counts[user as usize] += 1;
            weights[user as usize] += weight;
        }
        assert!(weights[1].abs_diff(weights[2]) <= 1 << 20, "{weights:?}");
    }

    #[test]
    fn the_head_of_a_line_can_be_taken_while_it_is_anothers_turn() {
        let mut queue = FairQueue::default();
        [(1, 1, 0), (2, 1, 0), (0, 1, 0)].into_iter().for_each(|it| queue.push_back(it));
        assert_eq!(queue.pop_head_if(|it| it.0 == 2), Some((2, 1, 0)));
        assert!(queue.heads().eq(&[(0, 1, 0), (1, 1, 0)]));
    }
}
