//! Folds `\p{Ll}` as Kafka's RE2/J does.
//!
//! Under `(?i)` it takes a class's other cases from a table, and the table for lower-case letters
//! lacks every ASCII capital but `K` and `S`. Its other tables are right, as far as names go.

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{
    Ast, ClassBracketed, ClassSet, ClassSetItem, ClassSetUnion, ClassUnicodeKind, Flag, Flags,
};
use regex_syntax::hir::translate::TranslatorBuilder;
use regex_syntax::hir::{Class, HirKind};

/// Replaces each class that has `\p{Ll}`, and ignores case, with the ASCII characters in it.
pub fn fold_as_kafka(pattern: &str, ast: &mut Ast, ignores_case: &mut bool) {
    let after = |flags: &Flags| flags.flag_state(Flag::CaseInsensitive);
    let mut fold_all = |parts: &mut [Ast]| {
        parts.iter_mut().for_each(|part| fold_as_kafka(pattern, part, ignores_case));
    };
    let (span, negated, items) = match ast {
        Ast::Alternation(it) => return fold_all(&mut it.asts),
        Ast::Concat(it) => return fold_all(&mut it.asts),
        Ast::Repetition(it) => return fold_as_kafka(pattern, &mut it.ast, ignores_case),
        Ast::Group(it) => {
            let mut inside = it.flags().and_then(after).unwrap_or(*ignores_case);
            return fold_as_kafka(pattern, &mut it.ast, &mut inside);
        }
        Ast::Flags(it) => {
            *ignores_case = after(&it.flags).unwrap_or(*ignores_case);
            return;
        }
        Ast::ClassUnicode(it) => (it.span, false, vec![ClassSetItem::Unicode((**it).clone())]),
        Ast::ClassBracketed(it) => match &it.kind {
            ClassSet::Item(ClassSetItem::Union(all)) => (it.span, it.negated, all.items.clone()),
            ClassSet::Item(item) => (it.span, it.negated, vec![item.clone()]),
            ClassSet::BinaryOp(_) => return,
        },
        _ => return,
    };
    let signs = Vec::from_iter(items.iter().filter_map(sign_of_lower_case));
    if !*ignores_case || signs.is_empty() {
        return;
    }
    let items = items.into_iter().filter(|item| sign_of_lower_case(item).is_none()).collect();
    let kind = ClassSet::union(ClassSetUnion { span, items });
    let others = Ast::class_bracketed(ClassBracketed { span, negated: false, kind });
    // What is wrong with them is said when the whole pattern is translated.
    let Ok(others) =
        TranslatorBuilder::new().case_insensitive(true).build().translate(pattern, &others)
    else {
        return;
    };
    let has = |it: char| {
        let is_among_others = match others.kind() {
            HirKind::Literal(only) => *only.0 == [it as u8],
            HirKind::Class(Class::Unicode(all)) => {
                all.iter().any(|range| (range.start()..=range.end()).contains(&it))
            }
            _ => false,
        };
        is_among_others || signs.contains(&matches!(it, 'a'..='z' | 'K' | 'S'))
    };
    // No name has a NUL, and with it the class is never empty.
    let members = ('\0'..='~').filter(|&it| it == '\0' || has(it) != negated);
    let members = String::from_iter(members.map(|it| format!(r"\x{:02x}", it as u8)));
    *ast = Parser::new().parse(&format!("(?-i:[{members}])")).expect("it is a class");
}

/// `true` for `\p{Ll}`, and `false` for `\P{Ll}`.
fn sign_of_lower_case(item: &ClassSetItem) -> Option<bool> {
    let ClassSetItem::Unicode(class) = item else { return None };
    matches!(&class.kind, ClassUnicodeKind::Named(name) if name == "Ll").then_some(!class.negated)
}
