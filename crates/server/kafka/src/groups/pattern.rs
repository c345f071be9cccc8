//! Matches a subscription's regular expression, in RE2's syntax, against the topics' names.
//!
//! It becomes a DFA of bounded size before it sees a name, and a DFA takes one step for each byte.
//! An engine that builds its states as it goes could be made to build one for each byte of every name.
//!
//! Invariant: a pattern is compiled and run only on a thread that serves no client.

use std::cell::RefCell;
use std::sync::Arc;

use quick_cache::unsync::Cache;
use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::{Anchored, Input};
use regex_syntax::ast::{self, Ast, Flag};
use regex_syntax::hir::translate::TranslatorBuilder;
use regex_syntax::hir::{Hir, Look};
use weir_access::{Operation, Resource};
use weir_catalog::{Catalog, Topic};
use weir_group::{KnownTopics, Pattern, limits};
use weir_node::View;
use weir_types::{CatalogVersion, TopicId};

use super::re2;
use crate::Backend;
use crate::call::Call;

/// For each stage of compiling. A list of 150 topics' names needs about half.
const AUTOMATON_BYTES: usize = 2 << 20;
/// For a pattern that ignores case and needs Unicode. Each class in it can take 7 ms to parse.
const FOLDED_PATTERN_BYTES: usize = 100;
/// On each thread. One takes 44 KB at most.
const RECENT_PATTERNS: usize = 128;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPattern {
    #[error("the pattern is not a regular expression in RE2's syntax: {0}")]
    Invalid(String),
    #[error("the pattern is too long or too complex; simplify it, or subscribe to topics by name")]
    TooComplex,
}

/// What patterns have lately matched. A group's members mostly have the same one, and all ask again
/// when a topic is created. Each would otherwise wait behind another user's costliest pattern.
pub struct RecentPatterns(RefCell<Cache<Key, Arc<[TopicId]>>>);

type Key = (Arc<str>, CatalogVersion);

impl Default for RecentPatterns {
    fn default() -> Self {
        Self(Cache::new(RECENT_PATTERNS).into())
    }
}

/// The topics that it matches as a whole, and that this client may know of.
pub async fn resolve<B: Backend>(
    call: &Call<'_, B>,
    view: &View,
    text: Arc<str>,
) -> Result<Pattern, BadPattern> {
    if text.is_empty() {
        return Ok(Pattern::default());
    }
    let (fairness, recent) = (&call.wire.config.fairness, &call.wire.patterns.0);
    let key = (text.clone(), view.catalog.topics_version());
    // First the turn, so that the members who wait together find what the first of them has matched.
    let turn = fairness.matching_for.turn(&call.client.user()).await;
    let known = recent.borrow().get(&key).cloned();
    let all = match known {
        Some(all) => all,
        None => {
            let (text, catalog) = (text.clone(), view.catalog.clone());
            let all = fairness.match_pattern(turn, move || match_all(&text, &catalog)).await?;
            recent.borrow_mut().insert(key, all.clone());
            all
        }
    };
    let may_see =
        |topic: &&Topic| call.client.can(view, Operation::Describe, Resource::Topic(&topic.name));
    let topics = all.iter().filter_map(|&id| view.catalog.topic_by_id(id)).filter(may_see);
    Ok(Pattern { matches: topics.map(|topic| topic.id).collect(), text })
}

fn match_all(pattern: &str, catalog: &Catalog) -> Result<Arc<[TopicId]>, BadPattern> {
    let matcher = Matcher::new(pattern)?;
    Ok(catalog.topics().filter(|it| matcher.matches(&it.name)).map(|it| it.id).collect())
}

struct Matcher(dense::DFA<Vec<u32>>);

impl Matcher {
    fn new(pattern: &str) -> Result<Self, BadPattern> {
        if pattern.len() > limits::PATTERN_BYTES {
            return Err(BadPattern::TooComplex);
        }
        let whole = Hir::concat(vec![parse(&re2::respell(pattern))?, Hir::look(Look::End)]);

        let limit = Some(AUTOMATON_BYTES);
        let nfa = thompson::Config::new().which_captures(WhichCaptures::None).utf8(false);
        let nfa =
            thompson::Compiler::new().configure(nfa.nfa_size_limit(limit)).build_from_hir(&whole);
        let dfa = dense::Config::new().start_kind(StartKind::Anchored).accelerate(false);
        let dfa = (0x80..=u8::MAX).fold(dfa, |dfa, not_ascii| dfa.quit(not_ascii, true));
        let dfa = dfa.dfa_size_limit(limit).determinize_size_limit(limit);
        let nfa = nfa.map_err(|_| BadPattern::TooComplex)?;
        let dfa = dense::Builder::new().configure(dfa).build_from_nfa(&nfa);
        dfa.map(Self).map_err(|_| BadPattern::TooComplex)
    }

    fn matches(&self, name: &str) -> bool {
        matches!(self.0.try_search_fwd(&Input::new(name).anchored(Anchored::Yes)), Ok(Some(_)))
    }
}

