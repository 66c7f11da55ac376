//! The look that all the report's charts share.

use std::ops::Range;

use maud::{Markup, PreEscaped, html};
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

pub(crate) type Error = DrawingAreaErrorKind<std::io::Error>;
pub(super) type Canvas<'a, 'b> =
    ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

// Hues that stay apart for colour-blind readers too.
pub(super) const SEA: RGBColor = RGBColor(23, 105, 170);
pub(super) const SKY: RGBColor = RGBColor(126, 188, 230);
pub(super) const AMBER: RGBColor = RGBColor(235, 160, 40);
pub(super) const TEAL: RGBColor = RGBColor(26, 158, 130);
pub(super) const PLUM: RGBColor = RGBColor(150, 100, 180);
pub(super) const ALARM: RGBColor = RGBColor(205, 60, 45);
pub(super) const SLATE: RGBColor = RGBColor(100, 116, 131);
pub(super) const MIST: RGBColor = RGBColor(205, 214, 222);
const GRID: RGBColor = RGBColor(235, 239, 243);

/// The width of a chart in one column of the page, in pixels.
pub(super) const COLUMN_PX: u32 = 580;
/// The width of one across both.
pub(super) const PAGE_PX: u32 = 1200;

/// One axis: its title, its range, and how its ticks are written.
pub(super) struct Axis<'a> {
    title: &'a str,
    range: Range<f64>,
    tick: &'a dyn Fn(&f64) -> String,
    room_px: u32,
    ticks: usize,
}

impl<'a> Axis<'a> {
    pub fn new(title: &'a str, range: Range<f64>) -> Self {
        // An empty run still gets its axes.
        let range = range.start..range.end.max(range.start + 1e-3);
        Self { title, range, tick: &plain, room_px: 52, ticks: 8 }
    }

    /// An axis with one named row at each whole number, from the top down.
    pub fn rows(count: usize, name: &'a dyn Fn(&f64) -> String, room_px: u32) -> Self {
        let range = 0.5 - count.max(1) as f64..0.5;
        Self { title: "", range, tick: name, room_px, ticks: count.max(1) + 1 }
    }

    /// Leaves this much room for the labels, so that two charts line up.
    pub fn with_room(self, room_px: u32) -> Self {
        Self { room_px, ..self }
    }
}

fn plain(value: &f64) -> String {
    ((value * 1e4).round() / 1e4 + 0.0).to_string()
}

/// The name of the row at a tick of [`Axis::rows`]. Row i is at -i.
pub(super) fn row_name(names: &[impl AsRef<str>], tick: f64) -> String {
    let name = names.get(-tick.round() as usize).filter(|_| (tick - tick.round()).abs() < 1e-6);
    name.map_or("", AsRef::as_ref).to_owned()
}

/// Draws a chart, and returns it as SVG.
pub(super) fn draw(
    size_px: (u32, u32),
    x: Axis,
    y: Axis,
    content: impl FnOnce(&mut Canvas) -> Result<(), Error>,
) -> Result<Markup, Error> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, size_px).into_drawing_area();
        let mut canvas = ChartBuilder::on(&area)
            .margin_top(8)
            .margin_right(14)
            .x_label_area_size(if x.title.is_empty() { 22 } else { 40 })
            .y_label_area_size(y.room_px)
            .build_cartesian_2d(x.range, y.range)?;
        canvas
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(GRID)
            .axis_style(MIST)
            .label_style(font(SLATE))
            .x_desc(x.title)
            .y_desc(y.title)
            .x_labels(x.ticks * size_px.0 as usize / COLUMN_PX as usize)
            .y_labels(y.ticks)
            .x_label_formatter(x.tick)
            .y_label_formatter(y.tick)
            .draw()?;
        content(&mut canvas)?;
        area.present()?;
    }
    Ok(PreEscaped(svg))
}

fn font(colour: RGBColor) -> TextStyle<'static> {
    ("sans-serif", 15).into_font().color(&colour)
}

pub(super) fn dashed(
    canvas: &mut Canvas,
    ends: [(f64, f64); 2],
    colour: RGBColor,
) -> Result<(), Error> {
    canvas.draw_series(DashedLineSeries::new(ends, 5, 4, colour.stroke_width(1))).map(drop)
}

/// Writes a few words just to the right of a point.
pub(super) fn label(canvas: &mut Canvas, at: (f64, f64), text: String) -> Result<(), Error> {
    let style = font(SLATE).pos(Pos::new(HPos::Left, VPos::Center));
    canvas.draw_series([EmptyElement::at(at) + Text::new(text, (6, 0), style)]).map(drop)
}

/// Draws one horizontal bar, in coloured parts that follow each other from zero.
pub(super) fn bar(
    canvas: &mut Canvas,
    across: Range<f64>,
    parts: impl IntoIterator<Item = (f64, RGBColor)>,
) -> Result<(), Error> {
    let mut from = 0.0;
    let parts = parts.into_iter().filter(|&(length, _)| length > 0.0).map(|(length, colour)| {
        from += length;
        Rectangle::new([(from - length, across.start), (from, across.end)], colour.filled())
    });
    canvas.draw_series(parts).map(drop)
}

pub(super) fn legend<S: AsRef<str>>(entries: impl IntoIterator<Item = (S, RGBColor)>) -> Markup {
    html! {
        ul.legend {
            @for (name, RGBColor(red, green, blue)) in entries {
                li { i style=(format!("background: rgb({red} {green} {blue})")) {} (name.as_ref()) }
            }
        }
    }
}
