//! Small changes to an input, made with no knowledge of its structure.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

/// The edges of fixed-width numbers, and then of varints.
const EDGES: [&[u8]; 11] = [
    &[0],
    &[0xff],
    &[0xff, 0xff],
    &[0x7f, 0xff, 0xff, 0xff],
    &[0x80, 0, 0, 0],
    &[0xff; 8],
    &[0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff],
    &[0xff, 0xff, 0x03],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x3f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

pub fn mutate(rng: &mut SmallRng, parent: &[u8], donor: &[u8]) -> Vec<u8> {
    let mut input = parent.to_vec();
    for _ in 0..*[1, 1, 1, 2, 2, 4].choose(rng).expect("it is not empty") {
        if input.is_empty() {
            input.push(0);
        }
        let at = rng.random_range(0..input.len());
        let (byte, edge) = (input[at], EDGES[rng.random_range(0..EDGES.len())]);
        let gift = &donor[rng.random_range(0..=donor.len())..];
        let gift = &gift[..gift.len().min(rng.random_range(1..32))];
        let (dropped, added): (usize, &[u8]) = match rng.random_range(0..20) {
            0..4 => (1, &[byte ^ 1 << rng.random_range(0..8)]),
            4..7 => (1, &[byte.wrapping_add_signed(rng.random_range(-2..=2))]),
            7..9 => (1, &[rng.random_range(0..8)]),
            9 => (1, &[rng.random()]),
            10..13 => (edge.len(), edge),
            13..16 => (1, edge),
            16 => (gift.len(), gift),
            17 => (0, gift),
            18 => (rng.random_range(1..16), &[]),
            _ => (input.len(), &[]),
        };
        input.splice(at..input.len().min(at + dropped), added.iter().copied());
    }
    input
}
