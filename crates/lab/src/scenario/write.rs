//! Writing a scenario as a person would: without its defaults, and with one list item a line.

use std::fmt::Write;

use serde::Serialize;
use toml::{Table, Value};

use super::{Block, Class, Group, Scenario, Tactic};

impl Scenario {
    /// The text of a file that [parses](Self::parse) to this scenario.
    pub fn to_toml(&self) -> String {
        let mut file = table(self);
        prune(&mut file, &table(&Self::default()));
        let mut text = String::new();
        let is_section = |value: &Value| value.is_table() || value.is_array();
        let plain = file.iter().filter(|(_, value)| !is_section(value));
        plain.for_each(|(key, value)| write_field(&mut text, key, value));
        for (name, value) in file.iter().rev() {
            let (heading, sections) = match value {
                Value::Array(list) => (format!("[[{name}]]"), &list[..]),
                _ => (format!("[{name}]"), std::slice::from_ref(value)),
            };
            for fields in sections.iter().filter_map(Value::as_table) {
                _ = writeln!(text, "\n{heading}");
                fields.iter().for_each(|(key, value)| write_field(&mut text, key, value));
            }
        }
        text
    }
}

fn table(value: &impl Serialize) -> Table {
    Table::try_from(value).expect("a scenario is plain data")
}

/// Removes the fields that have their default values.
fn prune(fields: &mut Table, defaults: &Table) {
    fields.retain(|key, value| defaults.get(key) != Some(value));
    for (key, value) in fields.iter_mut() {
        let (defaults, required) = match (key.as_str(), defaults.get(key)) {
            (_, Some(Value::Table(defaults))) if key != "regions" => (defaults.clone(), ""),
            ("adversaries", _) => (Table::from_iter([("do".into(), Value::Array(vec![]))]), ""),
            ("classes", _) => (table(&Class::default()), ""),
            ("who", _) => (table(&Group::default()), ""),
            ("tactics", _) => (table(&Tactic::default()), "do"),
            ("list", _) if defaults.contains_key("size_mb") => (table(&Block::default()), "slot"),
            _ => continue,
        };
        let defaults = defaults.into_iter().filter(|(key, _)| key != required).collect();
        let items = match value {
            Value::Array(list) => &mut list[..],
            _ => std::slice::from_mut(value),
        };
        items.iter_mut().filter_map(Value::as_table_mut).for_each(|item| prune(item, &defaults));
    }
}

fn write_field(text: &mut String, key: &str, value: &Value) {
    let is_bare = key.chars().all(|c| c.is_ascii_alphanumeric() || c == '_' || c == '-');
    let key = if is_bare { key.to_owned() } else { Value::from(key).to_string() };
    _ = match value.as_array().filter(|list| list.first().is_some_and(Value::is_table)) {
        Some(list) => {
            let lines: String = list.iter().map(|item| format!("    {item},\n")).collect();
            writeln!(text, "{key} = [\n{lines}]")
        }
        None => writeln!(text, "{key} = {value}"),
    };
}
