//! Respells a pattern of RE2's so that `regex_syntax` reads it as RE2 would.
//!
//! The two differ in what needs an escape. `regex_syntax` nests classes, gives a meaning to `&&`,
//! `--`, `~~` and `\<`, and takes every `{` for a count. So each literal is found by RE2's rules,
//! and escaped. What is malformed is passed on, for the parser to refuse.

pub fn respell(pattern: &str) -> String {
    let mut speller = Speller { rest: pattern, out: String::new(), flags: String::new() };
    while let Some(next) = speller.rest.chars().next() {
        if speller.flags_or_repetition() {
            continue;
        }
        speller.out += &std::mem::take(&mut speller.flags);
        match next {
            '\\' if speller.rest.starts_with(r"\Q") => speller.quotation(),
            '\\' => speller.escape(),
            '[' => speller.class(),
            '{' => speller.literal(),
            '(' if speller.rest.starts_with("(?") => speller.copy(2),
            _ => speller.copy(next.len_utf8()),
        }
    }
    speller.out + &speller.flags
}

struct Speller<'a> {
    rest: &'a str,
    out: String,
    /// Groups of flags that are read and not yet written.
    flags: String,
}

impl<'a> Speller<'a> {
    /// Takes one of these, if it is next. In `a(?i)*` it is the `a` that repeats, so flags wait.
    fn flags_or_repetition(&mut self) -> bool {
        if let Some(flags) = leading_flags(self.rest) {
            self.take(flags.len() + "(?)".len());
            // One to a group, since RE2 lets a group name a flag twice, or none.
            let (on, off) = flags.split_once('-').unwrap_or((flags, ""));
            self.flags.extend(on.chars().map(|flag| format!("(?{flag})")));
            self.flags.extend(off.chars().map(|flag| format!("(?-{flag})")));
            return true;
        }
        if let Some(rest) = self.rest.strip_prefix(r"\Q\E") {
            self.rest = rest;
            return true;
        }
        match self.rest.as_bytes()[0] {
            // In `a+(?i)?` it must not become part of a lazy `+?`, nor begin a group's flags.
            b'?' if self.out.ends_with(['*', '+', '?', '}', '(']) => {
                self.take(1);
                self.out += "{0,1}";
            }
            b'*' | b'+' | b'?' => self.copy(1),
            b'{' if begins_with_count(self.rest) => self.copy_through_brace(),
            _ => return false,
        }
        if self.rest.starts_with('?') {
            self.copy(1);
        }
        true
    }

    /// Java's `Pattern.quote` writes these.
    fn quotation(&mut self) {
        let quotation = &self.rest[2..];
        let (quoted, rest) = quotation.split_once(r"\E").unwrap_or((quotation, ""));
        regex_syntax::escape_into(quoted, &mut self.out);
        self.rest = rest;
    }

    fn class(&mut self) {
        self.copy(if self.rest.starts_with("[^") { 2 } else { 1 });
        // The first may be a `]`.
        self.class_item();
        while !self.rest.is_empty() && !self.rest.starts_with(']') {
            self.class_item();
        }
        self.copy(1);
    }

    fn class_item(&mut self) {
        if let Some(end) = self.rest.strip_prefix("[:").and_then(|it| it.find(":]")) {
            return self.copy(end + 4);
        }
        let is_class = matches!(self.rest.as_bytes(), [b'\\', it, ..] if b"dDsSwWpP".contains(it));
        self.class_member();
        if !is_class && self.rest.starts_with('-') && !self.rest.starts_with("-]") {
            self.copy(1);
            self.class_member();
        }
    }

    fn class_member(&mut self) {
        if self.rest.starts_with('\\') { self.escape() } else { self.literal() }
    }

    fn escape(&mut self) {
        let octal = self.rest[1..].bytes().take(3).take_while(|it| matches!(it, b'0'..=b'7'));
        match (&self.rest.as_bytes()[1..], octal.count()) {
            // One digit alone would be a backreference.
            ([b'0', ..], digits) | (_, digits @ 2..) => {
                let code = u32::from_str_radix(&self.take(1 + digits)[1..], 8);
                self.out += &format!(r"\x{{{:x}}}", code.expect("they are octal digits"));
            }
            ([kind @ (b'p' | b'P'), b'{', b'^', ..], _) => {
                self.out += if *kind == b'p' { r"\P{" } else { r"\p{" };
                self.take(4);
                self.copy_through_brace();
            }
            ([b'p' | b'P' | b'x', b'{', ..], _) => self.copy_through_brace(),
            ([b'p' | b'P', ..], _) => self.copy(3),
            ([b'x', ..], _) => self.copy(4),
            ([next, ..], _) if !next.is_ascii_alphanumeric() => {
                self.take(1);
                self.literal();
            }
            _ => self.copy(2),
        }
    }

    fn literal(&mut self) {
        regex_syntax::escape_into(self.take(1), &mut self.out);
    }

    fn copy_through_brace(&mut self) {
        self.copy(self.rest.find('}').map_or(self.rest.len(), |at| at + 1));
    }

    fn copy(&mut self, bytes: usize) {
        let text = self.take(bytes);
        self.out += text;
    }

    /// Whole characters, and no more than there are.
    fn take(&mut self, bytes: usize) -> &'a str {
        let taken;
        (taken, self.rest) = self.rest.split_at(self.rest.ceil_char_boundary(bytes));
        taken
    }
}

/// The `i-s` of `(?i-s)`.
fn leading_flags(text: &str) -> Option<&str> {
    let text = text.strip_prefix("(?")?;
    let (flags, rest) = text.split_at(text.find(|it| !"imsU-".contains(it))?);
    (rest.starts_with(')') && !flags.ends_with('-')).then_some(flags)
}

/// `{2}`, `{2,}` or `{2,5}`.
fn begins_with_count(text: &str) -> bool {
    let is_number = |it: &str| {
        it == "0" || it.starts_with(|c| c != '0') && it.bytes().all(|it| it.is_ascii_digit())
    };
    text[1..].split_once('}').is_some_and(|(count, _)| {
        let (least, most) = count.split_once(',').unwrap_or((count, ""));
        is_number(least) && (most.is_empty() || is_number(most))
    })
}