/// Names are ASCII, as RE2's `\w` is. Unicode's classes are large, and only `\p` needs them.
fn parse(pattern: &str) -> Result<Hir, BadPattern> {
    let ast = ast::parse::Parser::new().parse(pattern).map_err(invalid)?;
    let translate = |unicode| {
        if (unicode || sets(&ast, Flag::Unicode))
            && sets(&ast, Flag::CaseInsensitive)
            && pattern.len() > FOLDED_PATTERN_BYTES
        {
            return Err(BadPattern::TooComplex);
        }
        let mut ast = ast.clone();
        if unicode {
            super::lower_case::fold_as_kafka(pattern, &mut ast, &mut false);
        }
        let mut translator = TranslatorBuilder::new().unicode(unicode).utf8(false).build();
        translator.translate(pattern, &ast).map_err(invalid)
    };
    translate(false).or_else(|_| translate(true))
}

/// Whether any part of the pattern turns the flag on. The parser has bounded its depth.
fn sets(pattern: &Ast, flag: Flag) -> bool {
    let is_on = |flags: &ast::Flags| flags.flag_state(flag) == Some(true);
    match pattern {
        Ast::Flags(it) => is_on(&it.flags),
        Ast::Group(it) => it.flags().is_some_and(is_on) || sets(&it.ast, flag),
        Ast::Repetition(it) => sets(&it.ast, flag),
        Ast::Alternation(it) => it.asts.iter().any(|part| sets(part, flag)),
        Ast::Concat(it) => it.asts.iter().any(|part| sets(part, flag)),
        _ => false,
    }
}

fn invalid(error: impl ToString) -> BadPattern {
    BadPattern::Invalid(error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_whole_names_as_re2_would() {
        for (pattern, matched, unmatched) in [
            ("scans.*", "scans-eu", "old-scans"),
            ("scans|scans-eu", "scans-eu", "scans-e"),
            ("(^a.*)|(^b$)", "b", "bb"),
            (r"\Qa.b\E\.\d+", "a.b.12", "axb.12"),
            (r"a\\Qb|c", "c", "ab"),
            (r"(?i)SCANS\b.*", "scans-eu", "scans_eu"),
            (r"\p{Lu}\w*?\b", "Scans", "scans"),
            (r"[[:alpha:]]{2,200}[^é]", "ab1", "a1"),
            (r"scans[\w-.]+", "scans-eu.1", "scans"),
            (r"[a-z\d-.]+", "a-1.", "A"),
            ("[--a]", "Z", "b"),
            ("[&&a]", "a", "b"),
            ("[a~~a]", "a", "b"),
            ("[[a]b]?", "ab", "a"),
            ("[]a-]", "-", "b"),
            ("[^]a]", "b", "a"),
            ("[[:digit:]-z]", "-", "a"),
            (r"a{1, 2}|b{,2}|c{01}|d{2}", "dd", "a"),
            (r"\<a|\142", "b", "a"),
            ("a(?i)*b", "aaB", "Ab"),
            ("a(?i)(?s){2}?", "aa", "a"),
            (r"a+(?i)?b+\Q\E?c", "C", "Ac"),
            ("(?)(?ii)a(?i-i)b(?:c)??", "Ab", "AB"),
            (r"(?i)\p{Ll}+", "aKSz", "A"),
            (r"(?i)\P{Ll}", "A", "K"),
            (r"(?i)[a1\p{Ll}]+", "A1Kb", "B"),
            (r"(?i:[^b\p{Ll}])\p{Ll}", "Aa", "Ba"),
            (r"(?i)(?-i:\p{Ll})[^\P{Ll}]", "kK", "KK"),
            (r"\p{^Lu}\x{61}\_", "ba_", "Ba_"),
        ] {
            let matcher = Matcher::new(pattern).unwrap();
            assert!(matcher.matches(matched) && !matcher.matches(unmatched), "{pattern}");
        }
        let names = Vec::from_iter(
            (0..150).map(|it| format!(r"{:x}\.parcel-events", it * 0x9e37_79b9_u64 % 0xfff_ffff)),
        );
        assert!(Matcher::new(&names.join("|")).unwrap().matches("0.parcel-events"));
    }

    #[test]
    fn a_pattern_that_is_invalid_or_would_be_slow_is_refused() {
        for invalid in ["a)|(b", "(?=a)b", r"(a)\1", "*", "\\"] {
            assert!(matches!(Matcher::new(invalid), Err(BadPattern::Invalid(_))), "{invalid}");
        }
        for slow in
            [".*a.{30}", "((a{999}){999}){999}", "(.?){999}(.*[a-m].{9}){99}", &"a".repeat(5000)]
        {
            assert_eq!(Matcher::new(slow).err(), Some(BadPattern::TooComplex), "{slow}");
        }
    }

    #[test]
    fn a_pattern_that_would_fold_the_case_of_all_unicode_again_and_again_is_refused() {
        let classes = r"[\S]".repeat(40);
        for flags in [r"(?i)\pL", "(?iu)", "(?x)( ?u:(?i)a)"] {
            let refusal = Matcher::new(&format!("{flags}{classes}")).err();
            assert_eq!(refusal, Some(BadPattern::TooComplex), "{flags}");
        }
        for quick in [format!("(?i){classes}"), format!(r"\pL{classes}"), r"(?i)\pL+".into()] {
            assert!(Matcher::new(&quick).is_ok(), "{quick}");
        }
    }
}
