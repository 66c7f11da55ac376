//! One HTML page about a run. Its charts are inline SVG and its one script is inline too, so it works
//! offline and can be mailed as it is.

mod chart;
mod costs;
mod delivery;
mod replay;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::check::{Status, Verdicts};
use crate::facts::Facts;
use crate::summary::{Summary, seconds, size, times};
pub(crate) use chart::Error;

pub(crate) fn render(
    facts: &Facts,
    verdicts: &Verdicts,
    summary: &Summary,
) -> Result<String, Error> {
    let mood = match (verdicts.broken(), verdicts.complete) {
        (true, _) => "broken",
        (false, false) => "untested",
        (false, true) => "held",
    };
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Swell: " (summary.scenario) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                header {
                    div {
                        h1 { span { "Swell / " } (summary.scenario) }
                        p { (facts.plan.description) }
                        p.quiet { (summary.headline()) }
                    }
                    a class={ "badge " (mood) } href="#promises" { (verdicts.conclusion()) }
                }
                @for warning in summary.warnings() { p.warning { (warning) } }
                (tiles(summary))
                main {
                    (replay::render(facts, summary))
                    (delivery::curve(facts, summary)?)
                    (delivery::spread(facts, summary)?)
                    (delivery::timeline(facts, summary)?)
                    (costs::upload(facts)?)
                    div.stack { (costs::milliseconds(facts)?) (costs::bytes(facts, summary)?) }
                    (promises(verdicts))
                    (figures(summary))
                    (blocks(facts, summary))
                }
            }
        }
    };
    Ok(page.into_string())
}

fn card(title: &str, note: &str, content: Markup) -> Markup {
    html! { section { h2 { (title) } p.quiet { (note) } (content) } }
}

fn wide_card(title: &str, note: &str, content: Markup) -> Markup {
    html! { section.wide { h2 { (title) } p.quiet { (note) } (content) } }
}

fn tiles(summary: &Summary) -> Markup {
    let target = summary.target_p99_s.map(|target_s| format!("the target is {target_s} s"));
    let tiles = [
        ("p99 delivery", seconds(summary.p99_s), target.unwrap_or("publish to client".into())),
        ("Median", seconds(summary.p50_s), format!("the worst pair: {}", seconds(summary.max_s))),
        ("Floor", seconds(summary.floor_s), "bare bytes, slowest link".into()),
        ("Undelivered", summary.undelivered.to_string(), format!("of {} pairs", summary.pairs)),
        ("Proposer upload", times(summary.proposer_upload_max), "the block, at most".into()),
        ("Download", times(summary.download_mean), "the block, on average".into()),
    ];
    html! {
        dl.tiles {
            @for (label, value, note) in tiles {
                div { dt { (label) } dd { (value) } dd.quiet { (note) } }
            }
        }
    }
}

fn promises(verdicts: &Verdicts) -> Markup {
    let class = |status| match status {
        Status::Held => "held",
        Status::Broken => "broken",
        Status::NotExercised => "untested",
    };
    let rows = html! {
        table #promises {
            @for promise in verdicts.promises() {
              tr { th.promise colspan="4" { (promise.name) } }
              @for verdict in promise.checks {
                tr {
                    th { (verdict.id) }
                    td {
                        (verdict.claim)
                        @for example in &verdict.examples { div.example { (example) } }
                    }
                    td.number.quiet { (verdict.tally()) }
                    td.number { span class={ "badge " (class(verdict.status())) } { (verdict.status()) } }
                }
              }
            }
        }
    };
    wide_card("Promises", "Not exercised means that nothing in this run tested it.", rows)
}

fn figures(summary: &Summary) -> Markup {
    let rows = html! {
        table { @for (label, figures) in summary.rows() { tr { th { (label) } td { (figures) } } } }
    };
    wide_card("Figures", "Also in summary.json; every pair is in pairs.csv.", rows)
}

fn blocks(facts: &Facts, summary: &Summary) -> Markup {
    let headings = [
        "block",
        "slot",
        "size",
        "proposer",
        "its uplink",
        "floor",
        "median",
        "p99",
        "2/3 of stake",
        "dispersed",
        "proposer upload",
    ];
    html! {
        section.wide {
            details open[summary.blocks <= 30] {
                summary { h2 { "Every block" } }
                table {
                    tr { @for heading in headings { th.number { (heading) } } th {} }
                    @for (index, block) in summary.per_block.iter().enumerate() {
                        @let uplink_bps = facts.plan.validators[block.proposer].link.up_bps;
                        tr {
                            td.number { (index) }
                            td.number { (block.slot) }
                            td.number { (size(block.size_bytes)) }
                            td.number { (block.proposer) }
                            td.number { (format!("{:.1} Mbps", uplink_bps as f64 / 1e6)) }
                            @for time_s in [
                                block.floor_s, block.p50_s, block.p99_s, block.two_thirds_stake_s,
                                block.dispersed_s,
                            ] { td.number { (seconds(time_s)) } }
                            td.number { (times(block.proposer_upload)) }
                            td.quiet { (block.note.as_deref().unwrap_or_default()) }
                        }
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::Script;
    use crate::history::History;

    #[test]
    fn a_median_below_the_floor_is_explained() {
        let history = Script::calm().history();
        let mut summary = Summary::of(&history, &crate::check::check(&history));
        (summary.floor_s, summary.median_floor_s) = (Some(1.28), Some(0.6));
        let mut printed = |p50_s| {
            summary.p50_s = Some(p50_s);
            summary.to_string()
        };
        assert!(!printed(1.5).contains("the floor is"));
        assert!(printed(0.9).contains("a median floor of 0.600 s"));
        assert!(printed(0.3).contains("compression"));
    }

    #[test]
    fn the_page_stands_alone_and_escapes_what_the_scenario_says() {
        let mut history = Script::calm().history();
        history.run.plan.description = "<script>".into();
        let empty = History::new(history.run.clone(), Vec::new());
        for (history, verdict) in [(history, "No promise was broken"), (empty, "cut short")] {
            let (facts, verdicts) = (Facts::of(&history), crate::check::check(&history));
            let page = render(&facts, &verdicts, &Summary::of(&history, &verdicts)).unwrap();
            assert!(page.contains(verdict) && page.contains("<svg"));
            let replay = format!("<script>{}</script>", include_str!("replay.js"));
            assert_eq!(page.contains(&replay), verdicts.complete);
            let page = page.replace(&replay, "");
            assert!(!page.contains("<script") && !page.contains("src=") && !page.contains("<link"));
        }
    }
}
