//! Kafka's `ssl.principal.mapping.rules` (KIP-371), which turn a certificate's subject into a user's name.
//!
//! Where Kafka passes over a slip, such as `$2` after a pattern with one group, this refuses it: such
//! a rule would give many certificates one name.

use std::str::FromStr;

use regex_lite::{Captures, Regex};

const RULE: &str = r"^(?:DEFAULT|RULE:((?:\\.|[^\\/])*)/((?:\\.|[^\\/])*)/([LU]?))\s*(?:,\s*|$)";
/// Java reads a possessive quantifier, `\<` and `\>` otherwise than the library, which takes them all.
const READ_OTHERWISE: &str = r"(?s)(\\[<>])|\\.|\[(?:\\.|[^\]\\])*\]|([*+?}]\+)";
/// In `[\w-.]` Java reads a hyphen, and the library a range that it refuses.
const HYPHEN_AFTER_A_CLASS: &str = r"(?s)(\\[dswDSW])-|\\.";
/// One piece of a replacement, in Java's syntax: a group's number or name, or a letter.
const PIECE: &str = r"(?s)\$(\d+)|\$\{(\w+)\}|\\(.)|(.)";

#[derive(Clone, Debug)]
pub struct MappingRules(Vec<Rule>);

#[derive(Clone, Debug)]
enum Rule {
    Default,
    Replace { whole: Regex, pattern: Regex, replacement: String, case: fn(&str) -> String },
}

#[derive(Debug, thiserror::Error)]
pub enum BadRule {
    #[error(
        "`{0}` does not begin with a rule; write DEFAULT or RULE:pattern/replacement/, \
         perhaps with L or U after it, and put commas between rules"
    )]
    Syntax(String),
    #[error("`{0}` is not a regular expression that Weir can use: {1}")]
    Pattern(String, regex_lite::Error),
    #[error("the replacement has `{0}`, but the pattern `{1}` has no such group")]
    Group(String, String),
    #[error(
        "Weir would read `{0}` in `{1}` otherwise than Java does; write the pattern without it"
    )]
    ReadOtherwise(String, String),
}

impl MappingRules {
    /// By the first rule that matches the whole subject, if any does.
    pub fn apply(&self, subject: &str) -> Option<String> {
        self.0.iter().find_map(|rule| match rule {
            Rule::Default => Some(subject.into()),
            Rule::Replace { whole, pattern, replacement, case } => {
                whole.is_match(subject).then(|| case(&replace_all(pattern, subject, replacement)))
            }
        })
    }
}

impl FromStr for MappingRules {
    type Err = BadRule;

    fn from_str(text: &str) -> Result<Self, BadRule> {
        let syntax = Regex::new(RULE).expect("it is a constant");
        let mut rest = if text.trim().is_empty() { "DEFAULT" } else { text.trim() };
        let mut rules = Vec::new();
        while !rest.is_empty() {
            let found = syntax.captures(rest).ok_or_else(|| BadRule::Syntax(rest.into()))?;
            rules.push(match found.get(1) {
                Some(pattern) => Rule::replace(pattern.as_str(), &found[2], &found[3])?,
                None => Rule::Default,
            });
            rest = &rest[found[0].len()..];
        }
        Ok(Self(rules))
    }
}

impl Rule {
    fn replace(source: &str, replacement: &str, flag: &str) -> Result<Self, BadRule> {
        let doubtful = Regex::new(READ_OTHERWISE).expect("it is a constant");
        if let Some(found) = doubtful.captures_iter(source).find_map(|it| it.get(1).or(it.get(2))) {
            return Err(BadRule::ReadOtherwise(found.as_str().into(), source.into()));
        }
        let compile = |it: &str| Regex::new(it).map_err(|why| BadRule::Pattern(source.into(), why));
        let hyphens = Regex::new(HYPHEN_AFTER_A_CLASS).expect("it is a constant");
        let escaped = hyphens.replace_all(source, |found: &Captures| match found.get(1) {
            Some(class) => format!(r"{}\-", class.as_str()),
            None => found[0].to_owned(),
        });
        let (pattern, whole) = (compile(&escaped)?, compile(&format!(r"\A(?:{escaped})\z"))?);
        let case = match flag {
            "L" => str::to_lowercase,
            "U" => str::to_uppercase,
            _ => str::to_owned,
        };
        Ok(Self::Replace { replacement: from_java(replacement, &pattern)?, whole, pattern, case })
    }
}

/// As Java's `replaceAll`, which unlike the library's replaces an empty match just after another.
fn replace_all(pattern: &Regex, subject: &str, replacement: &str) -> String {
    let (mut name, mut copied, mut from) = (String::new(), 0, Some(0));
    while let Some(found) = from.and_then(|from| pattern.captures_at(subject, from)) {
        let range = found.get(0).expect("it is the whole match").range();
        name += &subject[copied..range.start];
        found.expand(replacement, &mut name);
        copied = range.end;
        let after_next_letter = subject[copied..].chars().next().map(|it| copied + it.len_utf8());
        from = if range.is_empty() { after_next_letter } else { Some(copied) };
    }
    name + &subject[copied..]
}

