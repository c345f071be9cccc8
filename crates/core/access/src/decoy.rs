//! What an unauthenticated client is told of a user who does not exist.
//!
//! SCRAM shows a user's salt and iterations before any proof. Whoever sets the password chooses them:
//! Java's tools 25 or 26 letters and digits, librdkafka 64 bytes. So any fixed form would stand out,
//! and a decoy takes the form of some real user's instead.
//!
//! Invariant: it is the same on every broker, at every try and under every secret, as a stored salt would be.

use ring::hmac::{HMAC_SHA256, Key};

use crate::secret::sign;
use crate::{Access, Mechanism, Purpose, Secret, Verifier};

const BASE_36: &[u8] = b"0123456789abcdefghijklmnopqrstuvwxyz";
const HEX: &[u8] = b"0123456789abcdef";
const BASE_64: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/// Nothing satisfies it.
pub(crate) fn decoy(
    secret: &Secret,
    access: &Access,
    user: &str,
    wanted: &[Mechanism],
) -> Verifier {
    let draw = |what: &[u8]| {
        let message = [what, b"\0", user.as_bytes()].concat();
        match &access.decoy_seed[..] {
            [] => secret.sign(Purpose::Salts, &message),
            seed => sign(&Key::new(HMAC_SHA256, seed), Purpose::Salts, &message),
        }
    };
    let model = access.some_user(draw(b"model")).map(|model| &model.credentials);
    let of_wanted = wanted.iter().find_map(|it| Some((*it, model?.get(it)?)));
    // If the model lacks the mechanism, it would itself be given a decoy in the form of its other.
    let form = of_wanted.map(|(_, it)| it).or_else(|| model?.values().next());
    let mechanism = of_wanted.map_or(wanted[0], |(mechanism, _)| mechanism);

    let noise = (0..=u8::MAX).flat_map(|block| draw(&[mechanism as u8, block]));
    let (iterations, salt) = match form {
        Some(form) => (form.iterations, imitate(&form.salt, noise)),
        None => (*Verifier::ITERATIONS.start(), noise.take(32).collect()),
    };
    Verifier { mechanism, iterations, salt, keys: Vec::new() }
}

fn imitate(salt: &[u8], noise: impl Iterator<Item = u8>) -> Vec<u8> {
    let fits = |alphabet: &&[u8]| salt.iter().all(|byte| alphabet.contains(byte));
    let Some(alphabet) = [HEX, BASE_36, BASE_64].into_iter().find(fits) else {
        return noise.take(salt.len()).collect();
    };
    let even = noise.map(usize::from).filter(|byte| *byte < 256 - 256 % alphabet.len());
    let mut text: Vec<_> =
        even.map(|byte| alphabet[byte % alphabet.len()]).take(salt.len()).collect();
    // Java's is a number, so its first digit is never 0, and in the longest always 1.
    text[..1].copy_from_slice(&salt[..1]);
    text
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Mechanism::{Sha256, Sha512};
    use crate::{AccessChange, Gate};

    const NEWEST: weir_types::ClusterVersion = weir_types::ClusterVersion::NEWEST;

    #[test]
    fn a_decoy_looks_like_the_users_that_there_are_and_stays_the_same() {
        let secret = Secret::new(&"a".repeat(32)).unwrap();
        let (gate, mut access) = (Gate::new(secret.clone(), None, &[]), Access::default());
        let mut add = |user: &str, salt: &[u8], iterations| {
            let verifier = Verifier::of_salted(Sha512, &[0; 64], salt, iterations);
            let credentials = [(Sha512, Some(gate.credential(user, verifier, [7; 12])))].into();
            access
                .apply(AccessChange::Passwords { user: user.into(), credentials }, NEWEST)
                .unwrap();
        };
        for number in 0..50 {
            add(&format!("van-{number}"), b"1x8kq0zzmw3n5ty7uv2c4ehj6r", 8192);
            add(&format!("hub-{number}"), &[200; 64], 4096);
        }
        let told = |user: &str, mechanism| decoy(&secret, &access, user, &[mechanism]);
        let decoys =
            Vec::from_iter((0..200).map(|number| told(&format!("guess-{number}"), Sha512)));
        let like_java = |it: &&Verifier| {
            (it.salt.len(), it.iterations) == (26, 8192)
                && it.salt.iter().all(|b| BASE_36.contains(b))
        };
        let like_librdkafka = |it: &&Verifier| (it.salt.len(), it.iterations) == (64, 4096);
        let counts = [
            decoys.iter().filter(like_java).count(),
            decoys.iter().filter(like_librdkafka).count(),
        ];
        assert!(counts[0] + counts[1] == 200 && counts[0].min(counts[1]) > 40, "{counts:?}");
        assert_eq!(told("guess-0", Sha512).salt, decoys[0].salt);
        assert_ne!(told("guess-0", Sha256).salt, decoys[0].salt);
    }
}