fn from_java(replacement: &str, pattern: &Regex) -> Result<String, BadRule> {
    let has_group = |group: &str| match group.parse::<usize>() {
        Ok(number) => number < pattern.captures_len(),
        Err(_) => pattern.capture_names().any(|name| name == Some(group)),
    };
    let pieces = Regex::new(PIECE).expect("it is a constant");
    let translated = pieces.captures_iter(replacement).map(|piece| match piece.extract() {
        (piece, [letter]) if !piece.starts_with('$') => Ok(letter.replace('$', "$$")),
        (_, [group]) if has_group(group) => Ok(format!("${{{group}}}")),
        (piece, _) => Err(BadRule::Group(piece.into(), pattern.as_str().into())),
    });
    translated.collect()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn map(rules: &str, subject: &str) -> Option<String> {
        rules.parse::<MappingRules>().unwrap().apply(subject)
    }

    #[test]
    fn the_first_rule_that_matches_the_whole_subject_names_the_user() {
        let rules = "RULE:^CN=(.*?),OU=Vans.*$/$1/,
            RULE:^CN=(.*?),OU=(.*?),O=Quillmark$/$1_at_$2/L, RULE:CN=(?<it>[a-z]{1,3})/${it}/U,";
        assert_eq!(map(rules, "CN=Van-17,OU=Vans,O=Quillmark").unwrap(), "Van-17");
        assert_eq!(map(rules, "CN=Ann,OU=Billing,O=Quillmark").unwrap(), "ann_at_billing");
        assert_eq!(map(rules, "CN=ops").unwrap(), "OPS");
        assert_eq!(map(rules, "CN=ops,O=Elsewhere"), None);
        for rules in [&format!("{rules}DEFAULT"), "", " DEFAULT "] {
            assert_eq!(map(rules, "CN=ops,O=Elsewhere").unwrap(), "CN=ops,O=Elsewhere");
        }
    }

    #[test]
    fn a_pattern_that_also_matches_the_empty_end_is_replaced_there_too_as_on_kafka() {
        assert_eq!(map("RULE:(.*)/$1@fleet/L", "CN=Van").unwrap(), "cn=van@fleet@fleet");
        assert_eq!(map("RULE:.*?/-/", "é=").unwrap(), "-é-=-");
        assert_eq!(map(r"RULE:^CN=([*+a]+)\++$/$1@fleet/", "CN=a+").unwrap(), "a@fleet");
    }

    #[test]
    fn a_hyphen_after_a_class_is_a_hyphen_as_in_java() {
        let rules: MappingRules = r"RULE:^CN=([\w-.]+)$/$1/".parse().expect("Java takes it");
        assert_eq!(rules.apply("CN=van-1.a").unwrap(), "van-1.a");
        assert_eq!(map(r"RULE:^CN=\d-([\\w-z]+)$/$1/", "CN=1-xy").unwrap(), "xy");
    }

    #[test]
    fn a_bad_mapping_rule_gets_an_error_that_names_its_cause() {
        for (rules, cause) in [
            ("RULE:^CN=(.*)$/$1", "`RULE:^CN=(.*)$/$1` does not begin with a rule"),
            ("DEFAULT,default", "`default` does not begin with a rule"),
            ("RULE:a/b/X", "perhaps with L or U"),
            ("RULE:a)(b/c/", "`a)(b` is not a regular expression"),
            ("RULE:(?!a).*/c/", "look-around"),
            ("RULE:CN=(.*+)x?/$1/", "would read `*+` in `CN=(.*+)x?` otherwise"),
            (r"RULE:CN=\<(.*)/$1/", r"would read `\<`"),
            ("RULE:CN=(.*)/$2/", "has `$2`, but the pattern `CN=(.*)` has no such group"),
        ] {
            let error = rules.parse::<MappingRules>().unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn escaped_text_in_a_mapping_rule_and_any_text_in_a_subject_stay_text() {
        let letters = Vec::from_iter(r"a1$\/{},L.*(é ".chars());
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..1000 {
            let [prefix, name, suffix] = [(); 3]
                .map(|()| String::from_iter((0..5).flat_map(|_| letters.choose(&mut random))));
            let pattern = regex_lite::escape(&prefix).replace('/', r"\/");
            let literal = String::from_iter(suffix.chars().flat_map(|it| ['\\', it]));
            let rules = format!("RULE:^{pattern}(.*)$/$1{literal}/,DEFAULT");
            assert_eq!(map(&rules, &(prefix + &name)), Some(name + &suffix), "{rules}");
        }
    }
}
